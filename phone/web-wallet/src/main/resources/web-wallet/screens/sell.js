/** The seller's screens: the price, the request, and the result of scanning a reply. */

import { html } from "lit-html";
import { ACKNOWLEDGEMENT, PAYMENT_REQUEST } from "../protocol/messages.js";
import { formatMessage } from "../protocol/peer-text.js";
import { renderAmountForm } from "../ui/amount-form.js";
import { renderQrCode } from "../ui/qr-code.js";
import { formatTime } from "../ui/text.js";
import { renderButton, renderOutcome } from "../ui/widgets.js";
import { formatAmount, sumAmounts } from "../wallet/money.js";
import { isClaimable, isUnscanned } from "../wallet/payment-record.js";
import { listRefunds, mayRefund } from "../wallet/refunds.js";
import {
  cancelRequest,
  closeRequest,
  findOpenRequest,
  findRequestPayment,
  requestPayment,
} from "../wallet/requests.js";
import { renderPayment } from "./payment.js";
import { describePayment, OUTCOME_TEXTS, STATUS_TEXTS } from "./wording.js";

/** @import { PaymentRequest } from "../protocol/messages.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Acceptance } from "../wallet/payee.js" */
/** @import { Route } from "./routes.js" */

/** After this time a result is no longer green, so nobody takes it for the next customer's. */
const RESULT_LIFETIME_MILLIS = 2 * 60_000;

/** A payment that arrived longer before its first scan belongs to a sale that is over. */
const MAX_SCAN_DELAY_MILLIS = 5 * 60_000;

/** @param {App} app */
export async function renderPrice(app) {
  const { currency } = await app.store.requireSetting("bank");
  const openSale = (await findOpenRequest(app.store))?.request;
  const form = await renderAmountForm(app, "Show code", async (amount) => ({
    screen: "request",
    request: await requestPayment(app.store, amount, { abandonsOpenRequest: true }),
  }));
  const hint =
    openSale &&
    html`<p class="hint">
      A new code ends the ${formatAmount(currency, openSale.amount)} sale. A payment of it that you
      have not scanned goes back.
    </p>`;
  const content = html`${hint} ${form}`;
  return { title: "Sell", content };
}

/**
 * @param {App} app
 * @param {PaymentRequest} request
 */
export async function renderRequest(app, request) {
  const { currency } = await app.store.requireSetting("bank");
  const amount = formatAmount(currency, request.amount);
  const scanButton = renderButton("Scan their payment", () =>
    app.openRoute({ screen: "scan", sale: request }),
  );
  const record = await findRequestPayment(app.store, request.requestId);
  if (record && (!isUnscanned(record) || record.state !== "settled" || record.refundedAmount > 0)) {
    return renderPayment(app, record.paymentId);
  }
  if (record) {
    const text =
      "Someone has paid this code. Scan the customer's phone to be sure that it was them.";
    const closeSale = () =>
      app.runAction(async () => {
        await closeRequest(app.store, request.requestId);
        return { screen: "price" };
      });
    const actions = html`${scanButton} ${renderButton("Next sale", closeSale, "secondary")}`;
    return {
      title: "Sell",
      content: renderOutcome("pending", "Money arrived", amount, text),
      actions,
    };
  }
  if (!(await findOpenRequest(app.store, request.requestId))) {
    const content = renderOutcome(
      "warning",
      "Cancelled",
      "",
      "If a customer has paid this code, the money goes back.",
    );
    return { title: "Sell", content, actions: renderNextSale(app) };
  }
  const cancelAndOpen = (/** @type {Route | null} */ route) =>
    app.runAction(() => cancelRequest(app.store, request.requestId).then(() => route));
  const content = html`<section class="centered">
    <p class="amount">${amount}</p>
    <p>Let the customer scan this.</p>
    ${renderQrCode([formatMessage(PAYMENT_REQUEST, request)], {
      links: [
        renderButton("Change price", () => cancelAndOpen({ screen: "price" }), "link"),
        renderButton("Cancel sale", () => cancelAndOpen(null), "link"),
      ],
    })}
  </section>`;
  return { title: "Sell", content, actions: scanButton };
}

/**
 * @param {App} app
 * @param {Acceptance} acceptance
 */
export async function renderResult(app, acceptance) {
  const openSale = (await findOpenRequest(app.store, acceptance.saleId))?.request;
  const hint =
    acceptance.result === "declined"
      ? "Let the customer scan this."
      : "Confirmation, if the customer wants it";
  const { paymentId } = acceptance;
  const result = await getCurrentResult(app, acceptance);
  // A seller who has typed the price again would otherwise charge this customer twice.
  const links =
    result === "other_request" || result === "amount_mismatch"
      ? [
          renderButton(
            "Refund this payment",
            () => app.openRoute({ screen: "refund", paymentId }),
            "link",
          ),
        ]
      : [];
  const content = html`
    ${await renderStatus(app, { ...acceptance, result }, openSale)}
    <section class="centered compact">
      <p class="hint">${hint}</p>
      ${renderQrCode([formatMessage(ACKNOWLEDGEMENT, acceptance.acknowledgement)], { links })}
    </section>
  `;
  if (!openSale) return { title: "Sell", content, actions: renderNextSale(app) };
  const openRequest = () => app.openRoute({ screen: "request", request: openSale });
  const replaceSale = () =>
    app.runAction(async () => {
      await cancelRequest(app.store, openSale.requestId);
      return { screen: "payment", paymentId };
    });
  const actions =
    result === "other_request"
      ? html`<div class="columns">
          ${renderButton("Back to this sale", openRequest, "secondary")}
          ${renderButton("Same purchase", replaceSale)}
        </div>`
      : renderButton("Back to this sale", openRequest);
  return { title: "Sell", content, actions };
}

/**
 * Returns the result to show. The route holds that of the scan, and a verdict may have come since.
 * @param {App} app
 * @param {Acceptance} acceptance
 * @returns {Promise<Acceptance["result"]>}
 */
async function getCurrentResult(app, { result, paymentId, scannedAtMillis, countedAtMillis }) {
  const record = await app.store.database.get("payments", paymentId);
  if (!record || result === "declined") return result;
  if (record.verdict && record.state !== "settled") return "refused_by_bank";
  // The bank has since paid a claim, or a restore has withdrawn the verdict.
  if (result === "refused_by_bank") return "repeated_reply";
  if (countedAtMillis === undefined) return result;
  const isCurrentSale =
    result === "paid" && scannedAtMillis - countedAtMillis <= MAX_SCAN_DELAY_MILLIS;
  return isCurrentSale ? result : "repeated_reply";
}

/** @param {App} app */
function renderNextSale(app) {
  return renderButton("Next sale", () => app.openRoute({ screen: "price" }));
}

/**
 * Only new money for the current sale is green. A valid reply to another request, or one shown a
 * second time, must not make the seller hand over goods.
 * @param {App} app
 * @param {Acceptance} acceptance
 * @param {PaymentRequest} [openSale] the current sale, if it is still unpaid
 */
async function renderStatus(
  app,
  { acknowledgement, result, paymentId, scannedAtMillis, countedAtMillis },
  openSale,
) {
  const { account, bank, nowMillis } = await app.store.readContext();
  const record = await app.store.database.get("payments", paymentId);
  const statusText = STATUS_TEXTS[acknowledgement.status];
  if (!record) return renderOutcome("failure", "Not paid", "", statusText);
  const amount = formatAmount(bank.currency, record.payment.amount);
  const dueText = openSale ? ` ${formatAmount(bank.currency, openSale.amount)} is still due.` : "";
  const refundedAmount = sumAmounts(await listRefunds(app.store, paymentId), (refund) =>
    refund.state === "refused" ? 0 : refund.amount,
  );
  const refundText =
    refundedAmount > 0 ? ` You have refunded ${formatAmount(bank.currency, refundedAmount)}.` : "";
  if (isClaimable(record)) {
    const { severity, label, text } = describePayment(record, nowMillis);
    return renderOutcome(severity, label, amount, text);
  }
  switch (result) {
    case "declined":
      return renderOutcome(
        "failure",
        "Not paid",
        "",
        `${statusText} ${mayRefund({ account }) ? "The customer gets this money back." : "If it reaches the bank, the owner must refund it."}`,
      );
    case "refused_by_bank":
      return renderOutcome(
        "failure",
        "Not paid",
        "",
        record.verdict && OUTCOME_TEXTS[record.verdict.outcome],
      );
    case "repeated_reply":
      return renderOutcome(
        "warning",
        "Already counted",
        amount,
        `Paid on ${formatTime(record.soldAtMillis)}. It is not new money.${refundText}${dueText}`,
      );
    case "amount_mismatch":
    case "other_request": {
      const paid = await app.store.database.get("requests", record.payment.requestId);
      const time = formatTime(paid?.request.createdAtMillis ?? record.soldAtMillis);
      const condition =
        openSale && result === "other_request" ? " If this is another purchase," : "";
      return renderOutcome(
        "warning",
        "Different sale",
        amount,
        `This pays your code of ${time}.${refundText}${condition}${dueText}`,
      );
    }
    case "paid": {
      const text = `Paid on ${formatTime(countedAtMillis ?? scannedAtMillis)}.${refundText}`;
      return Math.abs(nowMillis - scannedAtMillis) > RESULT_LIFETIME_MILLIS
        ? renderOutcome("neutral", "Earlier sale", amount, text)
        : renderOutcome("success", "Accepted", amount, text);
    }
  }
}
