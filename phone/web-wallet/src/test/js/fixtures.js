/** The bank, payer and payee of the test vectors, with their stores in memory. */

import "./browser-globals.js";
import { readFileSync } from "node:fs";
import { decodeBankKeys } from "#web-wallet/protocol/bank-keys.js";
import { concatBytes, decodeBase64Url, decodeHex, encodeHex } from "#web-wallet/protocol/bytes.js";
import { decodeValue } from "#web-wallet/protocol/codec.js";
import { ALLOWANCE, PAYEE_CERTIFICATE } from "#web-wallet/protocol/messages.js";
import { encodeDomain } from "#web-wallet/protocol/signatures.js";
import { createClock } from "#web-wallet/wallet/clock.js";
import { Store } from "#web-wallet/wallet/store.js";

/** @import { Codec, SignedCodec } from "#web-wallet/protocol/codec.js" */
/** @import { Allowance } from "#web-wallet/protocol/messages.js" */

const VECTOR_FILE = new URL(
  "../../../../../docs/integration/protocol-vectors.txt",
  import.meta.url,
);
const VECTOR_TEXT = readFileSync(VECTOR_FILE, "utf8");

export const NOW_MILLIS = 1_800_000_000_000;
export const EURO = { code: "EUR", minorUnitDigits: 2 };
export const PROPERTY_OPTIONS = { seed: 1 };
export const KEYS = await decodeBankKeys(getVectorBytes("key_set"));
export const ALLOWANCE_TERMS = decodeVector(ALLOWANCE, "allowance");
export const PAYER_KEY = await importWalletKey(5);
export const PAYEE_KEY = await importWalletKey(6);

/**
 * @template T
 * @param {T | undefined} value
 */
export function requireValue(value) {
  if (value === undefined) throw new Error("expected a value, got undefined");
  return value;
}

/** @param {string} name */
export function getVector(name) {
  const value = new RegExp(`^${name} = (.*)$`, "m").exec(VECTOR_TEXT)?.[1];
  if (!value) throw new Error(`no test vector is named ${name}`);
  return value;
}

/** @param {string} name */
export function getVectorBytes(name) {
  return decodeHex(getVector(name));
}

/**
 * @template T
 * @param {Codec<T>} codec
 * @param {string} name
 */
export function decodeVector(codec, name) {
  return decodeValue(codec, getVectorBytes(name));
}

/** @param {number} byte */
export function createSecret(byte) {
  return new Uint8Array(32).fill(byte);
}

/**
 * Signs with the root key if `codec` is of a certificate or revocation, else with the signing key.
 * @template T
 * @param {SignedCodec<T>} codec
 * @param {NoInfer<T>} body
 */
export async function signAsBank(codec, body) {
  const secret = createSecret(codec.label.startsWith("key-") ? 1 : 2);
  const pkcs8 = concatBytes(decodeHex("302e020100300506032b657004220420"), secret);
  const key = await crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", false, ["sign"]);
  const input = concatBytes(encodeDomain(codec.label, KEYS.bankId), codec.body.encode(body));
  return { ...body, signature: new Uint8Array(await crypto.subtle.sign("Ed25519", key, input)) };
}

/** Returns the store of a phone without a wallet. */
export async function createCarrier() {
  const store = await Store.open(crypto.randomUUID(), () => {});
  await store.commitChanges({
    bank: {
      keys: KEYS,
      currency: EURO,
      maxCeiling: 10_000,
      maxPaymentAmount: 10_000,
      ...createClock(NOW_MILLIS),
    },
  });
  return store;
}

export async function createPayee() {
  const store = await createCarrier();
  const certificate = decodeVector(PAYEE_CERTIFICATE, "payee_certificate");
  const account = { walletId: certificate.address.slice(0, 16), certificate, requestSequence: 0 };
  await store.commitChanges({ account, walletKey: PAYEE_KEY });
  return store;
}

/** @param {Partial<Allowance>[]} termChanges one allowance for each */
export async function createPayer(termChanges = [{}]) {
  const store = await createPayee();
  await store.commitChanges({ walletKey: PAYER_KEY });
  await store.updateSetting("account", { walletId: ALLOWANCE_TERMS.walletId });
  for (const changes of termChanges) {
    const allowance = await signAsBank(ALLOWANCE, { ...ALLOWANCE_TERMS, ...changes });
    const record = { allowance, usedSerialCount: 0, spentAmount: 0, isSpendable: true };
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("allowances").add(record),
    ]);
  }
  return store;
}

/** @param {number} secretByte */
async function importWalletKey(secretByte) {
  const prefix = "3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420";
  const pkcs8 = concatBytes(decodeHex(prefix), createSecret(secretByte));
  const algorithm = { name: "ECDSA", namedCurve: "P-256" };
  const extractable = await crypto.subtle.importKey("pkcs8", pkcs8, algorithm, true, ["sign"]);
  const jwk = await crypto.subtle.exportKey("jwk", extractable);
  const coordinates = [jwk.x, jwk.y].map((text) => decodeBase64Url(requireValue(text)));
  return {
    privateKey: await crypto.subtle.importKey("jwk", jwk, algorithm, false, ["sign"]),
    publicKey: encodeHex(concatBytes([4], ...coordinates)),
  };
}
