/** Which allowance pays, and how much can be paid. */

import { findSigningKey } from "../protocol/bank-keys.js";
import { formatAmount, sumAmounts } from "./money.js";
import { isBehindCounter, matchesCounter } from "./serial-counter.js";
import { WalletError } from "./wallet-error.js";

/** @import { AllowanceRecord, Settings } from "../../../types/schema.js" */

/** @param {AllowanceRecord} record */
export function getUnspentAmount(record) {
  return record.allowance.ceiling - record.spentAmount;
}

/** @param {AllowanceRecord[]} records */
export function sumUnspentAmounts(records) {
  return sumAmounts(records, getUnspentAmount);
}

/**
 * Returns whether a payment created at `timeMillis` may use the allowance.
 * @param {AllowanceRecord} record
 * @param {Settings["bank"]} bank
 * @param {number} timeMillis
 */
export function isUsable(record, bank, timeMillis) {
  const signingKey = findSigningKey(bank.keys, record.allowance.signingKeyId);
  return signingKey !== undefined && isUsableOnceSigned(record, timeMillis);
}

/**
 * Returns whether `amount` could be paid from an allowance if its signing key were valid.
 * @param {AllowanceRecord} record
 * @param {number} timeMillis
 * @param {number} amount
 */
export function couldPay(record, timeMillis, amount) {
  return isUsableOnceSigned(record, timeMillis) && amount <= getMaxPayment(record);
}

/**
 * @param {AllowanceRecord} record
 * @param {number} timeMillis
 */
function isUsableOnceSigned(record, timeMillis) {
  const { allowance, isSpendable, usedSerialCount } = record;
  return (
    isSpendable &&
    !isBehindCounter(record) &&
    usedSerialCount < allowance.serialCount &&
    timeMillis <= allowance.expiresAtMillis
  );
}

/**
 * Returns the allowance that expires first among those that cover `amount`.
 * @param {AllowanceRecord[]} usableRecords
 * @param {import("./money.js").Currency} currency
 * @param {number} amount
 */
export function selectAllowance(usableRecords, currency, amount) {
  const covering = usableRecords.filter((record) => amount <= getMaxPayment(record));
  const [selected] = covering
    .filter((record) => countFreeSerials(record) > 0)
    .sort((a, b) => a.allowance.expiresAtMillis - b.allowance.expiresAtMillis);
  if (selected) return selected;
  if (covering.length > 0) {
    throw new WalletError(
      "You have made all the payments that one load allows. Load any amount when you have signal.",
    );
  }

  const total = sumUnspentAmounts(usableRecords);
  const maxPayment = Math.max(0, ...usableRecords.map(getMaxPayment));
  throw new WalletError(
    `This costs ${formatAmount(currency, amount)}, but ` +
      (total < amount
        ? `you have ${formatAmount(currency, total)} to spend. Load money when you have signal.`
        : `you can pay at most ${formatAmount(currency, maxPayment)} at once. Ask to split it.`),
  );
}

/** @param {AllowanceRecord} record */
function getMaxPayment(record) {
  return Math.min(getUnspentAmount(record), record.allowance.maxPaymentAmount);
}

/**
 * The last serial is reserved for unloading.
 * @param {AllowanceRecord} record
 */
export function countFreeSerials(record) {
  const { serialCount } = record.allowance;
  const reservedCount = serialCount > 1 && matchesCounter(record) ? 1 : 0;
  return Math.max(0, serialCount - reservedCount - record.usedSerialCount);
}
