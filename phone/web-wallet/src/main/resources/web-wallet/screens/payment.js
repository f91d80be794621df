/** One payment, and its refund. */

import { html, nothing } from "lit-html";
import { encodeHex } from "../protocol/bytes.js";
import { PAYMENT } from "../protocol/messages.js";
import { renderAmountForm } from "../ui/amount-form.js";
import { formatTime } from "../ui/text.js";
import { renderButton, renderCopyButton, renderNotice, renderOutcome } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { isOverdue } from "../wallet/payment-record.js";
import {
  awaitsDeclinedPayment,
  dismissRefusedRefunds,
  getRefundableAmount,
  listRefunds,
  mayRefund,
  queueRefund,
} from "../wallet/refunds.js";
import { WalletError } from "../wallet/wallet-error.js";
import { describePayment, getCounterpartyName, getPaymentTitle } from "./wording.js";

/** @import { PaymentRecord, RefundRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Context } from "../wallet/store.js" */
/** @import { Route, Screen } from "./routes.js" */

/** The rejections that the bank compensates. */
const CLAIMABLE_OUTCOMES = ["serial_conflict", "overspend"];

/**
 * @param {App} app
 * @param {string} paymentId
 * @returns {Promise<Screen>}
 */
export async function renderPayment(app, paymentId) {
  const context = await app.store.readContext();
  const { currency } = context.bank;
  const record = await requirePayment(app, paymentId);
  const { direction, deviceName, payment, refundedAmount } = record;
  const { label, severity, text } = describePayment(record, context.nowMillis);
  const refunds = await listRefunds(app.store, paymentId);
  const content = html`
    ${refunds.filter((refund) => !awaitsDeclinedPayment(refund, record)).map((refund) => renderUnpaidRefund(app, context, refund))}
    ${renderOutcome(severity, label, formatAmount(currency, payment.amount), text)}
    <dl class="card details">
      ${
        refundedAmount > 0
          ? html`<dt>Refunded</dt>
              <dd>${formatAmount(currency, refundedAmount)}</dd>`
          : nothing
      }
      <dt>${direction === "received" ? "From" : "To"}</dt>
      <dd><bdi>${getCounterpartyName(record)}</bdi></dd>
      <dt>Time</dt>
      <dd>${formatTime(record.soldAtMillis)}</dd>
      ${
        deviceName &&
        html`<dt>${direction === "received" ? "Sold by" : "Paid by"}</dt>
          <dd><bdi>${deviceName}</bdi></dd>`
      }
      <dt>Reference</dt>
      <dd class="reference">${paymentId}</dd>
    </dl>
  `;
  const actions = html`<div class="columns">
    ${await renderPaymentAction(app, context, record)} ${renderButton("Done", () => app.openHome())}
  </div>`;
  return { title: getPaymentTitle(record), content, actions };
}

/**
 * @param {App} app
 * @param {string} paymentId
 * @param {boolean} isPartial whether the seller types the amount
 */
export async function renderRefund(app, paymentId, isPartial = false) {
  const { currency } = await app.store.requireSetting("bank");
  const record = await requirePayment(app, paymentId);
  const maxAmount = await getRefundableAmount(app.store, record);
  if (maxAmount === 0) return renderPayment(app, paymentId);
  const maxText = formatAmount(currency, maxAmount);
  /** @type {(amount: number) => Promise<Route>} */
  const submitRefund = async (amount) => {
    await queueRefund(app.store, paymentId, amount);
    app.sync.requestSync();
    return { screen: "payment", paymentId };
  };
  if (isPartial) {
    const form = await renderAmountForm(app, "Refund this amount", submitRefund);
    return {
      title: "Refund",
      content: html`<p class="hint">You can refund up to ${maxText}.</p>
        ${form}`,
    };
  }
  const content = html`<section class="centered">
    <p class="amount">${maxText}</p>
    <p>goes back to</p>
    <h2>${getCounterpartyName(record)}</h2>
    <p class="hint">
      For the sale of ${formatTime(record.soldAtMillis)}.<br />A refund cannot be cancelled.
    </p>
  </section>`;
  const actions = html`
    ${renderButton(`Refund ${maxText}`, () => app.runAction(() => submitRefund(maxAmount)))}
    ${renderButton("Refund a part", () => app.openRoute({ screen: "refund", paymentId, isPartial: true }), "secondary")}
  `;
  return { title: "Refund", content, actions };
}

/**
 * @param {App} app
 * @param {string} paymentId
 */
async function requirePayment(app, paymentId) {
  const record = await app.store.database.get("payments", paymentId);
  if (!record) throw new WalletError("This payment is no longer on this phone.");
  return record;
}

/**
 * @param {App} app
 * @param {Context} context
 * @param {RefundRecord} refund
 */
function renderUnpaidRefund(app, { bank }, { paymentId, state, amount, reason }) {
  const subject = `A refund of ${formatAmount(bank.currency, amount)}`;
  if (state === "paid") return nothing;
  if (state === "queued")
    return renderNotice("pending", `${subject} goes out when this phone reaches the bank.`);
  return html`${renderNotice("failure", `${subject} was not paid. ${reason}`)}
  ${renderButton("Dismiss", () => app.runAction(() => dismissRefusedRefunds(app.store, paymentId)), "link")}`;
}

/**
 * @param {App} app
 * @param {Context} context
 * @param {PaymentRecord} record
 */
async function renderPaymentAction(app, context, record) {
  const { paymentId, direction, verdict } = record;
  if (direction === "received" && CLAIMABLE_OUTCOMES.includes(verdict?.outcome ?? "")) {
    return renderCopyButton("Copy the claim for your bank", () =>
      encodeHex(PAYMENT.encode(record.payment)),
    );
  }
  if (mayRefund(context) && (await getRefundableAmount(app.store, record)) > 0) {
    return renderButton(
      "Refund",
      () => app.openRoute({ screen: "refund", paymentId }),
      "secondary",
    );
  }
  const isClosed =
    record.acknowledgedStatus ||
    record.refundedAmount > 0 ||
    record.state === "rejected" ||
    isOverdue(record, context.nowMillis);
  return record.reply && !isClosed
    ? renderButton(
        "Show code again",
        () => app.openRoute({ screen: "reply", paymentId }),
        "secondary",
      )
    : nothing;
}
