/** The bank's list of the allowances that payees should decline. */

import { findSigningKey, verifyBankSignature } from "../protocol/bank-keys.js";
import { concatBytes, decodeBase64Url, decodeHex } from "../protocol/bytes.js";
import { decodeValue } from "../protocol/codec.js";
import { DENY_LIST } from "../protocol/messages.js";
import { listEpochs } from "../protocol/restore-epoch.js";
import { computeDigest, encodeDomain } from "../protocol/signatures.js";

/** @import { Store } from "./store.js" */

const FINGERPRINT_DIGIT_COUNT = 10;

/** @param {Store} store */
export async function getDenyListChecksum(store) {
  const fingerprints = (await findDenyList(store))?.fingerprints ?? [];
  return Number(fingerprints.reduce((sum, hex) => sum ^ BigInt(`0x${hex}`), 0n));
}

/**
 * @param {Store} store
 * @param {string} encoded in base64url
 */
export async function storeDenyList(store, encoded) {
  const known = await findDenyList(store);
  const denyList = decodeValue(DENY_LIST, decodeBase64Url(encoded));
  const { keys } = await store.requireSetting("bank");
  // A restored bank resumes at the backup's time, so its lists can have earlier dates.
  const precedesRestore = (/** @type {typeof denyList} */ { signingKeyId }) =>
    listEpochs(keys).some((epoch) => signingKeyId < epoch.firstSigningKeyId);
  const isNewer =
    !precedesRestore(denyList) &&
    (!known || precedesRestore(known) || denyList.issuedAtMillis > known.issuedAtMillis);
  if (isNewer && (await verifyBankSignature(keys, DENY_LIST, denyList))) {
    await store.runExclusive(() => store.commitChanges({ denyList }));
  }
}

/**
 * @param {Store} store
 * @param {string} bankId
 * @param {string} allowanceId
 */
export async function isDenied(store, bankId, allowanceId) {
  const digest = await computeDigest(
    concatBytes(encodeDomain("denied-allowance", bankId), decodeHex(allowanceId)),
  );
  const list = await findDenyList(store);
  return list?.fingerprints.includes(digest.slice(0, FINGERPRINT_DIGIT_COUNT)) ?? false;
}

/**
 * Returns the stored list, unless its signing key has been revoked.
 * @param {Store} store
 */
async function findDenyList(store) {
  const { keys } = await store.requireSetting("bank");
  const list = await store.getSetting("denyList");
  return list && findSigningKey(keys, list.signingKeyId) ? list : undefined;
}
