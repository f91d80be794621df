/** Digests, and signatures bound to a message type and a bank. */

import { concatBytes, decodeHex, encodeHex, encodeUtf8 } from "./bytes.js";
import { computeParityHint } from "./parity-hint.js";

/** @import { Bytes } from "./bytes.js" */
/** @import { SignedCodec } from "./codec.js" */

/** @typedef {{ bankId: string, privateKey: CryptoKey }} Signer */
/** @typedef {{ bankId: string, algorithm: Algorithm, publicKey: Bytes }} Verifier */

const ECDSA_P256 = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };
const EMPTY = new Uint8Array();

/** @type {(bankId: string, publicKey: Bytes) => Verifier} */
export const createBankVerifier = (bankId, publicKey) => ({
  bankId,
  algorithm: { name: "Ed25519" },
  publicKey,
});

/** @type {(bankId: string, walletKey: string) => Verifier} */
export const createWalletVerifier = (bankId, walletKey) => ({
  bankId,
  algorithm: ECDSA_P256,
  publicKey: decodeHex(walletKey),
});

/** Returns a key pair whose private key no script can read. */
export async function generateWalletKey() {
  const { privateKey, publicKey } = await crypto.subtle.generateKey(ECDSA_P256, false, ["sign"]);
  const rawKey = await crypto.subtle.exportKey("raw", publicKey);
  return { privateKey, publicKey: encodeHex(new Uint8Array(rawKey)) };
}

/** @param {Bytes} bytes */
export async function computeDigest(bytes) {
  return encodeHex(new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)));
}

/**
 * Returns `bind(label, empty)`.
 * @param {string} label
 * @param {string} bankId
 */
export function encodeDomain(label, bankId) {
  return concatBytes(encodeUtf8(`offpay/v1/${label}\0`), decodeHex(bankId));
}

/**
 * @template T
 * @param {Signer} signer
 * @param {SignedCodec<T>} codec
 * @param {NoInfer<T>} body
 * @param {Bytes} suffix signed after the body, but not sent
 */
export async function signMessage(signer, codec, body, suffix = EMPTY) {
  const input = encodeSigningInput(signer.bankId, codec, body, suffix);
  const signature = await crypto.subtle.sign(ECDSA_P256, signer.privateKey, input);
  return { ...body, signature: new Uint8Array(signature) };
}

/**
 * @template T
 * @param {Verifier} verifier
 * @param {SignedCodec<T>} codec
 * @param {NoInfer<T> & { signature: Bytes }} message
 * @param {Bytes} suffix signed after the body, but not sent
 */
export async function verifyMessage(
  { bankId, algorithm, publicKey },
  codec,
  message,
  suffix = EMPTY,
) {
  const input = encodeSigningInput(bankId, codec, message, suffix);
  try {
    const key = await crypto.subtle.importKey("raw", publicKey, algorithm, false, ["verify"]);
    return await crypto.subtle.verify(algorithm, key, message.signature, input);
  } catch (error) {
    // A DataError means that publicKey is not on the curve.
    if (error instanceof DOMException && error.name === "DataError") return false;
    throw error;
  }
}

/**
 * Returns the parity hint of a wallet's signature, with which the bank verifies it in a batch.
 * @template T
 * @param {{ bankId: string, walletKey: string }} signer
 * @param {SignedCodec<T>} codec
 * @param {NoInfer<T> & { signature: Bytes }} message
 * @param {Bytes} suffix signed after the body, but not sent
 */
export async function computeMessageHint({ bankId, walletKey }, codec, message, suffix = EMPTY) {
  const digest = await computeDigest(encodeSigningInput(bankId, codec, message, suffix));
  return computeParityHint(walletKey, digest, encodeHex(message.signature));
}

/** @type {<T>(bankId: string, codec: SignedCodec<T>, body: T, suffix: Bytes) => Bytes} */
const encodeSigningInput = (bankId, codec, body, suffix) =>
  concatBytes(encodeDomain(codec.label, bankId), codec.body.encode(body), suffix);
