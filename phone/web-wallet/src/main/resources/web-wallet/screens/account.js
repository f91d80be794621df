/** The balance, the loaded money, and the settings. */

import { html, nothing } from "lit-html";
import { renderAmountForm } from "../ui/amount-form.js";
import { formatCount, formatTime, renderButton } from "../ui/widgets.js";
import { getUnspentAmount, isUsable } from "../wallet/allowances.js";
import { formatAmount } from "../wallet/money.js";
import { loadAllowance, removeWallet } from "../wallet/online.js";

/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Context } from "../wallet/store.js" */

const REMOVAL_QUESTION =
  "Remove this wallet from the phone? You will need a new enrolment link, and loaded money stays locked until it returns to your bank balance.";

/** @param {Context} context */
export function formatBalance({ account: { balance }, bank }) {
  if (!balance) return "not known yet";
  return (balance.isLowerBound ? "at least " : "") + formatAmount(bank.currency, balance.amount);
}

/** @param {App} app */
export async function renderAccount(app) {
  const context = await app.store.readContext();
  const { balance, payerLimit, walletId } = context.account;
  const allowances = await app.store.database.getAll("allowances");
  const limit = payerLimit ? formatAmount(context.bank.currency, payerLimit) : "none";
  const confirmRemoval = async () => {
    if (!confirm(REMOVAL_QUESTION)) return;
    await removeWallet(app.store);
    app.openHome();
  };
  const content = html`
    ${
      app.installation.isStoragePersistent
        ? nothing
        : html`<p class="notice warning">
            The browser may erase this wallet when the phone is full. Add it to the home screen.
          </p>`
    }
    <section class="card" aria-label="Bank balance">
      <h2>Bank balance</h2>
      <p class="count">${formatBalance(context)}</p>
      <p class="hint">
        ${balance && html`As of ${formatTime(balance.readAtMillis)}<br />`} Wallet ${walletId}
      </p>
    </section>
    ${allowances.filter((record) => getUnspentAmount(record) > 0).map((record) => renderAllowance(context, record))}
    ${renderButton(`Limit per customer: ${limit}`, () => app.openRoute({ screen: "payerLimit" }), "secondary")}
    ${renderButton("Remove wallet from this phone", () => app.runAction(confirmRemoval), "link")}
  `;
  return { title: "Wallet", content };
}

/**
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
function renderAllowance({ bank, nowMillis }, record) {
  const { ceiling, serialCount, expiresAtMillis, uploadDeadlineMillis } = record.allowance;
  const usage = isUsable(record, bank, nowMillis)
    ? `Up to ${formatCount(serialCount - record.usedSerialCount, "more payment")} until ${formatTime(expiresAtMillis)}.`
    : "This phone cannot spend it.";
  return html`<section class="card">
    <h2>Loaded ${formatAmount(bank.currency, ceiling)}</h2>
    <p class="count">${formatAmount(bank.currency, getUnspentAmount(record))} left</p>
    <p class="hint">${usage} Unspent money returns on ${formatTime(uploadDeadlineMillis)}.</p>
  </section>`;
}

/** @param {App} app */
export async function renderLoad(app) {
  const form = await renderAmountForm(app, "Load onto this phone", async (amount) => {
    await loadAllowance(app.store, amount).finally(() => app.sync.requestSync());
    app.openHome();
  });
  const balance = formatBalance(await app.store.readContext());
  const content = html`<p class="hint">
      Your bank balance is ${balance}. Loaded money cannot be unloaded; what you do not spend
      returns after it expires.
    </p>
    ${form}`;
  return { title: "Load money", content };
}

/** @param {App} app */
export async function renderPayerLimit(app) {
  const saveLimit = async (/** @type {number | undefined} */ payerLimit) => {
    await app.store.updateSetting("account", { payerLimit });
    app.openRoute({ screen: "account" });
  };
  const content = html`
    <p class="hint">The most that you accept from one customer until the bank has settled it.</p>
    ${await renderAmountForm(app, "Set limit", saveLimit)}
    ${renderButton("No limit", () => app.runAction(() => saveLimit(undefined)), "link")}
  `;
  return { title: "Limit", content };
}
