/** The bank's keys that a phone has verified under the root key. */

import { decodeValue } from "./codec.js";
import { KEY_CERTIFICATE, KEY_REVOCATION, KEY_SET } from "./messages.js";
import { computeDigest, createBankVerifier, verifyMessage } from "./signatures.js";

/** @import { Bytes } from "./bytes.js" */
/** @import { SignedCodec } from "./codec.js" */
/** @import { KeyCertificate, KeyRevocation } from "./messages.js" */

/** @typedef {{ certificates: KeyCertificate[], revocations: KeyRevocation[] }} KeyLists */
/** @typedef {KeyLists & { bankId: string, rootKey: Bytes }} BankKeys */
/** @typedef {Pick<KeyCertificate, "purpose" | "keyId">} KeyName */

/** @type {<T extends KeyName>(items: T[], name: KeyName) => T | undefined} */
const findByName = (items, { purpose, keyId }) =>
  items.find((item) => item.purpose === purpose && item.keyId === keyId);

/** @type {(keys: KeyLists, name: KeyName) => boolean} */
export const isRevoked = (keys, name) => findByName(keys.revocations, name) !== undefined;

/** @param {Bytes} encodedKeySet */
export async function decodeBankKeys(encodedKeySet) {
  const keySet = decodeValue(KEY_SET, encodedKeySet);
  const bankId = (await computeDigest(keySet.rootKey)).slice(0, 32);
  return mergeKeys({ bankId, rootKey: keySet.rootKey, certificates: [], revocations: [] }, keySet);
}

/**
 * Returns the union of `keys` and those of `additions` that the root has signed.
 * @param {BankKeys} keys
 * @param {Partial<KeyLists>} additions
 * @returns {Promise<BankKeys>}
 */
export async function mergeKeys(keys, { certificates = [], revocations = [] }) {
  return {
    ...keys,
    certificates: await mergeVerified(keys, KEY_CERTIFICATE, keys.certificates, certificates),
    revocations: await mergeVerified(keys, KEY_REVOCATION, keys.revocations, revocations),
  };
}

/**
 * @template {KeyName} T
 * @param {BankKeys} keys
 * @param {SignedCodec<T>} codec
 * @param {(NoInfer<T> & { signature: Bytes })[]} knownItems
 * @param {(NoInfer<T> & { signature: Bytes })[]} newItems
 */
async function mergeVerified(keys, codec, knownItems, newItems) {
  const root = createBankVerifier(keys.bankId, keys.rootKey);
  const union = [...knownItems];
  for (const item of newItems) {
    if (!findByName(union, item) && (await verifyMessage(root, codec, item))) union.push(item);
  }
  return union;
}

/**
 * @param {BankKeys} keys
 * @param {KeyCertificate} certificate
 */
export function verifyCertificate(keys, certificate) {
  return verifyMessage(createBankVerifier(keys.bankId, keys.rootKey), KEY_CERTIFICATE, certificate);
}

/**
 * Returns the certificate of a signing key, unless it is unknown or revoked.
 * @param {BankKeys} keys
 * @param {number} keyId
 */
export function findSigningKey(keys, keyId) {
  /** @type {KeyName} */
  const name = { purpose: "signing", keyId };
  return isRevoked(keys, name) ? undefined : findByName(keys.certificates, name);
}

/**
 * @param {BankKeys} keys
 * @param {number} nowMillis
 */
export function findCurrentSealingKey(keys, nowMillis) {
  const unrevoked = keys.certificates.filter(
    (key) => key.purpose === "sealing" && !isRevoked(keys, key),
  );
  const active = unrevoked.filter((key) => key.notBeforeMillis <= nowMillis);
  return (
    active.sort((a, b) => b.keyId - a.keyId)[0] ??
    unrevoked.sort((a, b) => a.notBeforeMillis - b.notBeforeMillis)[0]
  );
}

/**
 * @template {{ signingKeyId: number }} T
 * @param {BankKeys} keys
 * @param {SignedCodec<T>} codec
 * @param {NoInfer<T> & { signature: Bytes }} message
 */
export async function verifyBankSignature(keys, codec, message) {
  const key = findSigningKey(keys, message.signingKeyId);
  return !!key && verifyMessage(createBankVerifier(keys.bankId, key.publicKey), codec, message);
}
