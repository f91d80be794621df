/** The seller's screens: the price, the request, and the result of scanning a reply. */

import { html } from "lit-html";
import { ACKNOWLEDGEMENT, PAYMENT_REQUEST } from "../protocol/messages.js";
import { formatMessage } from "../protocol/peer-text.js";
import { renderAmountForm } from "../ui/amount-form.js";
import { renderQrCode } from "../ui/qr-code.js";
import { formatTime } from "../ui/text.js";
import { renderButton, renderNotice, renderOutcome } from "../ui/widgets.js";
import { formatAmount, sumAmounts } from "../wallet/money.js";
import { isClaimable, isUnscanned } from "../wallet/payment-record.js";
import { listRefunds, mayRefund } from "../wallet/refunds.js";
import { findOpenRequest, findRequestPayment } from "../wallet/requests.js";
import {
  cancelSale,
  closeSale,
  findUnscannedSale,
  getCurrentResult,
  listUnscannedPayments,
  startSale,
} from "../wallet/sales.js";
import { renderPayment } from "./payment.js";
import { describePayment, OUTCOME_TEXTS, STATUS_TEXTS } from "./wording.js";

/** @import { PaymentRequest } from "../protocol/messages.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Acceptance } from "../wallet/payee.js" */
/** @import { Route } from "./routes.js" */

/** After this time a result is no longer green, so nobody takes it for the next customer's. */
const RESULT_LIFETIME_MILLIS = 2 * 60_000;

/**
 * @param {App} app
 * @param {string} [abandonedId] the request that was open when the seller tapped Sell
 */
export async function renderPrice(app, abandonedId) {
  const { currency } = await app.store.requireSetting("bank");
  const form = await renderAmountForm(app, "Show code", async (amount) => {
    const request = await startSale(app.store, amount, abandonedId);
    if (abandonedId) app.sync.requestSync();
    return { screen: "request", request };
  });
  const sale = (await findUnscannedSale(app.store, abandonedId))?.request;
  const amount = formatAmount(currency, sale?.amount ?? 0);
  const [arrived] = sale ? await listUnscannedPayments(app.store, sale.requestId) : [];
  let hint;
  if (sale && abandonedId) {
    hint = html`<p class="hint">
      A new code ends the ${amount} sale. A payment of it that you have not scanned goes back.
    </p>`;
  } else if (sale && arrived) {
    hint = renderNotice(
      "warning",
      `You keep ${amount} that you have not scanned. Tap to scan it or give it back.`,
      () => app.openRoute({ screen: "request", request: sale }),
    );
  }
  return { title: "Sell", content: html`${hint} ${form}` };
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
  const cancelAndOpen = (/** @type {Route | null} */ route) =>
    app.runAction(async () => {
      await cancelSale(app.store, request.requestId);
      app.sync.requestSync();
      return route;
    });
  const links = [
    renderButton("Change price", () => cancelAndOpen({ screen: "price" }), "link"),
    renderButton("Cancel sale", () => cancelAndOpen(null), "link"),
  ];
  if (record) {
    const text =
      "Someone has paid this code. Scan the customer's phone to be sure that it was them.";
    const keepPayment = () =>
      app.runAction(async () => {
        await closeSale(app.store, request.requestId);
        return { screen: "price" };
      });
    const content = html`${renderOutcome("pending", "Money arrived", amount, text)}
      <section class="centered compact">
        <p class="hint">To give it back:</p>
        <div class="columns">${links}</div>
      </section>`;
    const actions = html`${scanButton} ${renderButton("Next sale", keepPayment, "secondary")}`;
    return { title: "Sell", content, actions };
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
  const content = html`<section class="centered">
    <p class="amount">${amount}</p>
    <p>Let the customer scan this.</p>
    ${renderQrCode([formatMessage(PAYMENT_REQUEST, request)], { links })}
  </section>`;
  return { title: "Sell", content, actions: scanButton };
}

/**
 * @param {App} app
 * @param {Acceptance} acceptance
 */
export async function renderResult(app, acceptance) {
  const openSale = (await findUnscannedSale(app.store, acceptance.saleId))?.request;
  const hint =
    acceptance.result === "declined"
      ? "Let the customer scan this."
      : "Confirmation, if the customer wants it";
  const { paymentId } = acceptance;
  const result = await getCurrentResult(app.store, acceptance);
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
      await cancelSale(app.store, openSale.requestId);
      app.sync.requestSync();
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

/** @param {App} app */
function renderNextSale(app) {
  return renderButton("Next sale", () => app.openRoute({ screen: "price" }));
}

/**
 * Only new money for the current sale is green. A valid reply to another request, or one shown a
 * second time, must not make the seller hand over goods.
 * @param {App} app
 * @param {Acceptance} acceptance
 * @param {PaymentRequest} [openSale] the current sale, if she has scanned no payment of it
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
  const isDue = openSale && (await findOpenRequest(app.store, openSale.requestId));
  const dueText = openSale
    ? ` ${formatAmount(bank.currency, openSale.amount)} ${isDue ? "is still due" : "has arrived for the current code"}.`
    : "";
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
