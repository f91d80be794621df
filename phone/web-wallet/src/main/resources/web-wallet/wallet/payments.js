/** The wallet's own payments and their states. */

import { computePaymentId, sealPacket } from "../protocol/sealing.js";
import { computeDigest } from "../protocol/signatures.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { Acknowledgement, PaymentProof, Verdict } from "../protocol/messages.js" */
/** @import { Store } from "./store.js" */

/** @param {Acknowledgement["status"]} status */
export function isAcceptance(status) {
  return status === "accepted" || status === "already_accepted";
}

/**
 * Returns whether `verdict` tells for good if the payment moved money.
 * @param {Verdict} verdict
 */
export function isFinal(verdict) {
  return verdict.subjectType === "payment" && verdict.outcome !== "retired";
}

/**
 * @param {string} bankId
 * @param {PaymentRecord["direction"]} direction
 * @param {PaymentProof} proof
 * @returns {Promise<PaymentRecord>}
 */
export async function createPaymentRecord(bankId, direction, proof) {
  const packet = await sealPacket(bankId, proof);
  return {
    paymentId: await computePaymentId(proof.payment),
    direction,
    state: direction === "sent" ? "unconfirmed" : "accepted",
    payment: proof.payment,
    packet,
    packetDigest: await computeDigest(packet),
    uploadDeadlineMillis: proof.allowance.uploadDeadlineMillis,
    storedAtMillis: Date.now(),
  };
}

/**
 * @param {PaymentRecord} record
 * @param {Verdict} verdict verified, and about the record's payment or packet
 * @returns {PaymentRecord}
 */
export function applyVerdict(record, verdict) {
  if (record.verdict && isFinal(record.verdict)) return record;
  if (!isFinal(verdict)) return { ...record, verdict, state: "unresolved" };
  return { ...record, verdict, state: verdict.outcome === "settled" ? "settled" : "rejected" };
}

/**
 * Returns the payments that wait for a verdict.
 * @param {Store} store
 */
export async function listPendingPayments({ database }) {
  const index = database.transaction("payments").store.index("state");
  return (await Promise.all([index.getAll("accepted"), index.getAll("unconfirmed")])).flat();
}

/**
 * Returns up to `limit` payments, newest first.
 * @param {Store} store
 * @param {number} limit
 */
export async function listRecentPayments({ database }, limit) {
  const records = [];
  const index = database.transaction("payments").store.index("storedAt");
  let cursor = await index.openCursor(null, "prev");
  for (; cursor && records.length < limit; cursor = await cursor.continue()) {
    records.push(cursor.value);
  }
  return records;
}

/**
 * @param {Store} store
 * @param {number} startMillis the earliest time of the bank's decision
 */
export async function listSettledPayments({ database }, startMillis) {
  const range = IDBKeyRange.lowerBound(startMillis);
  const decided = await database.getAllFromIndex("payments", "decidedAt", range);
  return decided.filter((record) => record.state === "settled");
}
