/** A stored payment: its facts, and what follows from them. */

/** @import { PaymentFacts, PaymentRecord } from "../../../types/schema.js" */
/** @import { Acknowledgement, Verdict } from "../protocol/messages.js" */

/** @param {Acknowledgement["status"] | undefined} status */
export function isAcceptance(status) {
  return status === "accepted" || status === "already_accepted";
}

/** @param {PaymentFacts} facts */
export function isDeclined({ acknowledgedStatus }) {
  return acknowledgedStatus !== undefined && !isAcceptance(acknowledgedStatus);
}

/**
 * Returns whether this phone knows a payment of one of its requests from the statement alone.
 * @param {PaymentFacts} facts
 */
export function isUnscanned({ direction, acknowledgedStatus, deviceName }) {
  return direction === "received" && acknowledgedStatus === undefined && deviceName === undefined;
}

/**
 * Returns whether the seller holds the packet of a declined payment that has not settled.
 * @param {PaymentRecord} record
 */
export function isReturnable({ direction, state, packet }) {
  return direction === "received" && state === "declined" && packet !== undefined;
}

/** @param {PaymentRecord} record */
export function isPending({ state }) {
  return state === "accepted" || state === "unconfirmed";
}

/**
 * @param {PaymentRecord} record
 * @param {number} nowMillis
 */
export function isOverdue(record, nowMillis) {
  return isPending(record) && nowMillis > (record.uploadDeadlineMillis ?? Infinity);
}

/**
 * Returns whether `verdict` tells for good if the payment moved money.
 * @param {Verdict} verdict
 */
export function isFinal(verdict) {
  return verdict.subjectType === "payment" && verdict.outcome !== "retired";
}

/**
 * Returns whether the bank has rejected the payment, even if it has since paid it as a claim.
 * @param {PaymentFacts} facts
 */
export function hasRejection({ verdict }) {
  return verdict !== undefined && isFinal(verdict) && verdict.outcome !== "settled";
}

/**
 * Returns whether the payment and its refunds are part of the totals.
 * @param {PaymentRecord} record
 */
export function isCounted(record) {
  return !isDeclined(record) && (record.state === "settled" || isPending(record));
}

/**
 * Returns the amount that has moved or will move, less refunds. A declined payment counts as 0.
 * @param {PaymentRecord} record
 */
export function getNetAmount(record) {
  return isCounted(record) ? record.payment.amount - record.refundedAmount : 0;
}

/** @param {PaymentFacts} facts */
export function getRefundDue(facts) {
  const isDue = isDeclined(facts) && deriveState(facts) === "settled";
  return isDue ? facts.payment.amount - facts.refundedAmount : 0;
}

/**
 * Returns how far the claim to a payment has come, if a restore of the bank's ledger may have lost it.
 * @param {PaymentFacts} facts
 */
export function getClaimState(facts) {
  const { direction, verdict, formerReceipt, allowanceCertificate } = facts;
  // A payee has verified the allowance and its own address, so the bank doubts them only if it has
  // lost them.
  const isDoubted = verdict?.outcome === "forged" || verdict?.outcome === "unknown_payee";
  const hasEvidence = formerReceipt ?? (isDoubted && allowanceCertificate);
  if (
    !hasEvidence ||
    verdict?.outcome === "settled" ||
    // Under a lost or released allowance, the money of an unload is in the balance already.
    (direction === "unloaded" && verdict?.outcome !== "unknown_payee") ||
    isDeclined(facts)
  )
    return undefined;
  return facts.isOnStatement ? "paid" : (facts.claimAnswer ?? "unfiled");
}

/**
 * Returns whether a restored bank has refused a payment that it may still pay as a claim. The
 * evidence may be on the other party's phone alone.
 * @param {PaymentRecord} record
 */
export function isClaimable(record) {
  const { direction, verdict, state, acknowledgedStatus } = record;
  if (!verdict || state === "settled" || isDeclined(record)) return false;
  const claimState = getClaimState(record);
  if (claimState) return claimState !== "refused";
  // A received payment without a decision of this phone was on the statement before the restore.
  if (direction === "received") return acknowledgedStatus === undefined;
  return direction === "sent" && ["forged", "unknown_payee"].includes(verdict.outcome);
}

/**
 * Every record is written through this function, so its state and index keys match its facts.
 * @param {PaymentFacts} facts
 * @returns {PaymentRecord}
 */
export function deriveRecord(facts) {
  const { direction, payment, packet, verdict } = facts;
  const indexKeys = {
    ...(packet && !verdict && !isDeclined(facts) && { upload: facts.soldAtMillis }),
    ...(getRefundDue(facts) > 0 && { refundDue: facts.soldAtMillis }),
    // Another phone may have used a serial that this database has used too.
    ...(direction !== "received" &&
      !facts.deviceName && { ownSerial: [payment.allowanceId, payment.serial] }),
  };
  return { ...facts, state: deriveState(facts), indexKeys };
}

/**
 * Returns `record` itself if the verdict changes nothing.
 * @param {PaymentRecord} record
 * @param {Verdict} verdict verified, and about the record's payment or packet
 */
export function applyVerdict(record, verdict) {
  if (record.verdict && isFinal(record.verdict)) return record;
  if (isDeclined(record) && verdict.outcome !== "settled") {
    return isReturnable(record) ? { ...record, packet: undefined } : record;
  }
  return deriveRecord({ ...record, verdict });
}

/**
 * @param {PaymentFacts} facts
 * @returns {PaymentRecord["state"]}
 */
function deriveState(facts) {
  const { isOnStatement, verdict, acknowledgedStatus } = facts;
  if (isOnStatement || verdict?.outcome === "settled") return "settled";
  if (verdict) return isFinal(verdict) ? "rejected" : "unresolved";
  if (!acknowledgedStatus) return "unconfirmed";
  return isDeclined(facts) ? "declined" : "accepted";
}
