/** One scanner for every kind of code. */

import { html } from "lit-html";
import { parseMessage } from "../protocol/peer-text.js";
import "../ui/qr-scanner.js";
import { formatCount } from "../ui/text.js";
import { renderButton, renderNotice, renderPasteField } from "../ui/widgets.js";
import { acceptPayment } from "../wallet/payee.js";
import { checkRequest, confirmPayment } from "../wallet/payer.js";
import { importBundle } from "../wallet/relay.js";
import { WalletError } from "../wallet/wallet-error.js";
import { parseEnrolmentLink } from "./enrolment.js";
import { resolveRefundRequest } from "./refund-request.js";

/** @import { PaymentRequest, RelayBundle } from "../protocol/messages.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Route } from "./routes.js" */

/** @typedef {Awaited<ReturnType<typeof importBundle>> & { codeCount: number }} ImportTotals */

/**
 * @param {App} app
 * @param {PaymentRequest} [sale] the request whose reply the seller expects
 * @param {ImportTotals} [totals] of the bundles scanned so far
 */
export function renderScan(app, sale, totals) {
  const submitText = (/** @type {string} */ text) =>
    app.runAction(async () => {
      const route = await processText(app, text, sale, totals);
      if (navigator.userActivation.hasBeenActive) navigator.vibrate?.(60);
      return route;
    });
  const content = html`
    <qr-scanner .onText=${submitText}></qr-scanner>
    <section class="centered" role="status">
      ${totals ? renderTotals(totals) : html`<p>Fill the frame with the other phone's code.</p>`}
    </section>
  `;
  const actions = html`
    ${renderPasteField("Or paste the code here", submitText)}
    ${totals && renderButton("Done", () => app.openHome())}
  `;
  return { title: sale ? "Scan payment" : "Scan", content, actions };
}

/**
 * Returns the route to show next.
 * @param {App} app
 * @param {string} text
 * @param {PaymentRequest} [sale]
 * @param {ImportTotals} [totals]
 * @returns {Promise<Route>}
 */
async function processText(app, text, sale, totals) {
  const code = parseEnrolmentLink(text);
  if (code) return { screen: "enrolment", code };
  // During a sale the code is a customer's, who must not be able to open a refund.
  const refundRoute = !sale && (await resolveRefundRequest(app, text));
  if (refundRoute) return refundRoute;
  const { request, reply, acknowledgement, bundle } = parseMessage(text);
  if (request) {
    // Otherwise a seller in a hurry could pay the customer.
    if (sale) throw new WalletError("This code asks you for money. You have not been paid.");
    return processRequest(app, request);
  }
  if (reply) {
    const acceptance = await acceptPayment(app.store, reply, sale?.requestId);
    app.sync.requestSync();
    return { screen: "result", acceptance };
  }
  if (acknowledgement) {
    const { paymentId } = await confirmPayment(app.store, acknowledgement);
    return { screen: "payment", paymentId };
  }
  return { screen: "scan", sale, totals: await processBundle(app, bundle, totals) };
}

/**
 * @param {App} app
 * @param {PaymentRequest} request
 * @returns {Promise<Route>}
 */
async function processRequest(app, request) {
  const stored = await checkRequest(app.store, request);
  if (!stored) return { screen: "confirmation", request };
  return { screen: stored.acknowledgedStatus ? "payment" : "reply", paymentId: stored.paymentId };
}

/**
 * @param {App} app
 * @param {RelayBundle} bundle
 * @param {ImportTotals} [previousTotals]
 */
async function processBundle(app, bundle, previousTotals) {
  const totals = { ...(await importBundle(app.store, bundle)), codeCount: 1 };
  if (totals.packetCount > 0) app.sync.requestSync();
  for (const name of /** @type {(keyof ImportTotals)[]} */ (Object.keys(totals))) {
    totals[name] += previousTotals?.[name] ?? 0;
  }
  return totals;
}

/** @param {ImportTotals} totals */
function renderTotals(totals) {
  const { settledCount, rejectedCount, invalidVerdictCount, refusedPacketCount } = totals;
  /** @type {[number, import("../ui/widgets.js").Severity, string][]} */
  const notices = [
    [settledCount, "success", `${settledCount} of your payments settled.`],
    [rejectedCount, "failure", `The bank rejected ${rejectedCount} of your payments.`],
    [
      invalidVerdictCount,
      "warning",
      `Ignored ${formatCount(invalidVerdictCount, "invalid receipt")}.`,
    ],
    [refusedPacketCount, "warning", `No space for ${formatCount(refusedPacketCount, "payment")}.`],
  ];
  return html`
    <h2>${formatCount(totals.codeCount, "code")} read</h2>
    <p>
      ${formatCount(totals.packetCount, "new payment")},
      ${formatCount(totals.verdictCount, "new receipt")}
    </p>
    ${notices.filter(([count]) => count > 0).map(([, severity, text]) => renderNotice(severity, text))}
  `;
}
