/**
 * RFC 9180 in base mode, single shot, for DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
 * Every primitive is WebCrypto's.
 */

import { concatBytes, decodeHex, encodeUtf8 } from "./bytes.js";

/** @import { Bytes } from "./bytes.js" */

const EMPTY = new Uint8Array();
const KEY_LENGTH = 32;
const KEM_PREFIX = concatBytes(encodeUtf8("HPKE-v1KEM"), [0, 0x20]);
const SUITE_PREFIX = concatBytes(encodeUtf8("HPKE-v1HPKE"), [0, 0x20, 0, 1, 0, 1]);
const BASE_POINT = concatBytes([9], new Uint8Array(KEY_LENGTH - 1));
// WebCrypto imports no raw private keys. This is the DER that precedes one (RFC 8410).
const PKCS8_PREFIX = decodeHex("302e020100300506032b656e04220420");

/** @param {Bytes} privateKey */
export function derivePublicKey(privateKey) {
  return computeX25519(privateKey, BASE_POINT);
}

/**
 * Returns `enc` and the ciphertext.
 * @param {{ recipientKey: Bytes, seed: Bytes, info: Bytes, aad: Bytes }} parameters
 * @param {Bytes} plaintext
 */
export async function sealPlaintext({ recipientKey, seed, info, aad }, plaintext) {
  const seedKey = await extractLabeled(KEM_PREFIX, "dkp_prk", seed);
  const ephemeralKey = await expandLabeled(KEM_PREFIX, "sk", seedKey, EMPTY, KEY_LENGTH);
  const enc = await derivePublicKey(ephemeralKey);
  const sharedPoint = await computeX25519(ephemeralKey, recipientKey);
  const { key, iv } = await deriveCipher(sharedPoint, concatBytes(enc, recipientKey), info);
  const algorithm = { name: "AES-GCM", iv, additionalData: aad };
  return concatBytes(enc, new Uint8Array(await crypto.subtle.encrypt(algorithm, key, plaintext)));
}

/**
 * Throws a DOMException if `sealed` is not authentic.
 * @param {{ privateKey: Bytes, info: Bytes, aad: Bytes }} parameters
 * @param {Bytes} sealed `enc` and the ciphertext
 */
export async function openCiphertext({ privateKey, info, aad }, sealed) {
  const enc = sealed.slice(0, KEY_LENGTH);
  const kemContext = concatBytes(enc, await derivePublicKey(privateKey));
  const { key, iv } = await deriveCipher(await computeX25519(privateKey, enc), kemContext, info);
  const algorithm = { name: "AES-GCM", iv, additionalData: aad };
  return new Uint8Array(await crypto.subtle.decrypt(algorithm, key, sealed.slice(KEY_LENGTH)));
}

/**
 * ExtractAndExpand of section 4.1, then KeySchedule of section 5.1.
 * @param {Bytes} sharedPoint
 * @param {Bytes} kemContext
 * @param {Bytes} info
 */
async function deriveCipher(sharedPoint, kemContext, info) {
  const pointKey = await extractLabeled(KEM_PREFIX, "eae_prk", sharedPoint);
  const sharedSecret = await expandLabeled(KEM_PREFIX, "shared_secret", pointKey, kemContext, 32);
  const context = concatBytes(
    [0],
    await extractLabeled(SUITE_PREFIX, "psk_id_hash", EMPTY),
    await extractLabeled(SUITE_PREFIX, "info_hash", info),
  );
  const secret = await extractLabeled(SUITE_PREFIX, "secret", EMPTY, sharedSecret);
  const key = await expandLabeled(SUITE_PREFIX, "key", secret, context, 16);
  return {
    key: await crypto.subtle.importKey("raw", key, "AES-GCM", false, ["encrypt", "decrypt"]),
    iv: await expandLabeled(SUITE_PREFIX, "base_nonce", secret, context, 12),
  };
}

/**
 * @param {Bytes} prefix
 * @param {string} label
 * @param {Bytes} keyMaterial
 */
function extractLabeled(prefix, label, keyMaterial, salt = new Uint8Array(32)) {
  return computeHmac(salt, concatBytes(prefix, encodeUtf8(label), keyMaterial));
}

/**
 * @param {Bytes} prefix
 * @param {string} label
 * @param {Bytes} key
 * @param {Bytes} info
 * @param {number} length at most 32, which is one HKDF block
 */
async function expandLabeled(prefix, label, key, info, length) {
  const input = concatBytes([0, length], prefix, encodeUtf8(label), info, [1]);
  return (await computeHmac(key, input)).slice(0, length);
}

/**
 * @param {Bytes} keyBytes
 * @param {Bytes} input
 */
async function computeHmac(keyBytes, input) {
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", keyBytes, algorithm, false, ["sign"]);
  return new Uint8Array(await crypto.subtle.sign(algorithm, key, input));
}

/**
 * WebCrypto refuses an all-zero result, as section 7.1.4 requires.
 * @param {Bytes} privateKey
 * @param {Bytes} publicKey
 */
async function computeX25519(privateKey, publicKey) {
  const name = "X25519";
  // WebKitGTK refuses a key whose first byte is 0. X25519 ignores that byte's lowest three bits.
  const acceptedKey = privateKey.map((byte, index) => (index === 0 ? byte | 1 : byte));
  const pkcs8 = concatBytes(PKCS8_PREFIX, acceptedKey);
  const scalar = await crypto.subtle.importKey("pkcs8", pkcs8, name, false, ["deriveBits"]);
  const point = await crypto.subtle.importKey("raw", publicKey, name, true, []);
  return new Uint8Array(await crypto.subtle.deriveBits({ name, public: point }, scalar, 256));
}
