/** Reconciles the stored allowances with the bank's list. */

import { ALLOWANCE } from "../protocol/messages.js";
import { decodeFromBank } from "./bank.js";
import { callWallet } from "./gateway.js";
import { deleteCounter } from "./serial-counter.js";

/** @import * as api from "../../../types/api.js" */
/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { Store } from "./store.js" */

/** @param {Store} store */
export async function refreshAllowances(store) {
  const listed = await fetchUnreleasedAllowances(store);
  await store.runExclusive(async () => {
    const records = await Promise.all(
      listed.map(async (record) =>
        reconcileAllowance(
          record,
          await store.database.get("allowances", record.allowance.allowanceId),
        ),
      ),
    );
    const listedIds = listed.map((record) => record.allowance.allowanceId);
    (await store.database.getAll("allowances"))
      .filter((record) => !listedIds.includes(record.allowance.allowanceId))
      .forEach(deleteCounter);
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("allowances").clear(),
      ...records.map((record) => transaction.objectStore("allowances").add(record)),
    ]);
  });
}

/** @param {Store} store */
async function fetchUnreleasedAllowances(store) {
  /** @type {AllowanceRecord[]} */
  const records = [];
  /** @type {number | undefined} */
  let serial = 0;
  while (serial !== undefined) {
    const page = /** @type {api.AllowancePage} */ (
      await callWallet(store, `allowances?from_serial=${serial}`)
    );
    for (const usage of page.allowances.filter(({ released }) => !released)) {
      records.push({
        allowance: await decodeFromBank(store, ALLOWANCE, usage.allowance.signed_allowance),
        usedSerialCount: usage.decided_count,
        spentAmount: usage.spent,
        isSpendable: false,
      });
    }
    serial = page.next_serial;
  }
  return records;
}

/**
 * If the bank has seen more than this phone has spent, the database is a restored copy.
 * @param {AllowanceRecord} listed the bank's view
 * @param {AllowanceRecord | undefined} stored
 */
function reconcileAllowance(listed, stored) {
  const isCurrent =
    stored &&
    stored.usedSerialCount >= listed.usedSerialCount &&
    stored.spentAmount >= listed.spentAmount;
  return isCurrent ? { ...stored, allowance: listed.allowance } : listed;
}
