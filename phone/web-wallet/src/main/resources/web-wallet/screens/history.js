import { html, nothing } from "lit-html";
import { formatTime } from "../ui/text.js";
import { renderButton } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { getNetAmount } from "../wallet/payment-record.js";
import { listRecentPayments } from "../wallet/payments.js";
import { downloadCsv } from "./csv-export.js";
import { describePayment, getCounterpartyName } from "./wording.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */

/**
 * @param {App} app
 * @param {number} limit
 */
export async function renderHistory(app, limit) {
  const context = await app.store.readContext();
  const records = await listRecentPayments(app.store, limit);
  if (records.length === 0) {
    return { title: "History", content: html`<p class="centered">No payments yet.</p>` };
  }
  const content = html`
    ${renderPaymentList(app, context, records)}
    ${records.length === limit ? renderButton("Show more", () => app.extendList({ screen: "history", limit: 4 * limit }), "link") : nothing}
  `;
  const actions = html`<div class="columns">
    ${renderButton("Takings", () => app.openRoute({ screen: "takings" }), "secondary")}
    ${renderButton("Export as CSV", () => app.runAction(() => downloadCsv(app.store)), "secondary")}
  </div>`;
  return { title: "History", content, actions };
}

/**
 * @param {App} app
 * @param {import("../wallet/store.js").Context} context
 * @param {PaymentRecord[]} records
 */
export function renderPaymentList(app, { bank, nowMillis }, records) {
  const renderRow = (/** @type {PaymentRecord} */ record) => {
    const { label, severity } = describePayment(record, nowMillis);
    const amount =
      (record.direction === "received" ? "+" : "−") +
      formatAmount(bank.currency, record.payment.amount);
    const isVoid = getNetAmount(record) === 0 && record.state !== "unresolved";
    return html`<li>
      <button @click=${() => app.openListItem({ screen: "payment", paymentId: record.paymentId })}>
        <bdi>${getCounterpartyName(record)}</bdi>
        ${isVoid ? html`<s>${amount}</s>` : html`<b>${amount}</b>`}
        <small
          >${formatTime(record.soldAtMillis)}
          ${record.deviceName && html`· <bdi>${record.deviceName}</bdi>`}</small
        >
        <small class=${severity}>${label}</small>
      </button>
    </li>`;
  };
  return html`<ul class="payments">
    ${records.map(renderRow)}
  </ul>`;
}
