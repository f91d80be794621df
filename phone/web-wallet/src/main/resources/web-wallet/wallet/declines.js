/** Passes due refunds, through the bank, from a device that may not refund to the owner's phone. */

import { callWallet, GatewayError } from "./gateway.js";
import { deriveRecord } from "./payment-record.js";
import { mayRefund } from "./refunds.js";

/** @import { DeclinePage } from "../../../types/api.js" */
/** @import { Store } from "./store.js" */

/** @param {Store} store */
export async function exchangeDeclines(store) {
  const account = await store.requireSetting("account");
  if (!mayRefund({ account })) return reportDueRefunds(store);
  const hasDevices = Object.values(account.deviceNames ?? {}).some((name) => name !== undefined);
  return !account.device && hasDevices ? storeDeclines(store) : undefined;
}

/**
 * Reports those that the bank does not list, so it also repeats what a restore has lost.
 * @param {Store} store
 */
async function reportDueRefunds(store) {
  const due = await store.database.getAllFromIndex("payments", "refundDue");
  if (due.length === 0) return;
  const listedIds = await readDeclinedIds(store);
  for (const { paymentId, payment } of due) {
    if (listedIds.includes(paymentId)) continue;
    const { payer, serial } = payment;
    const body = JSON.stringify({ payer, serial, payment_id: paymentId });
    try {
      await callWallet(store, "declines", { body, requestSequence: 0 });
    } catch (error) {
      // A refusal, as of a payment past retention, must not stop the synchronization.
      if (!(error instanceof GatewayError && error.isDefinite)) throw error;
    }
  }
}

/** @param {Store} store */
async function storeDeclines(store) {
  const listedIds = await readDeclinedIds(store);
  await store.runExclusive(async () => {
    const records = await Promise.all(listedIds.map((id) => store.database.get("payments", id)));
    const declined = records.flatMap((record) =>
      record?.deviceName && !record.acknowledgedStatus
        ? deriveRecord({ ...record, acknowledgedStatus: "request_cancelled" })
        : [],
    );
    if (declined.length === 0) return;
    await store.commitChanges({}, (transaction) =>
      declined.map((record) => transaction.objectStore("payments").put(record)),
    );
  });
}

/** @param {Store} store */
async function readDeclinedIds(store) {
  try {
    const { declines } = /** @type {DeclinePage} */ (await callWallet(store, "declines"));
    return declines.map((decline) => decline.payment_id);
  } catch (error) {
    // A gateway of release 0.6.0 has no such route.
    if (error instanceof GatewayError && error.problem.code === "not_found") return [];
    throw error;
  }
}
