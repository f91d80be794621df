import { html, nothing } from "lit-html";
import { sanitizeName } from "../protocol/display-name.js";
import { renderButton, renderNotice } from "../ui/widgets.js";
import { isUsable, sumUnspentAmounts } from "../wallet/allowances.js";
import { isLoadUnfinished } from "../wallet/loads.js";
import { formatAmount } from "../wallet/money.js";
import { findUnseenRejection, listRecentPayments, markRejectionSeen } from "../wallet/payments.js";
import { findOpenRequest } from "../wallet/requests.js";
import { renderKeptAmountNotice, renderUnloadNotice } from "./account.js";
import {
  describeEmptyWallet,
  describeUnspentMoney,
  isReadyToSpend,
  listUnspentAllowances,
} from "./funds.js";
import { renderPaymentList } from "./history.js";
import { describeLoadState } from "./load.js";
import { renderRefundRequestNotices } from "./refund-request.js";
import { renderTotals } from "./totals.js";

/** @import { App } from "../ui/app.js" */
/** @import { Context } from "../wallet/store.js" */

const RECENT_PAYMENT_COUNT = 3;

/** @param {App} app */
export async function renderHome(app) {
  const context = await app.store.readContext();
  const { certificate, device } = context.account;
  const recent = await listRecentPayments(app.store, RECENT_PAYMENT_COUNT);
  const request = (await findOpenRequest(app.store))?.request;
  const content = html`
    ${renderStatusNotice(app, context)} ${await renderLoadNotice(app, context)}
    ${await renderKeptAmountNotice(app, context)} ${await renderUnloadNotice(app, context)}
    ${await renderRefundNotice(app, context)} ${await renderRefundRequestNotices(app, context)}
    ${await renderRejectionNotice(app, context)}
    ${device ? html`<p class="hint">Selling as <bdi>${device.name}</bdi>.</p>` : await renderFunds(app, context, recent[0]?.direction === "received")}
    ${await renderTotals(app, context)} ${renderPaymentList(app, context, recent)}
  `;
  const actions = html`
    ${request ? renderButton(`Continue the ${formatAmount(context.bank.currency, request.amount)} sale`, () => app.openRoute({ screen: "request", request }), "secondary") : nothing}
    <div class="columns main-actions">
      ${renderButton("Sell", () => app.openRoute({ screen: "price", abandonedId: request?.requestId }))}
      ${renderButton("Scan", () => app.openRoute({ screen: "scan" }))}
    </div>
    <nav>
      ${device ? nothing : renderButton("Load", () => app.openRoute({ screen: "load" }), "link")}
      ${renderButton("Carry", () => app.openRoute({ screen: "carry" }), "link")}
      ${renderButton("History", () => app.openRoute({ screen: "history", limit: 50 }), "link")}
      ${renderButton("Wallet", () => app.openRoute({ screen: "account" }), "link")}
    </nav>
  `;
  return {
    title: sanitizeName(certificate.displayName) || "My wallet",
    content,
    actions,
    isHome: true,
  };
}

/**
 * @param {App} app
 * @param {Context} context
 */
function renderStatusNotice(app, { account }) {
  const { installation } = app;
  if (account.isLockedOut) {
    const text = "The bank no longer accepts this phone. Set it up again with a new link.";
    return renderNotice("failure", text, () => app.openRoute({ screen: "enrolment" }));
  }
  if (!installation.isAvailableOffline) {
    return renderNotice("warning", "Not ready for offline use yet. Stay connected.");
  }
  const installApp = () => app.runAction(() => installation.installApp());
  return installation.installPrompt
    ? renderButton("Install on this phone", installApp, "link")
    : nothing;
}

/**
 * @param {App} app
 * @param {Context} context
 */
async function renderLoadNotice(app, context) {
  const { load } = context.account;
  if (!load || context.account.automaticLoad) return nothing;
  const { label, severity } = await describeLoadState(app, context, load);
  const text = `${label}: ${formatAmount(context.bank.currency, load.amount)}`;
  return renderNotice(severity, text, () => app.openRoute({ screen: "load" }));
}

/**
 * @param {App} app
 * @param {Context} context
 */
async function renderRefundNotice(app, { bank }) {
  const refund = await app.store.database.getFromIndex("refunds", "state", "refused");
  if (!refund) return nothing;
  const text = `A refund of ${formatAmount(bank.currency, refund.amount)} was not paid.`;
  return renderNotice("failure", text, () =>
    app.openRoute({ screen: "payment", paymentId: refund.paymentId }),
  );
}

/**
 * @param {App} app
 * @param {Context} context
 */
async function renderRejectionNotice(app, { bank }) {
  const record = await findUnseenRejection(app.store);
  if (!record) return nothing;
  const { paymentId, payment } = record;
  const text = `The bank rejected a sale of ${formatAmount(bank.currency, payment.amount)}.`;
  return renderNotice("failure", text, () =>
    app.runAction(async () => {
      await markRejectionSeen(app.store, paymentId);
      return { screen: "payment", paymentId };
    }),
  );
}

/**
 * @param {App} app
 * @param {Context} context
 * @param {boolean} isSeller hides the card if no money is loaded
 */
async function renderFunds(app, context, isSeller) {
  const { account, bank, nowMillis } = context;
  const records = await listUnspentAllowances(app.store);
  if (records.length === 0 && isSeller) return nothing;
  const usable = records.filter((record) => isReadyToSpend(context, record));
  const isOnHold =
    usable.length === 0 &&
    records.some((record) => account.isLockedOut || isUsable(record, bank, nowMillis));
  const title = isOnHold ? "Cannot be spent" : "Ready to spend";
  const canLoad =
    Boolean(account.balance?.amount) && !account.isLockedOut && !isLoadUnfinished(account.load);
  const hints =
    records.length > 0
      ? records.map((record) => describeUnspentMoney(context, record))
      : [describeEmptyWallet(context)];
  return html`<section class="card" aria-label=${title}>
    <h2>${title}</h2>
    <p class="amount">
      ${formatAmount(bank.currency, sumUnspentAmounts(isOnHold ? records : usable))}
    </p>
    ${hints.map((hint) => html`<p class="hint">${hint}</p>`)}
    ${usable.length > 0 || !canLoad ? nothing : renderButton("Load money", () => app.openRoute({ screen: "load" }), "secondary")}
  </section>`;
}
