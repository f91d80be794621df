import { html, nothing } from "lit-html";
import { renderButton, renderOutcome, renderPasteField } from "../ui/widgets.js";
import { enrolWallet, parseCodeWalletId } from "../wallet/enrolment.js";
import { renderHome } from "./home.js";

/** @import { App } from "../ui/app.js" */
/** @import { Route } from "./routes.js" */

/**
 * Returns the code of an enrolment link, or undefined for any other text.
 * @param {string} text
 */
export function parseEnrolmentLink(text) {
  return /#code=([\w-]*)/.exec(text.replace(/\s/g, ""))?.[1];
}

/**
 * A code is used only after a tap, so that a link preview does not consume it.
 * @param {App} app
 * @param {string} [code]
 */
export async function renderEnrolment(app, code) {
  const account = await app.store.getSetting("account");
  const walletId = parseCodeWalletId(code ?? "");
  if (account && walletId === account.walletId && !account.isLockedOut) return renderHome(app);
  const openButton = renderButton("Open my wallet", () => app.openHome());
  if (account && walletId && walletId !== account.walletId) {
    const text =
      "This link is not for the wallet in this browser. Open it on the phone that it is meant for.";
    return {
      title: "offpay",
      content: renderOutcome("warning", "Another wallet", "", text),
      actions: openButton,
    };
  }
  if (code !== undefined && !walletId) {
    const text =
      "A part of the enrolment link is missing. Copy all of it from your bank's message, or ask for a new one.";
    const actions = account && !account.isLockedOut ? openButton : renderCodeInput(app);
    return { title: "offpay", content: renderOutcome("warning", "Broken link", "", text), actions };
  }
  const content = html`<section class="centered">
    <img src="icon.svg" alt="" />
    <h2>Pay and get paid without signal</h2>
    <p>Two phones scan each other. The bank settles as soon as any phone has signal.</p>
    ${account ? html`<p class="hint">Your payments stay on this phone.</p>` : nothing}
  </section>`;
  const actions = code
    ? html`<p class="hint">
          The link works once. On an iPhone, add this page to the home screen first, and paste the
          link there.
        </p>
        ${renderButton("Set up my wallet", () => app.runAction(() => submitCode(app, code)))}`
    : renderCodeInput(app);
  return { title: "offpay", content, actions };
}

/** @param {App} app */
function renderCodeInput(app) {
  const submitText = (/** @type {string} */ text) =>
    app.runAction(() => submitCode(app, parseEnrolmentLink(text) ?? text.replace(/\s/g, "")));
  return html`${renderPasteField("Paste your enrolment link", submitText)}
  ${renderButton("Scan enrolment code", () => app.openRoute({ screen: "scan" }))}
  ${renderButton("Carry for others", () => app.openRoute({ screen: "carry" }), "secondary")}`;
}

/**
 * @param {App} app
 * @param {string} code
 * @returns {Promise<Route | null>}
 */
async function submitCode(app, code) {
  if (!parseCodeWalletId(code)) return { screen: "enrolment", code };
  await enrolWallet(app.store, code);
  void app.installation.requestPersistence();
  app.sync.requestSync();
  return null;
}
