import { renderAccount, renderKeptAmount, renderPayerLimit, renderUnload } from "./account.js";
import { renderCarry, renderHandOver } from "./carry.js";
import { renderEnrolment } from "./enrolment.js";
import { renderHistory } from "./history.js";
import { renderHome } from "./home.js";
import { renderLoad } from "./load.js";
import { renderConfirmation, renderReply } from "./pay.js";
import { renderPayment, renderRefund } from "./payment.js";
import { renderRefundRequest } from "./refund-request.js";
import { renderScan } from "./scan.js";
import { renderPrice, renderRequest, renderResult } from "./sell.js";
import { renderTakings } from "./takings.js";

/** @import { PaymentRequest } from "../protocol/messages.js" */

/**
 * `content` scrolls, and `actions` stay at the bottom edge.
 * @typedef {{ title: string, content: unknown, actions?: unknown, isHome?: boolean }} Screen
 */

/**
 * @typedef {{ screen: "load" | "unload" | "account" | "payerLimit" | "keptAmount" | "carry" }
 *   | { screen: "price", abandonedId?: string }
 *   | { screen: "enrolment", code?: string }
 *   | { screen: "request" | "confirmation", request: PaymentRequest }
 *   | { screen: "scan", sale?: PaymentRequest, totals?: import("./scan.js").ImportTotals }
 *   | { screen: "result", acceptance: import("../wallet/payee.js").Acceptance }
 *   | { screen: "refund", paymentId: string, isPartial?: boolean }
 *   | { screen: "takings", dayCount?: number }
 *   | { screen: "reply" | "payment" | "refundRequest", paymentId: string }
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
      return renderPrice(app, route.abandonedId);
    case "request":
      return renderRequest(app, route.request);
    case "scan":
      return renderScan(app, route.sale, route.totals);
    case "confirmation":
      return renderConfirmation(app, route.request);
    case "reply":
      return renderReply(app, route.paymentId);
    case "result":
      return renderResult(app, route.acceptance);
    case "refund":
      return renderRefund(app, route.paymentId, route.isPartial);
    case "refundRequest":
      return renderRefundRequest(app, route.paymentId);
    case "takings":
      return renderTakings(app, route.dayCount);
    case "unload":
      return renderUnload(app);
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
    case "keptAmount":
      return renderKeptAmount(app);
    case "payerLimit":
      return renderPayerLimit(app);
    default:
      return (await app.store.getSetting("account")) ? renderHome(app) : renderEnrolment(app);
  }
}
