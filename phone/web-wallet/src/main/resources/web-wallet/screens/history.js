import { html, nothing } from "lit-html";
import { encodeHex } from "../protocol/bytes.js";
import { PAYMENT } from "../protocol/messages.js";
import { formatTime, renderButton, renderCopyButton, renderOutcome } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { listRecentPayments } from "../wallet/payments.js";
import { WalletError } from "../wallet/wallet-error.js";
import { getCounterpartyName, OUTCOME_TEXTS, STATES, STATUS_TEXTS } from "./wording.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */

/**
 * @param {App} app
 * @param {number} limit
 */
export async function renderHistory(app, limit) {
  const { currency } = await app.store.requireSetting("bank");
  const records = await listRecentPayments(app.store, limit);
  const content = html`
    ${records.length === 0 ? html`<p class="centered">No payments yet.</p>` : renderPaymentList(app, currency, records)}
    ${records.length === limit ? renderButton("Show more", () => app.openRoute({ screen: "history", limit: 4 * limit }), "link") : nothing}
  `;
  return { title: "History", content };
}

/**
 * @param {App} app
 * @param {import("../wallet/money.js").Currency} currency
 * @param {PaymentRecord[]} records
 */
export function renderPaymentList(app, currency, records) {
  const renderRow = (/** @type {PaymentRecord} */ record) => {
    const { label, severity } = STATES[record.state];
    const sign = record.direction === "sent" ? "−" : "+";
    return html`<li>
      <button @click=${() => app.openRoute({ screen: "payment", paymentId: record.paymentId })}>
        <bdi>${getCounterpartyName(record)}</bdi>
        <b>${sign}${formatAmount(currency, record.payment.amount)}</b>
        <small>${formatTime(record.storedAtMillis)}</small>
        <small class=${severity}>${label}</small>
      </button>
    </li>`;
  };
  return html`<ul class="payments">
    ${records.map(renderRow)}
  </ul>`;
}

/**
 * @param {App} app
 * @param {string} paymentId
 */
export async function renderPayment(app, paymentId) {
  const { currency } = await app.store.requireSetting("bank");
  const record = await app.store.database.get("payments", paymentId);
  if (!record) throw new WalletError("This payment is no longer on this phone.");
  const { direction, state, payment, verdict, acknowledgedStatus } = record;
  const { label, severity, text } = STATES[state];
  const declineReason =
    state === "declined" && acknowledgedStatus ? STATUS_TEXTS[acknowledgedStatus] : "";
  const reason = verdict ? OUTCOME_TEXTS[verdict.outcome] : declineReason;
  const canResend = record.reply && !acknowledgedStatus && state !== "rejected";
  const content = html`
    ${renderOutcome(severity, label, formatAmount(currency, payment.amount), `${reason} ${text}`)}
    <dl class="card details">
      <dt>${direction === "sent" ? "To" : "From"}</dt>
      <dd><bdi>${getCounterpartyName(record)}</bdi></dd>
      <dt>Time</dt>
      <dd>${formatTime(record.storedAtMillis)}</dd>
      <dt>Reference</dt>
      <dd><small>${paymentId}</small></dd>
    </dl>
    <footer>
      ${canResend ? renderButton("Show code again", () => app.openRoute({ screen: "reply", paymentId }), "secondary") : nothing}
      ${
        direction === "received" && state === "rejected"
          ? renderCopyButton("Copy the claim for your bank", () =>
              encodeHex(PAYMENT.encode(payment)),
            )
          : nothing
      }
      ${renderButton("Done", () => app.openHome())}
    </footer>
  `;
  return { title: direction === "sent" ? "Purchase" : "Sale", content };
}
