/** A seller's totals, by the day of the sale in the phone's time zone. */

import { sumAmounts } from "./money.js";
import { getNetAmount, isDeclined, isPending } from "./payment-record.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */

/** @param {number} timeMillis */
export function getStartOfDay(timeMillis) {
  return new Date(timeMillis).setHours(0, 0, 0, 0);
}

/**
 * Returns one entry for each day with a sale, newest first.
 * @param {PaymentRecord[]} records oldest first
 */
export function computeTakings(records) {
  const sales = records.filter(
    (record) =>
      record.direction === "received" &&
      !isDeclined(record) &&
      (record.state === "settled" || isPending(record)),
  );
  const days = groupRecords(sales, (record) => getStartOfDay(record.soldAtMillis));
  return days.reverse().map(([dayMillis, daySales]) => ({
    dayMillis,
    saleCount: daySales.length,
    netAmount: sumAmounts(daySales, getNetAmount),
    pendingAmount: sumAmounts(daySales.filter(isPending), getNetAmount),
    refundedAmount: sumAmounts(daySales, (record) => record.refundedAmount),
    devices: groupRecords(daySales, (record) => record.deviceName).map(([name, deviceSales]) => ({
      name,
      netAmount: sumAmounts(deviceSales, getNetAmount),
    })),
  }));
}

/**
 * @template K
 * @param {PaymentRecord[]} records
 * @param {(record: PaymentRecord) => K} getKey
 */
function groupRecords(records, getKey) {
  /** @type {Map<K, PaymentRecord[]>} */
  const groups = new Map();
  for (const record of records) {
    const group = groups.get(getKey(record)) ?? [];
    group.push(record);
    groups.set(getKey(record), group);
  }
  return [...groups];
}
