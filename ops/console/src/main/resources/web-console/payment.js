/** @import { Payment, PaymentView, StatementEntry, WalletView } from "./types.js" */
import { renderBadge, renderCard, renderFields, renderTable, renderWarning } from "./components.js";
import { formatAmount, formatDateTime, formatEnum, formatOutcome } from "./format.js";
import { renderPaymentLink, renderWalletLink } from "./links.js";
import { html, nothing } from "./lit-html.js";

/** @type {Record<string, string>} */
const OUTCOME_EXPLANATIONS = {
  settled: "The amount was credited to the payee.",
  serial_conflict:
    "Rejected: the payer had already used this serial for another payment. This one moved no money.",
  overspend:
    "Rejected: the amount exceeds what the payer's allowance still permitted. It moved no money.",
};

/** @param {PaymentView} view */
export function renderPayment(view) {
  const { payment, currency } = view;
  if (!payment) {
    return html`<h1>Payment <code>${view.payment_id}</code></h1>
      ${renderWarning("The payment itself is not on record: it was rejected, lost in a restore or is past retention.")}
      ${renderReimbursements(view)}`;
  }
  return html`<h1>
      ${payment.payer === payment.payee ? "Unload" : "Payment"} of
      ${formatAmount(payment.amount, currency)} ${renderOutcome(payment)}
      ${renderTotal(view, "refund", "Refunded")} ${renderTotal(view, "compensation", "Compensated")}
    </h1>
    <section class="card" aria-label="Payment">
      ${renderFields({
        Result: OUTCOME_EXPLANATIONS[payment.outcome],
        Payer: renderWalletLink(payment.payer, view.wallet_names[payment.payer]),
        Payee: renderWalletLink(payment.payee, view.wallet_names[payment.payee]),
        "Time of sale, by the payer's clock": formatDateTime(payment.created_at_millis),
        "Decided by the bank": formatDateTime(payment.decided_at_millis),
        "Payment id": html`<code>${payment.payment_id}</code>`,
        Serial: payment.serial,
        Allowance: html`<code>${payment.allowance_id}</code>`,
        ...(payment.verdict && { "Signed verdict": html`<code>${payment.verdict}</code>` }),
      })}
    </section>
    ${renderReimbursements(view)}
    ${renderPaymentList("Other payments with this serial", view.conflicts, view)}`;
}

/** @type {(title: string, payments: Payment[], view: PaymentView | WalletView) => unknown} */
export function renderPaymentList(title, payments, { currency, wallet_names: names }) {
  const rows = payments.map((payment) => [
    formatDateTime(payment.decided_at_millis),
    renderOutcome(payment),
    renderWalletLink(payment.payer, names[payment.payer]),
    renderWalletLink(payment.payee, names[payment.payee]),
    renderPaymentLink(payment.payer, payment.payment_id),
    payment.serial,
    formatAmount(payment.amount, currency),
  ]);
  const table = renderTable(
    {
      Decided: "text",
      Result: "text",
      Payer: "text",
      Payee: "text",
      Payment: "text",
      Serial: "number",
      Amount: "number",
    },
    rows,
  );
  return rows.length === 0 ? nothing : renderCard(title, nothing, table);
}

/**
 * Shows the text and the actor of an entry that the bank caused.
 * @param {StatementEntry} entry
 */
export function renderInstruction({ narrative, actor, reason, approver }) {
  return [
    narrative,
    actor && `By ${actor}${reason ? `: ${reason}` : ""}`,
    approver && `Approved by ${approver}`,
  ]
    .filter(Boolean)
    .map((text) => html`<div class="note"><bdi>${text}</bdi></div>`);
}

/** @param {StatementEntry} entry */
function describeReimbursement({ type, chargeback_reference: reference }) {
  if (type !== "refund") {
    return `${formatEnum(type)} to the payee`;
  }
  return `${reference === undefined ? "Refund" : `Chargeback ${reference}`} to the payer`;
}

/** @param {Payment} payment */
function renderOutcome({ outcome }) {
  return renderBadge(outcome === "settled" ? "ok" : "error", formatOutcome(outcome));
}

/** @type {(view: PaymentView, type: string, label: string) => unknown} */
function renderTotal({ reimbursements, currency }, type, label) {
  const total = reimbursements
    .filter((entry) => entry.type === type)
    .reduce((sum, entry) => sum + BigInt(entry.amount), 0n);
  return total > 0 ? renderBadge("warning", `${label} ${formatAmount(total, currency)}`) : nothing;
}

/** @param {PaymentView} view */
function renderReimbursements({ reimbursements, currency, gaps }) {
  const rows = reimbursements.map((entry) => [
    formatDateTime(entry.time_millis),
    [describeReimbursement(entry), renderInstruction(entry)],
    formatAmount(entry.amount, currency),
  ]);
  const table = renderTable({ Time: "text", Type: "text", Amount: "number" }, rows);
  return renderCard(
    "Refunds and compensations",
    nothing,
    rows.length === 0 && gaps.length > 0 ? "Unknown" : table,
  );
}
