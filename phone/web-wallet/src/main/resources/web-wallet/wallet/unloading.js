/** Returns unspent money to the bank balance, as payments to the wallet's own address. */

import { findSigningKey } from "../protocol/bank-keys.js";
import { encodeHex, generateBytes } from "../protocol/bytes.js";
import { getUnspentAmount } from "./allowances.js";
import { listPendingPayments } from "./payments.js";
import { matchesCounter } from "./serial-counter.js";
import { signPayment } from "./spending.js";

/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { Context, Store } from "./store.js" */

/**
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
export function canUnload({ bank, nowMillis }, record) {
  const { serialCount, uploadDeadlineMillis, signingKeyId } = record.allowance;
  return (
    record.isSpendable &&
    getUnspentAmount(record) > 0 &&
    record.usedSerialCount < serialCount &&
    nowMillis < uploadDeadlineMillis &&
    findSigningKey(bank.keys, signingKeyId) !== undefined &&
    matchesCounter(record)
  );
}

/**
 * Signs a payment of the remainder of each of `records` that can be unloaded.
 * @param {Context} context
 * @param {AllowanceRecord[]} records
 */
export function signUnloads(context, records) {
  const sources = records.filter((record) => canUnload(context, record));
  return Promise.all(
    sources.map((source) => signUnload(context, source, getUnspentAmount(source))),
  );
}

/**
 * @param {Context} context
 * @param {AllowanceRecord} source
 * @param {number} amount
 */
export function signUnload(context, source, amount) {
  return signPayment(context, source, "unloaded", {
    payee: context.account.certificate.address,
    amount,
    requestId: encodeHex(generateBytes(16)),
  });
}

/** @param {Store} store */
export async function listPendingUnloads(store) {
  return (await listPendingPayments(store)).filter(({ direction }) => direction === "unloaded");
}
