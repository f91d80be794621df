/** The balance, the loaded money, and the settings. */

import { html, nothing } from "lit-html";
import { renderAmountForm } from "../ui/amount-form.js";
import { formatCount, formatTime } from "../ui/text.js";
import { renderButton, renderNotice } from "../ui/widgets.js";
import {
  countFreeSerials,
  getUnspentAmount,
  isUsable,
  sumUnspentAmounts,
} from "../wallet/allowances.js";
import { removeWallet } from "../wallet/enrolment.js";
import { isShortOfKeptAmount, setKeptAmount } from "../wallet/kept-amount.js";
import { isLoadUnfinished } from "../wallet/loads.js";
import { formatAmount, sumPayments } from "../wallet/money.js";
import { unloadAllowances } from "../wallet/online.js";
import { canUnload, listPendingUnloads } from "../wallet/unloading.js";
import { describeUnspentMoney, formatBalance, listUnspentAllowances } from "./funds.js";

/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Context } from "../wallet/store.js" */
/** @import { Route } from "./routes.js" */

const REMOVAL_QUESTION =
  "Remove this wallet and its history from the phone? You will need a new enrolment link, and loaded money stays locked until it returns to your bank balance.";
const STORAGE_WARNING =
  "The browser may erase this wallet when the phone is full. Add it to the home screen.";

/** @param {App} app */
export async function renderAccount(app) {
  const context = await app.store.readContext();
  const { currency } = context.bank;
  const { balance, device, kept, payerLimit, walletId } = context.account;
  const allowances = await listUnspentAllowances(app.store);
  const unloadableAmount = await getUnloadableAmount(app, context);
  const limit = payerLimit ? formatAmount(currency, payerLimit) : "none";
  const confirmRemoval = async () =>
    confirm(REMOVAL_QUESTION) ? removeWallet(app.store).then(() => null) : undefined;
  const content = html`
    ${await renderUnloadNotice(app, context)}
    <section class="card" aria-label="Bank balance">
      <h2>Bank balance</h2>
      <p class="count">${formatBalance(context)}</p>
      <p class="hint">
        ${balance && html`As of ${formatTime(balance.readAtMillis)}<br />`} Wallet ${walletId}
        ${device && html`<br />This phone is <bdi>${device.name}</bdi>. It may sell${device.mayRefund ? " and refund" : ", but not refund"}.`}
      </p>
    </section>
    ${allowances.map((record) => renderAllowance(context, record))}
    ${unloadableAmount > 0 ? renderButton("Unload", () => app.openRoute({ screen: "unload" }), "secondary") : nothing}
    ${device ? nothing : renderButton(`Keep loaded: ${kept ? formatAmount(currency, kept.amount) : "off"}`, () => app.openRoute({ screen: "keptAmount" }), "secondary")}
    ${renderButton(`Limit per customer: ${limit}`, () => app.openRoute({ screen: "payerLimit" }), "secondary")}
    ${app.installation.isStoragePersistent ? nothing : renderNotice("warning", STORAGE_WARNING)}
    ${renderButton("Remove wallet from this phone", () => app.runAction(confirmRemoval), "link")}
  `;
  return { title: "Wallet", content };
}

/**
 * @param {App} app
 * @param {Context} context
 */
export async function renderUnloadNotice(app, { bank }) {
  const amount = sumPayments(await listPendingUnloads(app.store));
  const text = `The bank has yet to confirm that ${formatAmount(bank.currency, amount)} is back in your bank balance, which may include it already.`;
  return amount > 0 ? renderNotice("pending", text) : nothing;
}

/** @param {App} app */
export async function renderUnload(app) {
  const context = await app.store.readContext();
  const unloadableAmount = await getUnloadableAmount(app, context);
  if (unloadableAmount === 0) return renderAccount(app);
  const amount = formatAmount(context.bank.currency, unloadableAmount);
  /** @returns {Promise<Route>} */
  const submitUnload = async () => {
    await unloadAllowances(app.store);
    app.sync.requestSync();
    return { screen: "account" };
  };
  const content = html`<section class="centered">
    <p class="amount">${amount}</p>
    <p>goes back to your bank balance now.</p>
    <p class="hint">This needs signal. Payments that you have made still settle.</p>
    ${context.account.kept ? html`<p class="hint">“Keep loaded” turns off.</p>` : nothing}
  </section>`;
  const actions = renderButton(`Unload ${amount}`, () => app.runAction(submitUnload));
  return { title: "Unload", content, actions };
}

/**
 * @param {App} app
 * @param {Context} context
 */
export async function renderKeptAmountNotice(app, context) {
  const { kept, load } = context.account;
  const records = await app.store.database.getAll("allowances");
  if (!kept || isLoadUnfinished(load) || !isShortOfKeptAmount(context, records)) return nothing;
  const text = `Keeping ${formatAmount(context.bank.currency, kept.amount)} loaded needs signal and enough bank balance.`;
  return renderNotice("pending", text, () => app.openRoute({ screen: "account" }));
}

/** @param {App} app */
export async function renderKeptAmount(app) {
  /** @type {(amount: number | undefined) => Promise<Route>} */
  const saveAmount = async (amount) => {
    await setKeptAmount(app.store, amount);
    app.sync.requestSync();
    return { screen: "account" };
  };
  const content = html`
    <p class="hint">While open with signal, this phone tops itself up once a tenth is spent.</p>
    ${await renderAmountForm(app, "Keep this loaded", saveAmount)}
  `;
  const actions = renderButton(
    "Turn off",
    () => app.runAction(() => saveAmount(undefined)),
    "link",
  );
  return { title: "Keep loaded", content, actions };
}

/** @param {App} app */
export async function renderPayerLimit(app) {
  /** @type {(payerLimit: number | undefined) => Promise<Route>} */
  const saveLimit = async (payerLimit) => {
    await app.store.updateSetting("account", { payerLimit });
    return { screen: "account" };
  };
  const content = html`
    <p class="hint">
      The most that this phone accepts from one customer until the bank has settled it.
    </p>
    ${await renderAmountForm(app, "Set limit", saveLimit)}
  `;
  const actions = renderButton("No limit", () => app.runAction(() => saveLimit(undefined)), "link");
  return { title: "Limit", content, actions };
}

/**
 * @param {App} app
 * @param {Context} context
 */
async function getUnloadableAmount(app, context) {
  const records = await app.store.database.getAll("allowances");
  return sumUnspentAmounts(records.filter((record) => canUnload(context, record)));
}

/**
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
function renderAllowance(context, record) {
  const { bank, nowMillis } = context;
  const usage = `Up to ${formatCount(countFreeSerials(record), "more payment")}.`;
  return html`<section class="card">
    <h2>Loaded ${formatAmount(bank.currency, record.allowance.ceiling)}</h2>
    <p class="count">${formatAmount(bank.currency, getUnspentAmount(record))} left</p>
    <p class="hint">
      ${isUsable(record, bank, nowMillis) ? usage : ""} ${describeUnspentMoney(context, record)}
    </p>
  </section>`;
}
