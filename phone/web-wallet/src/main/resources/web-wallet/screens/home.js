import { html, nothing } from "lit-html";
import { formatTime, renderButton } from "../ui/widgets.js";
import { getUnspentAmount, isUsable, sumUnspentAmounts } from "../wallet/allowances.js";
import { formatAmount, sumPayments } from "../wallet/money.js";
import { findOpenRequest } from "../wallet/payee.js";
import {
  listPendingPayments,
  listRecentPayments,
  listSettledPayments,
} from "../wallet/payments.js";
import { formatBalance } from "./account.js";
import { renderPaymentList } from "./history.js";

/** @import { AllowanceRecord, PaymentRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Context } from "../wallet/store.js" */

const RECENT_PAYMENT_COUNT = 3;
const OPEN_SALE_MILLIS = 10 * 60_000;

/** @param {App} app */
export async function renderHome(app) {
  const context = await app.store.readContext();
  const { currency } = context.bank;
  const recent = await listRecentPayments(app.store, RECENT_PAYMENT_COUNT);
  const pending = await listPendingPayments(app.store);
  const settled = await listSettledPayments(
    app.store,
    new Date(context.nowMillis).setHours(0, 0, 0, 0),
  );
  const request = await findOpenRequest(app.store, Date.now() - OPEN_SALE_MILLIS);
  const content = html`
    ${renderNotice(app, context)}
    ${await renderFunds(app, context, recent[0]?.direction === "received")}
    ${renderTotals(context, "received", pending, settled)}
    ${renderTotals(context, "sent", pending, settled)} ${renderPaymentList(app, currency, recent)}
    <footer>
      ${request ? renderButton(`Continue the ${formatAmount(currency, request.amount)} sale`, () => app.openRoute({ screen: "request", request }), "secondary") : nothing}
      <div class="columns main-actions">
        ${renderButton("Sell", () => app.openRoute({ screen: "price" }))}
        ${renderButton("Scan", () => app.openRoute({ screen: "scan" }))}
      </div>
      <nav>
        ${renderButton("Load", () => app.openRoute({ screen: "load" }), "link")}
        ${renderButton("Carry", () => app.openRoute({ screen: "carry" }), "link")}
        ${renderButton("History", () => app.openRoute({ screen: "history", limit: 50 }), "link")}
        ${renderButton("Wallet", () => app.openRoute({ screen: "account" }), "link")}
      </nav>
    </footer>
  `;
  return { title: context.account.certificate.displayName || "My wallet", content };
}

/**
 * @param {App} app
 * @param {Context} context
 */
function renderNotice(app, { account }) {
  const { installation } = app;
  if (!installation.isAvailableOffline) {
    return html`<p class="notice warning">Not ready for offline use yet. Stay connected.</p>`;
  }
  if (account.pendingLoad) {
    return html`<p class="notice warning">Your last load finishes when you have signal.</p>`;
  }
  return installation.installPrompt
    ? renderButton(
        "Install on this phone",
        () => app.runAction(() => installation.installApp()),
        "link",
      )
    : nothing;
}

/**
 * @param {App} app
 * @param {Context} context
 * @param {boolean} isSeller hides the card if no money is loaded
 */
async function renderFunds(app, context, isSeller) {
  const { bank, nowMillis } = context;
  const records = await app.store.database.getAll("allowances");
  const usable = records.filter((record) => isUsable(record, bank, nowMillis));
  const [nextReturn] = records
    .filter((record) => getUnspentAmount(record) > 0)
    .sort((a, b) => a.allowance.uploadDeadlineMillis - b.allowance.uploadDeadlineMillis);
  if (!nextReturn && isSeller) return nothing;
  const hasBalance = Boolean(context.account.balance?.amount);
  const nextStep = hasBalance ? "Load some of it to pay without signal." : "Tap Sell to get paid.";
  const hint = nextReturn
    ? describeReturn(bank.currency, nextReturn, usable.includes(nextReturn))
    : `Your bank balance is ${formatBalance(context)}. ${nextStep}`;
  return html`<section class="card" aria-label="Ready to spend">
    <h2>Ready to spend</h2>
    <p class="amount">${formatAmount(bank.currency, sumUnspentAmounts(usable))}</p>
    <p class="hint">${hint}</p>
    ${nextReturn || !hasBalance ? nothing : renderButton("Load money", () => app.openRoute({ screen: "load" }), "secondary")}
  </section>`;
}

/**
 * @param {import("../wallet/money.js").Currency} currency
 * @param {AllowanceRecord} record
 * @param {boolean} canSpend
 */
function describeReturn(currency, record, canSpend) {
  const { expiresAtMillis, uploadDeadlineMillis } = record.allowance;
  const condition = canSpend ? `Unless spent by ${formatTime(expiresAtMillis)}, ` : "";
  const amount = formatAmount(currency, getUnspentAmount(record));
  return `${condition}${amount} returns to your bank balance on ${formatTime(uploadDeadlineMillis)}.`;
}

/**
 * @param {Context} context
 * @param {PaymentRecord["direction"]} direction
 * @param {PaymentRecord[]} allPending
 * @param {PaymentRecord[]} allSettled
 */
function renderTotals({ bank }, direction, allPending, allSettled) {
  const pending = allPending.filter((record) => record.direction === direction);
  const settled = allSettled.filter((record) => record.direction === direction);
  if (pending.length + settled.length === 0) return nothing;
  const title = direction === "received" ? "Sales" : "Purchases";
  const deadlineMillis = Math.min(...pending.map((record) => record.uploadDeadlineMillis));
  return html`<section class="card" aria-label=${title}>
    <h2>${title}</h2>
    <dl class="columns totals">
      <div>
        <dt>Pending</dt>
        <dd class="pending">${formatAmount(bank.currency, sumPayments(pending))}</dd>
      </div>
      <div>
        <dt>Settled today</dt>
        <dd class="success">${formatAmount(bank.currency, sumPayments(settled))}</dd>
      </div>
    </dl>
    ${
      direction === "received" && pending.length > 0
        ? html`<p class="hint">
            Pending sales must reach the bank by ${formatTime(deadlineMillis)}.
          </p>`
        : nothing
    }
  </section>`;
}
