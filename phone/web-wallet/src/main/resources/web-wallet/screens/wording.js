/** The protocol's codes in the user's language. */

import { sanitizeName } from "../protocol/display-name.js";
import {
  getClaimState,
  isClaimable,
  isDeclined,
  isOverdue,
  isUnscanned,
} from "../wallet/payment-record.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { Acknowledgement, PayeeCertificate, Verdict } from "../protocol/messages.js" */
/** @import { Severity } from "../ui/widgets.js" */

/** @typedef {{ label: string, severity: Severity, text: string }} Description */

/** @type {Record<PaymentRecord["state"] | "overdue" | "claimed" | "claimable" | "claimPaid" | "unscanned" | "refundDue" | "refunded" | "partlyRefunded", Description>} */
const DESCRIPTIONS = {
  unconfirmed: {
    label: "Unconfirmed",
    severity: "pending",
    text: "The seller has not confirmed it. If it is declined, the money comes back to you.",
  },
  accepted: {
    label: "Pending",
    severity: "pending",
    text: "Accepted. It settles when any phone takes it to the bank.",
  },
  overdue: {
    label: "Overdue",
    severity: "warning",
    text: "Its deadline has passed. The bank accepts it only for a limited time, so connect as soon as you can.",
  },
  declined: {
    label: "Declined",
    severity: "failure",
    text: "The money returns to the customer's bank balance.",
  },
  settled: { label: "Settled", severity: "success", text: "The money has moved." },
  unscanned: {
    label: "Not scanned",
    severity: "warning",
    text: "The bank has paid you this, but you never scanned it. Refund it if the customer got nothing.",
  },
  refundDue: {
    label: "Refund due",
    severity: "pending",
    text: "It was declined but reached the bank, so the seller owes it back.",
  },
  refunded: {
    label: "Refunded",
    severity: "neutral",
    text: "The money is back in the customer's bank balance.",
  },
  partlyRefunded: {
    label: "Partly refunded",
    severity: "neutral",
    text: "A part is back in the customer's bank balance.",
  },
  claimed: {
    label: "Claimed",
    severity: "pending",
    text: "The bank lost its record of this payment in a failure. This phone sends it the proof, and the bank pays it after a check.",
  },
  claimable: {
    label: "May be claimed",
    severity: "pending",
    text: "The bank lost its records in a failure. It may still pay this from the customer's bank balance, if the other phone sends it a proof.",
  },
  claimPaid: {
    label: "Claim paid",
    severity: "success",
    text: "The bank had lost this payment, and has now paid it.",
  },
  rejected: { label: "Rejected", severity: "failure", text: "No money has moved." },
  unresolved: {
    label: "Unknown",
    severity: "warning",
    text: "Your bank statement shows whether it settled.",
  },
};

/** @type {Record<Acknowledgement["status"], string>} */
export const STATUS_TEXTS = {
  accepted: "Checked and saved on this phone.",
  already_accepted: "You scanned this payment before. It is not new money.",
  request_mismatch: "The payment does not match this sale.",
  request_already_paid: "Someone has paid this sale already.",
  invalid_signature:
    "The payment has an invalid signature, or the bank has replaced its keys. If so, the customer must connect once.",
  outside_allowance: "The bank does not cover this payment.",
  expired: "The customer's money has expired, or the date on a phone is wrong.",
  double_spend: "The customer's phone has spent this money before.",
  payer_limit_exceeded: "It is over the selling phone's limit for one customer.",
  allowance_denied: "The bank has stopped this money. The customer must contact the bank.",
  request_cancelled: "This sale was cancelled.",
};

/** @type {Record<Verdict["outcome"], string>} */
export const OUTCOME_TEXTS = {
  settled: "This phone holds the bank's receipt.",
  tampered: "The bank could not read this copy.",
  forged: "The bank does not recognize the payer.",
  unknown_payee: "The bank does not recognize the seller.",
  retired: "The bank no longer keeps this record.",
  expired: "It reached the bank too late.",
  serial_conflict: "The payer spent the same money twice.",
  overspend: "The payer spent more than was loaded.",
};

/** @param {PaymentRecord} record */
export function getPaymentTitle({ direction }) {
  return direction === "received" ? "Sale" : "Purchase";
}

/** @param {Pick<PayeeCertificate, "displayName" | "address">} payee */
export function getPayeeName(payee) {
  return sanitizeName(payee.displayName) || `Wallet ${payee.address.slice(0, 16)}`;
}

/** @param {PaymentRecord} record */
export function getCounterpartyName({ direction, payee, payeeName = "", payment }) {
  return direction === "sent"
    ? getPayeeName(payee ?? { displayName: payeeName, address: payment.payee })
    : `Customer ${payment.payer.slice(-4).toUpperCase()}`;
}

/**
 * @param {PaymentRecord} record
 * @param {number} nowMillis
 * @returns {Description}
 */
export function describePayment(record, nowMillis) {
  const { acknowledgedStatus, verdict } = record;
  const kind = classifyPayment(record, nowMillis);
  const reasons = [
    acknowledgedStatus && isDeclined(record) && STATUS_TEXTS[acknowledgedStatus],
    verdict && kind === record.state && OUTCOME_TEXTS[verdict.outcome],
  ];
  return {
    ...DESCRIPTIONS[kind],
    text: [...reasons, DESCRIPTIONS[kind].text].filter(Boolean).join(" "),
  };
}

/**
 * @param {PaymentRecord} record
 * @param {number} nowMillis
 */
function classifyPayment(record, nowMillis) {
  const { state, payment, refundedAmount } = record;
  const claimState = getClaimState(record);
  if (isClaimable(record)) return claimState ? "claimed" : "claimable";
  if (isOverdue(record, nowMillis)) return "overdue";
  if (state !== "settled") return state;
  if (refundedAmount === payment.amount) return "refunded";
  if (isDeclined(record)) return "refundDue";
  if (refundedAmount > 0) return "partlyRefunded";
  if (claimState === "paid" || record.verdict?.outcome === "forged") return "claimPaid";
  return isUnscanned(record) ? "unscanned" : "settled";
}
