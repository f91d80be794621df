/** The home screen's cards for sales and purchases. */

import { html, nothing } from "lit-html";
import { formatTime } from "../ui/text.js";
import { renderButton } from "../ui/widgets.js";
import { formatAmount, sumAmounts, sumPayments } from "../wallet/money.js";
import { getRefundDue, isClaimable, isOverdue } from "../wallet/payment-record.js";
import { listPendingPayments } from "../wallet/payments.js";
import { mayRefund } from "../wallet/refunds.js";
import {
  getPostedAmount,
  getStartOfDay,
  listPostingsSince,
  sumPostedRefunds,
} from "../wallet/takings.js";
import { computeReturnMillis } from "./funds.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { App } from "../ui/app.js" */
/** @import { Context } from "../wallet/store.js" */
/** @import { Posting } from "../wallet/takings.js" */

/** @typedef {{ today: Posting[] } & Record<"pending" | "declined" | "refundDue" | "claimable", PaymentRecord[]>} PaymentGroups */

/**
 * @param {App} app
 * @param {Context} context
 */
export async function renderTotals(app, context) {
  const { database } = app.store;
  const today = await listPostingsSince(
    app.store,
    getStartOfDay(context.nowMillis),
    context.nowMillis,
  );
  const pending = await listPendingPayments(app.store);
  const refundDue = await database.getAllFromIndex("payments", "refundDue");
  // A declined amount stays in the escrow of its allowance until the bank releases that.
  const heldIds = await database.getAllKeys("allowances");
  const declined = (await database.getAllFromIndex("payments", "state", "declined")).filter(
    (record) => heldIds.includes(record.payment.allowanceId),
  );
  const claimable = [
    ...(await database.getAllFromIndex("payments", "state", "rejected")),
    ...(await database.getAllFromIndex("payments", "state", "unresolved")),
  ].filter(isClaimable);
  return ["received", "sent"].map((direction) => {
    const selectRecords = (/** @type {PaymentRecord[]} */ records) =>
      records.filter((record) => record.direction === direction);
    return renderCard(app, context, direction === "received", {
      today: today.filter(({ record }) => record.direction === direction),
      claimable: selectRecords(claimable),
      pending: selectRecords(pending),
      declined: selectRecords(declined),
      refundDue: selectRecords(refundDue),
    });
  });
}

/**
 * @param {App} app
 * @param {Context} context
 * @param {boolean} isSeller
 * @param {PaymentGroups} groups
 */
function renderCard(app, context, isSeller, groups) {
  if (Object.values(groups).every((records) => records.length === 0)) return nothing;
  const { currency } = context.bank;
  const title = isSeller ? "Sales" : "Purchases";
  const hints = isSeller ? listSellerHints(context, groups) : listCustomerHints(context, groups);
  hints.push([
    sumPayments(groups.claimable),
    "was lost in a failure at the bank, which may still pay it as a claim.",
  ]);
  return html`<section class="card" aria-label=${title}>
    <div class="card-heading">
      <h2>${title}</h2>
      ${isSeller ? renderButton("Takings", () => app.openRoute({ screen: "takings" }), "link") : nothing}
    </div>
    <dl class="columns totals">
      <div>
        <dt>Today</dt>
        <dd>${formatAmount(currency, sumAmounts(groups.today, getPostedAmount))}</dd>
      </div>
      <div>
        <dt>Pending</dt>
        <dd class="pending">${formatAmount(currency, sumPayments(groups.pending))}</dd>
      </div>
    </dl>
    ${hints
      .filter(([amount]) => amount > 0)
      .map(([amount, text]) => html`<p class="hint">${formatAmount(currency, amount)} ${text}</p>`)}
  </section>`;
}

/** @type {(context: Context, groups: PaymentGroups) => [amount: number, text: string][]} */
function listSellerHints(context, { today, pending, refundDue }) {
  const timely = pending.filter((record) => !isOverdue(record, context.nowMillis));
  const refundAction = mayRefund(context)
    ? "It goes back by itself."
    : "Only the owner can refund it.";
  return [
    [
      sumPayments(timely),
      `must reach the bank by ${formatTime(Math.min(...listDeadlines(timely)))}.`,
    ],
    [sumPayments(pending) - sumPayments(timely), "is past its deadline and may not settle."],
    [
      sumAmounts(
        refundDue.filter((record) => !record.deviceName),
        getRefundDue,
      ),
      `was declined but reached the bank. ${refundAction}`,
    ],
    [
      sumPostedRefunds(
        today.filter((posting) => getPostedAmount(posting) < 0),
        "queued",
      ),
      "is still to be refunded, and is already deducted.",
    ],
  ];
}

/** @type {(context: Context, groups: PaymentGroups) => [amount: number, text: string][]} */
function listCustomerHints({ bank }, { declined, refundDue }) {
  const returnTime = formatTime(computeReturnMillis(bank, Math.max(...listDeadlines(declined))));
  return [
    [
      sumPayments(declined),
      `was declined. It returns to your bank balance when the seller's phone refunds it, or else by ${returnTime}.`,
    ],
    [
      sumAmounts(refundDue, getRefundDue),
      "was declined. The seller's phone refunds it when it has signal.",
    ],
  ];
}

/** @param {PaymentRecord[]} records */
function listDeadlines(records) {
  return records.flatMap((record) => record.uploadDeadlineMillis ?? []);
}
