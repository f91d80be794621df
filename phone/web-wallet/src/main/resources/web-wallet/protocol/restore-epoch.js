/** The root key's statement that the bank's ledger was restored. It travels as a key certificate. */

/** @import { KeyLists } from "./bank-keys.js" */
/** @import { Verdict } from "./messages.js" */

/**
 * @typedef {object} RestoreEpoch
 * @property {number} firstSigningKeyId the old cluster had only lower ids
 * @property {number} restoredToMillis the ledger has every decision from before this time
 */

/** Added to `firstSigningKeyId`, it gives the statement's key id. */
export const EPOCH_KEY_ID_OFFSET = 2 ** 15;

/**
 * @param {KeyLists} keys
 * @returns {RestoreEpoch[]}
 */
export function listEpochs({ certificates }) {
  return certificates
    .filter(({ purpose, keyId }) => purpose === "signing" && keyId >= EPOCH_KEY_ID_OFFSET)
    .map(({ keyId, notAfterMillis }) => ({
      firstSigningKeyId: keyId - EPOCH_KEY_ID_OFFSET,
      restoredToMillis: notAfterMillis,
    }));
}

/**
 * @param {RestoreEpoch} epoch
 * @param {Verdict} verdict
 */
export function mayHaveLost(epoch, { signingKeyId, decidedAtMillis }) {
  return (
    signingKeyId < epoch.firstSigningKeyId &&
    (decidedAtMillis === 0 || decidedAtMillis >= epoch.restoredToMillis)
  );
}

/**
 * @param {KeyLists} keys
 * @param {Verdict} verdict
 */
export function isInDoubt(keys, verdict) {
  return listEpochs(keys).some((epoch) => mayHaveLost(epoch, verdict));
}
