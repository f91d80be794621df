/** Totals by day in the phone's time zone. A sale counts on its day, and a refund on its own. */

import { sumAmounts } from "./money.js";
import { isCounted, isPending, isUnscanned } from "./payment-record.js";
import { listPaymentsSince } from "./payments.js";

/** @import { PaymentRecord, RefundRecord } from "../../../types/schema.js" */

/**
 * The payment of `record`, or `refund` of it.
 * @typedef {{ timeMillis: number, record: PaymentRecord, refund?: RefundRecord }} Posting
 */

/** @param {number} timeMillis */
export function getStartOfDay(timeMillis) {
  return new Date(timeMillis).setHours(0, 0, 0, 0);
}

/**
 * Returns the payments and refunds at or after `startMillis`, oldest first. A refund has the time
 * when this phone made it, or else that of the bank's statement.
 * @param {import("./store.js").Store} store
 * @param {number} startMillis
 * @param {number} nowMillis
 */
export async function listPostingsSince(store, startMillis, nowMillis) {
  const records = await listPaymentsSince(store, startMillis);
  /** @type {Posting[]} */
  const postings = records.map((record) => ({ timeMillis: record.soldAtMillis, record }));
  for (const refund of await store.database.getAll("refunds")) {
    const timeMillis = refund.madeAtMillis ?? refund.paidAtMillis ?? nowMillis;
    if (refund.state === "refused" || timeMillis < startMillis) continue;
    const record = await store.database.get("payments", refund.paymentId);
    if (record) postings.push({ timeMillis, record, refund });
  }
  return postings.sort((a, b) => a.timeMillis - b.timeMillis);
}

/**
 * Returns the amount that moves from the payer to the payee.
 * @param {Posting} posting
 */
export function getPostedAmount({ record, refund }) {
  if (!isCounted(record)) return 0;
  return refund ? -refund.amount : record.payment.amount;
}

/**
 * Returns one entry for each day with a sale or a refund, newest first.
 * @param {Posting[]} postings oldest first
 */
export function computeTakings(postings) {
  const counted = postings.filter(
    ({ record }) => record.direction === "received" && isCounted(record),
  );
  const days = groupRecords(counted, ({ timeMillis }) => getStartOfDay(timeMillis));
  return days.reverse().map(([dayMillis, dayPostings]) => {
    const sales = dayPostings.filter(({ refund }) => !refund);
    const unscannedIds = new Set(
      sales.filter(({ record }) => isUnscanned(record)).map(({ record }) => record.paymentId),
    );
    return {
      dayMillis,
      // Any number of customers can pay one code, but it is one sale.
      saleCount: new Set(sales.map(({ record }) => record.payment.requestId)).size,
      unscannedAmount: sumAmounts(
        dayPostings.filter(({ record }) => unscannedIds.has(record.paymentId)),
        getPostedAmount,
      ),
      netAmount: sumAmounts(dayPostings, getPostedAmount),
      pendingAmount: sumAmounts(
        sales.filter(({ record }) => isPending(record)),
        getPostedAmount,
      ),
      refundedAmount: sumPostedRefunds(dayPostings, "paid"),
      queuedRefundAmount: sumPostedRefunds(dayPostings, "queued"),
      devices: groupRecords(dayPostings, ({ record }) => record.deviceName).map(
        ([name, devicePostings]) => ({
          name,
          netAmount: sumAmounts(devicePostings, getPostedAmount),
        }),
      ),
    };
  });
}

/**
 * @param {Posting[]} postings
 * @param {RefundRecord["state"]} state
 */
export function sumPostedRefunds(postings, state) {
  return sumAmounts(postings, ({ refund }) => (refund?.state === state ? refund.amount : 0));
}

/**
 * @template K
 * @param {Posting[]} records
 * @param {(record: Posting) => K} getKey
 */
export function groupRecords(records, getKey) {
  /** @type {Map<K, Posting[]>} */
  const groups = new Map();
  for (const record of records) {
    const group = groups.get(getKey(record)) ?? [];
    group.push(record);
    groups.set(getKey(record), group);
  }
  return [...groups];
}
