/** Loading money. The screen follows the stored load, which synchronization carries out. */

import { html } from "lit-html";
import { renderAmountForm } from "../ui/amount-form.js";
import { describeError, renderButton, renderOutcome } from "../ui/widgets.js";
import { isUsable, sumUnspentAmounts } from "../wallet/allowances.js";
import { discardLoad, queueLoad } from "../wallet/loads.js";
import { formatAmount } from "../wallet/money.js";
import { formatBalance } from "./funds.js";

/** @import { Load } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */

/** @type {Record<Load["state"], { label: string, severity: import("../ui/widgets.js").Severity }>} */
const LOAD_STATES = {
  queued: { label: "Loading", severity: "pending" },
  sent: { label: "Loading", severity: "pending" },
  loaded: { label: "Loaded", severity: "success" },
  interrupted: { label: "Check this load", severity: "warning" },
  refused: { label: "Not loaded", severity: "failure" },
};

/**
 * A finished load may since have been spent, unloaded or lost in a restore.
 * @param {App} app
 * @param {import("../wallet/store.js").Context} context
 * @param {Load} load
 */
export async function describeLoadState(app, { bank, nowMillis }, load) {
  const records = await app.store.database.getAll("allowances");
  const amount = sumUnspentAmounts(records.filter((record) => isUsable(record, bank, nowMillis)));
  if (load.state !== "loaded" || amount >= load.amount) {
    return { ...LOAD_STATES[load.state], text: describeLoad(app, load) };
  }
  const text = `This phone now has ${formatAmount(bank.currency, amount)} to spend.`;
  return { label: "Earlier load", severity: /** @type {const} */ ("neutral"), text };
}

/** @param {App} app */
export async function renderLoad(app) {
  const context = await app.store.readContext();
  const { load } = context.account;
  const title = "Load money";
  if (load) {
    const { label, severity, text } = await describeLoadState(app, context, load);
    const amount = formatAmount(context.bank.currency, load.amount);
    const content = renderOutcome(severity, label, amount, text);
    return { title, content, actions: renderActions(app, load) };
  }
  const form = await renderAmountForm(app, "Load onto this phone", async (amount) => {
    await queueLoad(app.store, amount);
    app.sync.requestSync();
  });
  const content = html`<p class="hint">
      Your bank balance is ${formatBalance(context)}. What you do not spend returns to it.
    </p>
    ${form}`;
  return { title, content };
}

/**
 * @param {App} app
 * @param {Load} load
 */
function describeLoad({ sync }, load) {
  if (load.state === "loaded") return "You can now spend it without signal.";
  if (load.state === "refused") return load.reason;
  if (load.state === "interrupted") {
    return "This phone was restored or set up again during the load. Your bank statement shows whether it took effect.";
  }
  if (sync.getStatus() === "offline") {
    return "Waiting for signal. It finishes by itself, so do not load it again.";
  }
  return sync.lastError
    ? describeError(sync.lastError)
    : "Waiting for the bank. You can leave this screen.";
}

/**
 * @param {App} app
 * @param {Load} load
 */
function renderActions(app, { state }) {
  const homeButton = renderButton("Home", () => app.openHome());
  if (state === "sent") return homeButton;
  const discardAndOpen = (/** @type {import("./routes.js").Route | null} */ route) =>
    app.runAction(() => discardLoad(app.store, state).then(() => route));
  const label = {
    queued: "Cancel load",
    loaded: "Load more",
    interrupted: "Load more",
    refused: "Change amount",
  }[state];
  return html`<div class="columns">
    ${renderButton(label, () => discardAndOpen({ screen: "load" }), "secondary")}
    ${state === "queued" ? homeButton : renderButton("Done", () => discardAndOpen(null))}
  </div>`;
}
