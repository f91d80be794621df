/** Reconciles the stored payments with the bank's statement. */

import { decodeHex } from "../protocol/bytes.js";
import { decodeValue } from "../protocol/codec.js";
import { PAYMENT } from "../protocol/messages.js";
import { generateBatchSizes } from "./batch-sizes.js";
import { callWallet } from "./gateway.js";
import { deriveRecord } from "./payment-record.js";
import { createPaymentFacts } from "./payments.js";
import { applyRefunds, mayRefund } from "./refunds.js";
import { deleteOldRequests } from "./requests.js";

/** @import { StatementEntry, StatementPage } from "../../../types/api.js" */
/** @import { PaymentFacts, PaymentRecord, RefundRecord } from "../../../types/schema.js" */
/** @import { Store } from "./store.js" */

/**
 * Reads the statement from the stored cursor. Reading an entry again changes nothing.
 * @param {Store} store
 * @param {() => void} onProgress
 */
export async function reconcileStatement(store, onProgress) {
  for (const limit of generateBatchSizes()) {
    const { statementCursor: cursor } = await store.requireSetting("account");
    const query = new URLSearchParams({
      signed_payments: "true",
      limit: `${limit}`,
      ...(cursor && { cursor }),
    });
    const page = /** @type {StatementPage} */ (await callWallet(store, `statement?${query}`));
    if (page.next_cursor !== cursor) await store.runExclusive(() => storePage(store, page));
    if (!page.has_more) break;
    onProgress();
  }
  await deleteOldRequests(store);
}

/**
 * @param {Store} store
 * @param {StatementPage} page
 */
async function storePage(store, { entries, next_cursor: statementCursor }) {
  const refunds = await Promise.all(
    entries.filter(({ type }) => type === "refund").map((entry) => convertRefund(store, entry)),
  );
  const account = { ...(await store.requireSetting("account")), statementCursor };
  /** @type {Map<string, PaymentRecord>} */
  const records = new Map();
  for (const entry of entries.filter(({ type }) =>
    ["payment", "refund", "compensation"].includes(type),
  )) {
    const facts =
      records.get(entry.reference) ??
      (await store.database.get("payments", entry.reference)) ??
      (await adoptPayment(store, entry));
    if (!facts) continue;
    // Only a claim is paid from the balance of the payment's own payer.
    const source = (entry.balance_change ?? 0) < 0 ? account.walletId : entry.counterparty;
    if (entry.type === "compensation" && source !== facts.payment.payer) continue;
    // Only a settled payment has refunds, and they may precede it because each shard has its order.
    const record = deriveRecord({
      ...facts,
      isOnStatement: true,
      settledAtMillis: Math.min(facts.settledAtMillis ?? Infinity, entry.time_millis),
    });
    records.set(record.paymentId, await applyRefunds(store, record, refunds));
  }
  await store.commitChanges({ account }, (transaction) => [
    ...refunds.map((refund) => transaction.objectStore("refunds").put(refund)),
    ...[...records.values()].map((record) => transaction.objectStore("payments").put(record)),
  ]);
}

/**
 * @param {Store} store
 * @param {StatementEntry} entry
 * @returns {Promise<RefundRecord>}
 */
async function convertRefund(store, entry) {
  const { refund_id, reference, amount, time_millis, counterparty: payer, serial } = entry;
  // Refunds without an id are sequential requests, so their times differ.
  const refundId = refund_id ?? `${time_millis}/${amount}`;
  const stored = await store.database.get("refunds", [reference, refundId]);
  // The device that made a refund may be lost or revoked by the time that it must be repeated.
  const mayRepeat =
    (entry.balance_change ?? 0) < 0 &&
    refund_id !== undefined &&
    mayRefund({ account: await store.requireSetting("account") });
  return {
    ...stored,
    ...(mayRepeat && payer && serial !== undefined && { isOwn: true, source: { payer, serial } }),
    refundId,
    paymentId: reference,
    amount,
    state: "paid",
    paidAtMillis: time_millis,
  };
}

/**
 * Returns the facts of an unknown payment if it is a sale of this phone or of an added device.
 * @param {Store} store
 * @param {StatementEntry} entry
 * @returns {Promise<PaymentFacts | undefined>}
 */
async function adoptPayment(store, entry) {
  if (entry.type !== "payment" || !entry.signed_payment) return undefined;
  const payment = decodeValue(PAYMENT, decodeHex(entry.signed_payment));
  const { walletId } = await store.requireSetting("account");
  if (payment.payer === walletId) return undefined;
  const stored = await store.database.get("requests", payment.requestId);
  if (!stored) {
    if (entry.device_name === undefined) return undefined;
    // The payer chooses createdAtMillis, but no sale is later than its settlement.
    const soldAtMillis = Math.min(Math.max(0, payment.createdAtMillis), entry.time_millis);
    return {
      ...(await createPaymentFacts("received", payment, soldAtMillis)),
      deviceName: entry.device_name,
    };
  }
  const facts = await createPaymentFacts("received", payment, stored.storedAtMillis);
  if (payment.amount !== stored.request.amount) {
    return { ...facts, acknowledgedStatus: "request_mismatch" };
  }
  return stored.isCancelled ? { ...facts, acknowledgedStatus: "request_cancelled" } : facts;
}
