/** The seller's screens: the price, the request, and the result of scanning a reply. */

import { html } from "lit-html";
import { ACKNOWLEDGEMENT, PAYMENT_REQUEST } from "../protocol/messages.js";
import { formatMessage } from "../protocol/peer-text.js";
import { renderAmountForm } from "../ui/amount-form.js";
import { renderQrCode } from "../ui/qr-code.js";
import { formatTime, renderButton, renderOutcome } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { findReceivedPayment, requestPayment } from "../wallet/payee.js";
import { isAcceptance } from "../wallet/payments.js";
import { OUTCOME_TEXTS, STATUS_TEXTS } from "./wording.js";

/** @import { Acknowledgement, PaymentRequest } from "../protocol/messages.js" */
/** @import { App } from "../ui/app.js" */

/** @param {App} app */
export async function renderPrice(app) {
  const content = await renderAmountForm(app, "Show code", async (amount) =>
    app.openRoute({ screen: "request", request: await requestPayment(app.store, amount) }),
  );
  return { title: "Sell", content };
}

/**
 * @param {App} app
 * @param {PaymentRequest} request
 */
export async function renderRequest(app, request) {
  const { currency } = await app.store.requireSetting("bank");
  const content = html`
    <section class="centered">
      <p class="amount">${formatAmount(currency, request.amount)}</p>
      <p>Let the customer scan this.</p>
      ${renderQrCode([formatMessage(PAYMENT_REQUEST, request)])}
    </section>
    <footer>
      ${renderButton("Scan their payment", () => app.openRoute({ screen: "scan", sale: request }))}
    </footer>
  `;
  return { title: "Sell", content };
}

/**
 * @param {App} app
 * @param {Acknowledgement} acknowledgement
 * @param {PaymentRequest} [sale] the request that the seller was showing
 */
export async function renderAcceptance(app, acknowledgement, sale) {
  const openSale = sale && !(await isSalePaid(app, sale, acknowledgement)) ? sale : undefined;
  const content = html`
    ${await renderStatus(app, acknowledgement, openSale)}
    <section class="centered compact">
      <p class="hint">Confirmation, if the customer wants it</p>
      ${renderQrCode([formatMessage(ACKNOWLEDGEMENT, acknowledgement)])}
    </section>
    <footer>
      ${
        openSale
          ? renderButton("Back to this sale", () =>
              app.openRoute({ screen: "request", request: openSale }),
            )
          : renderButton("Next sale", () => app.openRoute({ screen: "price" }))
      }
    </footer>
  `;
  return { title: "Sell", content };
}

/**
 * New money of the right amount pays the sale even if the seller has typed the price again since.
 * @param {App} app
 * @param {PaymentRequest} sale
 * @param {Acknowledgement} acknowledgement
 */
async function isSalePaid({ store }, sale, { requestId, status }) {
  const paidRequestId = status === "accepted" ? requestId : sale.requestId;
  return (await findReceivedPayment(store, paidRequestId))?.payment.amount === sale.amount;
}

/**
 * Only new money for the current sale is green. A valid reply to a cheaper request, or one shown a
 * second time, must not make the seller hand over goods.
 * @param {App} app
 * @param {Acknowledgement} acknowledgement
 * @param {PaymentRequest} [openSale] the current sale, if it is still unpaid
 */
async function renderStatus(app, { requestId, status }, openSale) {
  const { currency } = await app.store.requireSetting("bank");
  const record = isAcceptance(status) && (await findReceivedPayment(app.store, requestId));
  if (!record) return renderOutcome("failure", "Not paid", "", STATUS_TEXTS[status]);
  if (record.verdict && record.state !== "settled") {
    return renderOutcome("failure", "Not paid", "", OUTCOME_TEXTS[record.verdict.outcome]);
  }
  const amount = formatAmount(currency, record.payment.amount);
  if (status === "already_accepted") {
    const text = `${STATUS_TEXTS[status]} (${formatTime(record.storedAtMillis)})`;
    return renderOutcome("warning", "Already counted", amount, text);
  }
  if (openSale) {
    const text = `This pays an earlier code. ${formatAmount(currency, openSale.amount)} is still due.`;
    return renderOutcome("warning", "Different sale", amount, text);
  }
  return renderOutcome(
    "success",
    "Accepted",
    amount,
    record.verdict ? OUTCOME_TEXTS.settled : STATUS_TEXTS.accepted,
  );
}
