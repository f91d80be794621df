/**
 * A sale is a request as the seller operates it. A synchronization can store its payment at any
 * step, so only her own actions end it: a scan, a cancellation, "Next sale", or a new code.
 */

import { deriveRecord, isAcceptance, isUnscanned } from "./payment-record.js";
import { listPaymentsOfRequest } from "./payments.js";
import { listRefunds } from "./refunds.js";
import { findOpenRequest, requestPayment } from "./requests.js";
import { WalletError } from "./wallet-error.js";

/** @import { PaymentRecord, RequestRecord } from "../../../types/schema.js" */
/** @import { Acceptance } from "./payee.js" */
/** @import { Store } from "./store.js" */

/** The longest time from a payment to its scan within one purchase. */
const MAX_SCAN_DELAY_MILLIS = 5 * 60_000;

/**
 * Creates a request, and abandons the one that the price screen has announced.
 * @param {Store} store
 * @param {number} amount
 * @param {string} [abandonedId] a request that was open when the seller chose to make a new code
 */
export async function startSale(store, amount, abandonedId) {
  const request = await requestPayment(store, amount, abandonedId);
  await endAbandonedSales(store);
  return request;
}

/**
 * Returns the record of a request that is not cancelled, not closed, and has no accepted payment.
 * @param {Store} store
 * @param {string} [requestId] the current request by default
 */
export async function findUnscannedSale(store, requestId) {
  requestId ??= (await store.getSetting("account"))?.currentRequestId;
  const record = requestId ? await store.database.get("requests", requestId) : undefined;
  if (!record || record.isCancelled || record.isClosed) return undefined;
  const payments = await listPaymentsOfRequest(store, "received", record.request.requestId);
  return payments.some(({ acknowledgedStatus }) => isAcceptance(acknowledgedStatus))
    ? undefined
    : record;
}

/**
 * Returns the payments of a request that the seller has neither scanned nor refunded.
 * @param {Store} store
 * @param {string} requestId
 */
export async function listUnscannedPayments(store, requestId) {
  /** @type {PaymentRecord[]} */
  const unscanned = [];
  for (const record of await listPaymentsOfRequest(store, "received", requestId)) {
    const refunds = await listRefunds(store, record.paymentId);
    if (isUnscanned(record) && refunds.every(({ state }) => state === "refused")) {
      unscanned.push(record);
    }
  }
  return unscanned;
}

/**
 * Cancels a request, and declines its unscanned payments.
 * @param {Store} store
 * @param {string} requestId
 */
export function cancelSale(store, requestId) {
  return store.runExclusive(async () => {
    const record = await findUnscannedSale(store, requestId);
    if (record) return declineUnscannedPayments(store, { ...record, isCancelled: true });
    if (!(await store.database.get("requests", requestId))?.isCancelled) {
      throw new WalletError("This sale has been paid. You can refund it under History.");
    }
  });
}

/**
 * Keeps the payment of a request without a scan. Afterwards its reply pays for no sale.
 * @param {Store} store
 * @param {string} requestId
 */
export function closeSale(store, requestId) {
  return store.runExclusive(async () => {
    const record = await store.database.get("requests", requestId);
    if (!record) return;
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("requests").put({ ...record, isClosed: true }),
    ]);
  });
}

/**
 * Declines the unscanned payments of the abandoned requests. It defers those of the open request's
 * amount, because the seller may have typed the price again and be about to scan one.
 * @param {Store} store
 */
export function endAbandonedSales(store) {
  return store.runExclusive(async () => {
    const { account, nowMillis } = await store.readContext();
    if (!account.abandonedIds?.length) return;
    const open = await findOpenRequest(store);
    const isRecent = open && nowMillis - open.storedAtMillis <= MAX_SCAN_DELAY_MILLIS;
    const deferredIds = [];
    for (const requestId of account.abandonedIds) {
      const record = await findUnscannedSale(store, requestId);
      if (!record) continue;
      if (isRecent && record.request.amount === open.request.amount) deferredIds.push(requestId);
      else await declineUnscannedPayments(store, { ...record, isAbandoned: true });
    }
    await store.commitChanges({ account: { ...account, abandonedIds: deferredIds } });
  });
}

/**
 * Returns the result to show for a scan. A verdict may have arrived since.
 * @param {Store} store
 * @param {Acceptance} acceptance
 * @returns {Promise<Acceptance["result"]>}
 */
export async function getCurrentResult(store, acceptance) {
  const { result, paymentId, scannedAtMillis, countedAtMillis } = acceptance;
  const record = await store.database.get("payments", paymentId);
  if (!record || result === "declined") return result;
  if (record.verdict && record.state !== "settled") return "refused_by_bank";
  // The bank has since paid a claim, or a restore has withdrawn the verdict.
  if (result === "refused_by_bank") return "repeated_reply";
  if (countedAtMillis === undefined) return result;
  const isClosed = (await store.database.get("requests", record.payment.requestId))?.isClosed;
  const isStale = result === "paid" && scannedAtMillis - countedAtMillis > MAX_SCAN_DELAY_MILLIS;
  return isClosed || isStale ? "repeated_reply" : result;
}

/**
 * @param {Store} store
 * @param {RequestRecord} ended is stored in the same transaction
 */
async function declineUnscannedPayments(store, ended) {
  const unscanned = await listUnscannedPayments(store, ended.request.requestId);
  await store.commitChanges({}, (transaction) => [
    transaction.objectStore("requests").put(ended),
    ...unscanned.map((record) =>
      transaction
        .objectStore("payments")
        .put(deriveRecord({ ...record, acknowledgedStatus: "request_cancelled" })),
    ),
  ]);
}
