import { html } from "lit-html";
import { renderButton, renderPasteField } from "../ui/widgets.js";
import { enrolWallet } from "../wallet/online.js";

/** @import { App } from "../ui/app.js" */

/**
 * Returns the code of an enrolment link, or undefined for any other text.
 * @param {string} text
 */
export function parseEnrolmentLink(text) {
  return /#code=([\w-]+)/.exec(text.replace(/\s/g, ""))?.[1];
}

/**
 * A code is used only after a tap, so that a link preview does not consume it.
 * @param {App} app
 * @param {string} [code]
 */
export function renderEnrolment(app, code) {
  const submitCode = (/** @type {string} */ text) =>
    app.runAction(async () => {
      await enrolWallet(app.store, parseEnrolmentLink(text) ?? text.replace(/\s/g, ""));
      void app.installation.requestPersistence();
      app.sync.requestSync();
      app.openHome();
    });
  const actions = code
    ? html`<p class="hint">
          The link works once. On an iPhone, add this page to the home screen first, and paste the
          link there.
        </p>
        ${renderButton("Set up my wallet", () => submitCode(code))}`
    : html`${renderPasteField("Paste your enrolment link", submitCode)}
      ${renderButton("Scan enrolment code", () => app.openRoute({ screen: "scan" }))}
      ${renderButton("Carry for others", () => app.openRoute({ screen: "carry" }), "secondary")}`;
  const content = html`
    <section class="centered">
      <img src="icon.svg" alt="" />
      <h2>Pay and get paid without signal</h2>
      <p>Two phones scan each other. The bank settles as soon as any phone has signal.</p>
    </section>
    <footer>${actions}</footer>
  `;
  return { title: "offpay", content };
}
