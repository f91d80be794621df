/** The wallet's own payments in the store. */

import { findCurrentSealingKey } from "../protocol/bank-keys.js";
import { generateBytes } from "../protocol/bytes.js";
import { computePaymentId, decodePacketHeader, sealPacket } from "../protocol/sealing.js";
import { computeDigest } from "../protocol/signatures.js";
import { TICKET_FLAG } from "../protocol/tickets.js";
import { estimateBankTime } from "./clock.js";
import { deriveRecord, isClaimable, isDeclined } from "./payment-record.js";

/** @import { PaymentFacts, PaymentRecord, Settings } from "../../../types/schema.js" */
/** @import { Payment, Verdict } from "../protocol/messages.js" */
/** @import { Store } from "./store.js" */

/**
 * @param {PaymentFacts["direction"]} direction
 * @param {Payment} payment
 * @param {number} soldAtMillis
 * @returns {Promise<PaymentFacts>}
 */
export async function createPaymentFacts(direction, payment, soldAtMillis) {
  const paymentId = await computePaymentId(payment);
  return { paymentId, direction, payment, soldAtMillis, refundedAmount: 0 };
}

/**
 * Returns what a phone needs to upload the payment.
 * @param {string} bankId
 * @param {import("../protocol/sealing.js").PacketSource} proof
 */
export async function createPacketFacts(bankId, proof) {
  const packet = await sealPacket(bankId, proof);
  const { uploadDeadlineMillis } = proof.allowance;
  return { packet, packetDigest: await computeDigest(packet), uploadDeadlineMillis };
}

/**
 * Returns the payment with a new HPKE packet if `verdict` says that the bank cannot open its ticket.
 * @param {Settings["bank"]} bank
 * @param {PaymentRecord} record
 * @param {Verdict} verdict verified, and about the record's payment or packet
 */
export async function replaceRefusedTicket(bank, record, verdict) {
  const { payment, packet, uploadDeadlineMillis = 0 } = record;
  if (verdict.outcome !== "tampered" || !packet || isDeclined(record)) return undefined;
  const sealingKey = findCurrentSealingKey(bank.keys, estimateBankTime(bank));
  if (!sealingKey || decodePacketHeader(packet).sealingKeyId < TICKET_FLAG) return undefined;
  const source = {
    payment,
    allowance: { uploadDeadlineMillis },
    sealSeed: generateBytes(32),
    sealingKey,
  };
  return deriveRecord({ ...record, ...(await createPacketFacts(bank.keys.bankId, source)) });
}

/**
 * @param {Store} store
 * @param {PaymentRecord["direction"]} direction
 * @param {string} requestId
 */
export function listPaymentsOfRequest({ database }, direction, requestId) {
  return database.getAllFromIndex("payments", "request", [direction, requestId]);
}

/**
 * Returns the payments that are neither decided nor declined.
 * @param {Store} store
 */
export function listPendingPayments(store) {
  return store.readDatabase(async (database) => {
    const index = database.transaction("payments").store.index("state");
    return (await Promise.all([index.getAll("accepted"), index.getAll("unconfirmed")])).flat();
  });
}

/**
 * Returns a sale that the bank has rejected for good, and whose notice the seller has not opened.
 * @param {Store} store
 */
export async function findUnseenRejection({ database }) {
  return (await database.getAllFromIndex("payments", "state", "rejected")).find(
    (record) => record.direction === "received" && !record.isRejectionSeen && !isClaimable(record),
  );
}

/**
 * @param {Store} store
 * @param {string} paymentId
 */
export function markRejectionSeen(store, paymentId) {
  return store.runExclusive(async () => {
    const record = await store.database.get("payments", paymentId);
    if (!record) return;
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("payments").put({ ...record, isRejectionSeen: true }),
    ]);
  });
}

/**
 * Returns up to `limit` sales and purchases, newest first.
 * @param {Store} store
 * @param {number} limit
 */
export function listRecentPayments(store, limit) {
  return store.readDatabase(async (database) => {
    const records = [];
    const index = database.transaction("payments").store.index("soldAt");
    let cursor = await index.openCursor(null, "prev");
    for (; cursor && records.length < limit; cursor = await cursor.continue()) {
      if (cursor.value.direction !== "unloaded") records.push(cursor.value);
    }
    return records;
  });
}

/**
 * Returns the payments of the sales at or after `startMillis`, oldest first.
 * @param {Store} store
 * @param {number} startMillis
 */
export function listPaymentsSince({ database }, startMillis) {
  return database.getAllFromIndex("payments", "soldAt", IDBKeyRange.lowerBound(startMillis));
}

/**
 * Whoever stole a signing key can forge its verdicts, so their payments are uploaded again. The
 * caller holds the store's lock.
 * @param {Store} store
 * @param {Settings["bank"]} bank
 */
export async function discardRevokedVerdicts(store, bank) {
  const { database } = store;
  for (const { keyId } of bank.keys.revocations.filter(({ purpose }) => purpose === "signing")) {
    const records = await database.getAllFromIndex("payments", "signingKey", keyId);
    const carriedKeys = await database.getAllKeysFromIndex("verdicts", "signingKey", keyId);
    if (records.length + carriedKeys.length === 0) continue;
    await store.commitChanges({}, (transaction) => [
      ...carriedKeys.map((key) => transaction.objectStore("verdicts").delete(key)),
      ...records.map((record) =>
        transaction.objectStore("payments").put(removeVerdict(record, estimateBankTime(bank))),
      ),
    ]);
  }
}

/**
 * @param {PaymentRecord} record
 * @param {number} nowMillis
 */
function removeVerdict(record, nowMillis) {
  const isClosed = record.isOnStatement && nowMillis > (record.uploadDeadlineMillis ?? 0);
  return deriveRecord({ ...record, verdict: undefined, ...(isClosed && { packet: undefined }) });
}
