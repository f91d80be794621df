import { renderAccount, renderLoad, renderPayerLimit } from "./account.js";
import { renderCarry, renderHandOver } from "./carry.js";
import { renderEnrolment } from "./enrolment.js";
import { renderHistory, renderPayment } from "./history.js";
import { renderHome } from "./home.js";
import { renderConfirmation, renderReply } from "./pay.js";
import { renderScan } from "./scan.js";
import { renderAcceptance, renderPrice, renderRequest } from "./sell.js";

/** @import { Acknowledgement, PaymentRequest } from "../protocol/messages.js" */

/** @typedef {{ title: string, content: unknown }} Screen */

/**
 * @typedef {{ screen: "price" | "load" | "account" | "payerLimit" | "carry" }
 *   | { screen: "enrolment", code: string }
 *   | { screen: "request" | "confirmation", request: PaymentRequest }
 *   | { screen: "scan", sale?: PaymentRequest, totals?: import("./scan.js").ImportTotals }
 *   | { screen: "acceptance", acknowledgement: Acknowledgement, sale?: PaymentRequest }
 *   | { screen: "reply" | "payment", paymentId: string }
 *   | { screen: "history", limit: number }
 *   | { screen: "handOver", kind: "packets" | "verdicts" }} Route
 */

/**
 * @param {import("../ui/app.js").App} app
 * @param {Route | null} route null for the home screen
 * @returns {Promise<Screen>}
 */
export async function renderRoute(app, route) {
  switch (route?.screen) {
    case "enrolment":
      return renderEnrolment(app, route.code);
    case "price":
      return renderPrice(app);
    case "request":
      return renderRequest(app, route.request);
    case "scan":
      return renderScan(app, route.sale, route.totals);
    case "confirmation":
      return renderConfirmation(app, route.request);
    case "reply":
      return renderReply(app, route.paymentId);
    case "acceptance":
      return renderAcceptance(app, route.acknowledgement, route.sale);
    case "history":
      return renderHistory(app, route.limit);
    case "payment":
      return renderPayment(app, route.paymentId);
    case "carry":
      return renderCarry(app);
    case "handOver":
      return renderHandOver(app, route.kind);
    case "account":
      return renderAccount(app);
    case "load":
      return renderLoad(app);
    case "payerLimit":
      return renderPayerLimit(app);
    default:
      return (await app.store.getSetting("account")) ? renderHome(app) : renderEnrolment(app);
  }
}
