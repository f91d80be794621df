/**
 * Withdraws what the phone had learned from ledger entries that a restore may have lost. The
 * following synchronizations establish it again.
 */

import { findCurrentSealingKey } from "../protocol/bank-keys.js";
import { generateBytes } from "../protocol/bytes.js";
import { listEpochs, mayHaveLost } from "../protocol/restore-epoch.js";
import { sealPacket } from "../protocol/sealing.js";
import { computeDigest } from "../protocol/signatures.js";
import { estimateBankTime } from "./clock.js";
import { sumAmounts, sumPayments } from "./money.js";
import { deriveRecord, getClaimState, isDeclined } from "./payment-record.js";

/** @import { PaymentRecord, RefundRecord, Settings } from "../../../types/schema.js" */
/** @import { RestoreEpoch } from "../protocol/restore-epoch.js" */
/** @import { Store } from "./store.js" */

/**
 * Applies each epoch once. The caller holds the store's lock.
 * @param {Store} store
 * @param {Settings["bank"]} bank
 */
export async function applyNewEpochs(store, bank) {
  for (const epoch of listEpochs(bank.keys)) {
    const appliedEpochs = (await store.getSetting("appliedEpochs")) ?? [];
    if (!appliedEpochs.includes(epoch.firstSigningKeyId)) {
      await applyEpoch(store, bank, epoch, [...appliedEpochs, epoch.firstSigningKeyId]);
    }
  }
}

/**
 * Stops the use of the allowances from before a restore that `isLost` selects. The caller holds the
 * store's lock.
 * @param {Store} store
 * @param {(allowanceId: string) => boolean} isLost
 */
export async function stopSpendingLostAllowances(store, isLost) {
  const epochs = listEpochs((await store.requireSetting("bank")).keys);
  const lost = (await store.database.getAll("allowances")).filter(
    ({ allowance }) =>
      isLost(allowance.allowanceId) &&
      epochs.some((epoch) => allowance.signingKeyId < epoch.firstSigningKeyId),
  );
  if (lost.length === 0) return;
  await store.commitChanges({}, (transaction) =>
    lost.map((record) =>
      transaction.objectStore("allowances").put({ ...record, isSpendable: false, mayBeLost: true }),
    ),
  );
}

/**
 * @param {Store} store
 * @param {Settings["bank"]} bank
 * @param {RestoreEpoch} epoch
 * @param {number[]} appliedEpochs
 */
async function applyEpoch(store, bank, epoch, appliedEpochs) {
  const { database } = store;
  const carried = (await database.getAll("verdicts")).filter(({ verdict }) =>
    mayHaveLost(epoch, verdict),
  );
  const refunds = (await database.getAllFromIndex("refunds", "state", "paid")).filter(
    ({ paidAtMillis = 0 }) => paidAtMillis >= epoch.restoredToMillis,
  );
  /** @type {PaymentRecord[]} */
  const records = [];
  const payments = await database.getAll("payments");
  for (const stored of payments) {
    const record = await resealPacket(withdrawRefunds(reopenPayment(stored, epoch), refunds), bank);
    if (record !== stored) records.push(record);
  }
  // Their figures may be the bank's, and include payments that no phone will repeat.
  const allowances = (await database.getAll("allowances"))
    .filter(({ isSpendable }) => !isSpendable)
    .map((record) => {
      const { allowanceId } = record.allowance;
      const own = payments.filter(({ payment }) => payment.allowanceId === allowanceId);
      return { ...record, usedSerialCount: own.length, spentAmount: sumPayments(own) };
    });
  const account = await store.getSetting("account");
  // The cursor may have passed a lost entry, so the statement is read again from its start.
  const settings = {
    appliedEpochs,
    ...(account && { account: { ...account, statementCursor: undefined } }),
  };
  await store.commitChanges(settings, (transaction) => [
    ...carried.map(({ verdict }) =>
      transaction.objectStore("verdicts").delete([verdict.subjectType, verdict.subject]),
    ),
    ...records.map((record) => transaction.objectStore("payments").put(record)),
    ...allowances.map((record) => transaction.objectStore("allowances").put(record)),
    ...refunds.map((refund) =>
      refund.isOwn
        ? transaction.objectStore("refunds").put({ ...refund, state: "queued" })
        : transaction.objectStore("refunds").delete([refund.paymentId, refund.refundId]),
    ),
  ]);
}

/**
 * @param {PaymentRecord} record
 * @param {RestoreEpoch} epoch
 */
function reopenPayment(record, epoch) {
  const { verdict, settledAtMillis = 0 } = record;
  const receipt = verdict?.outcome === "settled" ? verdict : undefined;
  const isInDoubt = receipt
    ? mayHaveLost(epoch, receipt)
    : settledAtMillis >= epoch.restoredToMillis;
  const isFraud = verdict?.outcome === "serial_conflict" || verdict?.outcome === "overspend";
  // Uploading a rejected payment again could settle it in the place of one that has a receipt.
  if (
    !isInDoubt &&
    isFraud &&
    !record.formerReceipt &&
    record.direction !== "unloaded" &&
    mayHaveLost(epoch, verdict)
  ) {
    return { ...record, hasUnfiledRejection: true };
  }
  if (!isInDoubt) {
    // The restore may have lost the claim too.
    return getClaimState(record) === "filed" ? { ...record, claimAnswer: undefined } : record;
  }
  return deriveRecord({
    ...record,
    ...(isDeclined(record) && { packet: undefined }),
    formerReceipt: receipt ?? record.formerReceipt,
    verdict: undefined,
    isOnStatement: false,
    settledAtMillis: undefined,
    claimAnswer: undefined,
  });
}

/**
 * @param {PaymentRecord} record
 * @param {RefundRecord[]} refunds
 */
function withdrawRefunds(record, refunds) {
  const amount = sumAmounts(refunds, (refund) =>
    refund.paymentId === record.paymentId ? refund.amount : 0,
  );
  return amount === 0
    ? record
    : deriveRecord({ ...record, refundedAmount: record.refundedAmount - amount });
}

/**
 * An undecided packet may be sealed to a key that the bank has lost.
 * @param {PaymentRecord} record
 * @param {Settings["bank"]} bank
 */
async function resealPacket(record, bank) {
  const sealingKey = findCurrentSealingKey(bank.keys, estimateBankTime(bank));
  if (!sealingKey || record.verdict || record.isOnStatement || isDeclined(record)) return record;
  const packet = await sealPacket(bank.keys.bankId, {
    payment: record.payment,
    allowance: { uploadDeadlineMillis: record.uploadDeadlineMillis ?? sealingKey.notAfterMillis },
    sealSeed: generateBytes(32),
    sealingKey,
  });
  return deriveRecord({ ...record, packet, packetDigest: await computeDigest(packet) });
}
