/** Which allowances the kept amount renews, and what it unloads to fund that. */

import { countFreeSerials, getUnspentAmount, sumUnspentAmounts } from "./allowances.js";
import { signUnload } from "./unloading.js";

/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { Context } from "./store.js" */

const SERIAL_RESERVE_DIVISOR = 10;
/** A payment comes from one allowance, so more than these are merged. */
export const MAX_ALLOWANCE_COUNT = 4;

/**
 * Renewing at half the lifetime leaves the other half for an outage.
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
export function isEnding({ nowMillis }, record) {
  const { expiresAtMillis, serialCount } = record.allowance;
  return (
    nowMillis > ((record.loadedAtMillis ?? 0) + expiresAtMillis) / 2 ||
    countFreeSerials(record) < Math.max(1, Math.floor(serialCount / SERIAL_RESERVE_DIVISOR))
  );
}

/**
 * Signs the unloads of what a merge into `totalAmount` lacks, or else of one step of a renewal in
 * two. The signal may end before the load's answer, so they leave half of the total spendable.
 * @param {Context} context
 * @param {AllowanceRecord[]} records are usable, and can be unloaded
 * @param {number} totalAmount
 * @param {number} availableAmount
 */
export function signRenewalUnloads(context, records, totalAmount, availableAmount) {
  const due = records
    .filter((record) => records.length > MAX_ALLOWANCE_COUNT || isEnding(context, record))
    .sort((first, second) => getUnspentAmount(first) - getUnspentAmount(second));
  let maxAmount = Math.min(
    totalAmount - availableAmount,
    sumUnspentAmounts(records) - Math.floor(totalAmount / 2),
  );
  const unloads = [];
  for (const record of due) {
    const unspentAmount = getUnspentAmount(record);
    const freeCount = countFreeSerials(record);
    const amount = freeCount === 0 ? unspentAmount : Math.min(unspentAmount, maxAmount);
    // A partial unload takes a serial, and must leave one for a sale.
    if (amount === unspentAmount || (amount > 0 && freeCount > 1)) {
      unloads.push(signUnload(context, record, amount));
      maxAmount -= amount;
    }
  }
  return Promise.all(unloads);
}
