/** The customer's screens: the confirmation, and the reply for the seller. */

import { html, nothing } from "lit-html";
import { PAYMENT_REPLY } from "../protocol/messages.js";
import { formatMessage } from "../protocol/peer-text.js";
import { renderQrCode } from "../ui/qr-code.js";
import { renderButton } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { payRequest } from "../wallet/payer.js";
import { getNetAmount } from "../wallet/payment-record.js";
import { listRecentPayments } from "../wallet/payments.js";
import { renderPayment } from "./payment.js";
import { getCounterpartyName, getPayeeName } from "./wording.js";

/** @import { PaymentRequest } from "../protocol/messages.js" */
/** @import { App } from "../ui/app.js" */

const REPEAT_WARNING_MILLIS = 5 * 60_000;

/**
 * @param {App} app
 * @param {PaymentRequest} request verified
 */
export async function renderConfirmation(app, request) {
  const { currency } = await app.store.requireSetting("bank");
  const amount = formatAmount(currency, request.amount);
  /** @returns {Promise<import("./routes.js").Route>} */
  const submitPayment = async () => {
    const { paymentId } = await payRequest(app.store, request);
    app.sync.requestSync();
    return { screen: "reply", paymentId };
  };
  const content = html`
    ${
      (await repeatsLastPayment(app, request))
        ? html`<p class="notice warning">
            You have just paid this seller ${amount}. This would be a second payment.
          </p>`
        : nothing
    }
    <section class="centered">
      <p class="amount">${amount}</p>
      <p>to</p>
      <h2><bdi>${getPayeeName(request.payee)}</bdi></h2>
      <p class="hint">Name verified by the bank.<br />A payment cannot be cancelled.</p>
    </section>
  `;
  const actions = html`
    ${renderButton(`Pay ${amount}`, () => app.runAction(submitPayment))}
    ${renderButton("Cancel", () => app.openHome(), "secondary")}
  `;
  return { title: "Pay", content, actions };
}

/**
 * The code stays on the screen after the payment settles, because the seller may be offline.
 * @param {App} app
 * @param {string} paymentId
 */
export async function renderReply(app, paymentId) {
  const { currency } = await app.store.requireSetting("bank");
  const record = await app.store.database.get("payments", paymentId);
  if (!record?.reply || record.state === "rejected" || record.refundedAmount > 0) {
    return renderPayment(app, paymentId);
  }
  const content = html`
    <section class="centered">
      <p class="amount">${formatAmount(currency, record.payment.amount)}</p>
      <p>Show this to <bdi>${getCounterpartyName(record)}</bdi>.</p>
      ${renderQrCode([formatMessage(PAYMENT_REPLY, record.reply)])}
    </section>
  `;
  const actions = html`
    <div class="columns">
      ${renderButton("Scan their confirmation", () => app.openRoute({ screen: "scan" }), "secondary")}
      ${renderButton("Done", () => app.openHome())}
    </div>
  `;
  return { title: "Pay", content, actions };
}

/**
 * A seller who types the price again after a failed scan issues a new request.
 * @param {App} app
 * @param {PaymentRequest} request
 */
async function repeatsLastPayment(app, { payee, amount }) {
  const { nowMillis } = await app.store.readContext();
  const [last] = await listRecentPayments(app.store, 1);
  return (
    last?.payment.payee === payee.address &&
    last.payment.amount === amount &&
    getNetAmount(last) > 0 &&
    nowMillis - last.soldAtMillis < REPEAT_WARNING_MILLIS
  );
}
