/** A device that may not refund passes a due refund to the owner's phone, which asks her first. */

import { html, nothing } from "lit-html";
import { renderQrCode } from "../ui/qr-code.js";
import { renderButton, renderNotice } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { getRefundDue } from "../wallet/payment-record.js";
import { getRefundableAmount, mayRefund } from "../wallet/refunds.js";
import { WalletError } from "../wallet/wallet-error.js";
import { renderPayment } from "./payment.js";

/** @import { App } from "../ui/app.js" */

/** Like every other code, it uses only the QR alphanumeric mode, which has no lower case. */
const PREFIX = "OFFPAY-REFUND:";

/**
 * @param {App} app
 * @param {import("../wallet/store.js").Context} context
 */
export async function renderRefundRequestNotices(app, context) {
  const due = await app.store.database.getAllFromIndex("payments", "refundDue");
  if (mayRefund(context)) {
    return Promise.all(due.map((record) => renderDeviceDecline(app, context, record)));
  }
  return due.map((record) =>
    renderNotice(
      "failure",
      `The owner must refund ${formatAmount(context.bank.currency, getRefundDue(record))}. Tap for the code.`,
      () => app.openRoute({ screen: "refundRequest", paymentId: record.paymentId }),
    ),
  );
}

/**
 * @param {App} app
 * @param {import("../wallet/store.js").Context} context
 * @param {import("../../../types/schema.js").PaymentRecord} record
 */
async function renderDeviceDecline(app, { bank }, record) {
  const { deviceName, paymentId } = record;
  const amount = deviceName ? await getRefundableAmount(app.store, record) : 0;
  if (amount === 0) return nothing;
  return renderNotice(
    "failure",
    `${deviceName} cancelled a sale that was paid. Tap to refund ${formatAmount(bank.currency, amount)}.`,
    () => app.openRoute({ screen: "refund", paymentId }),
  );
}

/**
 * @param {App} app
 * @param {string} paymentId
 */
export async function renderRefundRequest(app, paymentId) {
  const { currency } = await app.store.requireSetting("bank");
  const record = await app.store.database.get("payments", paymentId);
  if (!record || getRefundDue(record) === 0) return renderPayment(app, paymentId);
  const content = html`<section class="centered">
    <p class="amount">${formatAmount(currency, getRefundDue(record))}</p>
    <p>Let the owner scan this, or send it as text.</p>
    ${renderQrCode([PREFIX + paymentId.toUpperCase()])}
  </section>`;
  return { title: "Refund due", content, actions: renderButton("Done", () => app.openHome()) };
}

/**
 * Returns the route of the refund that `text` asks for, or nothing if it is another kind of code.
 * @param {App} app
 * @param {string} text
 * @returns {Promise<import("./routes.js").Route | undefined>}
 */
export async function resolveRefundRequest(app, text) {
  if (!text.toUpperCase().startsWith(PREFIX)) return undefined;
  const paymentId = text.slice(PREFIX.length).replace(/\s/g, "").toLowerCase();
  if (await app.store.database.get("payments", paymentId)) return { screen: "refund", paymentId };
  app.sync.requestSync();
  throw new WalletError("This phone does not know that sale. Connect, then scan it again.");
}
