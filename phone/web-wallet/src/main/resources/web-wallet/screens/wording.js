/** The protocol's codes in the user's language. */

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { Acknowledgement, PayeeCertificate, Verdict } from "../protocol/messages.js" */
/** @import { Severity } from "../ui/widgets.js" */

/** @type {Record<PaymentRecord["state"], { label: string, severity: Severity, text: string }>} */
export const STATES = {
  unconfirmed: {
    label: "Unconfirmed",
    severity: "pending",
    text: "The seller has not confirmed it. It may still settle and cannot be cancelled.",
  },
  accepted: {
    label: "Pending",
    severity: "pending",
    text: "Accepted. It settles when any phone takes it to the bank.",
  },
  declined: {
    label: "Declined",
    severity: "failure",
    text: "The amount returns to your bank balance with your unspent money, unless a copy reaches the bank.",
  },
  settled: { label: "Settled", severity: "success", text: "The money has moved." },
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
  invalid_signature: "The payment has an invalid signature.",
  outside_allowance: "The bank does not cover this payment.",
  expired: "The customer's money has expired, or the date on a phone is wrong.",
  double_spend: "The customer's phone has spent this money before.",
  payer_limit_exceeded: "It is over the seller's limit for one customer.",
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

/** @param {PayeeCertificate} payee */
export function getPayeeName(payee) {
  return payee.displayName || `Wallet ${payee.address.slice(0, 16)}`;
}

/** @param {PaymentRecord} record */
export function getCounterpartyName({ payee, payment }) {
  return payee ? getPayeeName(payee) : `Customer ${payment.payer.slice(-4).toUpperCase()}`;
}
