/**
 * A second copy of each allowance's serial count, in `localStorage`. If it is missing or ahead, the
 * database may have forgotten payments, and unloading the remainder would strand their payees.
 */

/** @import { AllowanceRecord } from "../../../types/schema.js" */

/** @param {AllowanceRecord} record */
const getKey = (record) => `offpay-wallet/used-serials/${record.allowance.allowanceId}`;

/** @param {AllowanceRecord} record */
export function matchesCounter(record) {
  const counter = localStorage.getItem(getKey(record));
  // The counter is written after the database, so a crash can leave it behind.
  return counter !== null && Number(counter) <= record.usedSerialCount;
}

/** @param {AllowanceRecord} record */
export function isBehindCounter(record) {
  return Number(localStorage.getItem(getKey(record))) > record.usedSerialCount;
}

/** @param {AllowanceRecord} record */
export function writeCounter(record) {
  try {
    localStorage.setItem(getKey(record), `${record.usedSerialCount}`);
  } catch {
    // The payment is stored and will settle, so its reply must be shown.
    deleteCounter(record);
  }
}

/** @param {AllowanceRecord} record */
export function deleteCounter(record) {
  localStorage.removeItem(getKey(record));
}

/** @param {string} walletId */
const getLoadKey = (walletId) => `offpay-wallet/sent-load/${walletId}`;

/**
 * Records that the counters are in place while a load is under way.
 * @param {string} walletId
 * @param {number} requestSequence
 */
export function recordSentLoad(walletId, requestSequence) {
  try {
    localStorage.setItem(getLoadKey(walletId), `${requestSequence}`);
  } catch {
    // The load's allowance then gets no counter, and cannot be unloaded.
  }
}

/**
 * Returns false if the database was moved or the counters were lost since the load was sent.
 * @param {string} walletId
 * @param {number} requestSequence
 */
export function hasSentLoad(walletId, requestSequence) {
  return localStorage.getItem(getLoadKey(walletId)) === `${requestSequence}`;
}
