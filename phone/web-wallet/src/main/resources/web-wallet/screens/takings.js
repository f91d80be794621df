import { html, nothing } from "lit-html";
import { DAY_MILLIS } from "../protocol/sealing.js";
import { formatCount, formatDay } from "../ui/text.js";
import { renderButton } from "../ui/widgets.js";
import { formatAmount } from "../wallet/money.js";
import { computeTakings, getStartOfDay, listPostingsSince } from "../wallet/takings.js";
import { downloadCsv } from "./csv-export.js";

/** @import { App } from "../ui/app.js" */

/**
 * @param {App} app
 * @param {number} dayCount
 */
export async function renderTakings(app, dayCount = 31) {
  const { bank, nowMillis } = await app.store.readContext();
  const startMillis = getStartOfDay(nowMillis - dayCount * DAY_MILLIS);
  const days = computeTakings(await listPostingsSince(app.store, startMillis, nowMillis));
  const earlier = await app.store.database.getFromIndex(
    "payments",
    "soldAt",
    IDBKeyRange.upperBound(startMillis, true),
  );
  const content = html`
    ${days.length === 0 ? html`<p class="centered">No sales in the last ${dayCount} days.</p>` : nothing}
    ${days.map((day) => renderDay(bank.currency, day))}
    ${earlier ? renderButton("Show earlier days", () => app.extendList({ screen: "takings", dayCount: 4 * dayCount }), "link") : nothing}
  `;
  const actions = renderButton(
    "Export as CSV",
    () => app.runAction(() => downloadCsv(app.store)),
    "secondary",
  );
  return { title: "Takings", content, actions };
}

/**
 * @param {import("../wallet/money.js").Currency} currency
 * @param {ReturnType<typeof computeTakings>[number]} day
 */
function renderDay(currency, day) {
  const details = [
    formatCount(day.saleCount, "sale"),
    day.pendingAmount > 0 && `${formatAmount(currency, day.pendingAmount)} pending`,
    day.refundedAmount > 0 && `after ${formatAmount(currency, day.refundedAmount)} refunded`,
    day.queuedRefundAmount > 0 &&
      `after ${formatAmount(currency, day.queuedRefundAmount)} still to be refunded`,
  ];
  const devices = day.devices.map(
    ({ name, netAmount }) =>
      html`<dt><bdi>${name ?? "This phone"}</bdi></dt>
        <dd>${formatAmount(currency, netAmount)}</dd> `,
  );
  return html`<section class="card">
    <h2>${formatDay(day.dayMillis)}</h2>
    <p class="count">${formatAmount(currency, day.netAmount)}</p>
    <p class="hint">${details.filter(Boolean).join(", ")}</p>
    ${
      day.unscannedAmount > 0
        ? html`<p class="hint">
            Includes ${formatAmount(currency, day.unscannedAmount)} that was never scanned. If
            someone paid twice, refund it under History.
          </p>`
        : nothing
    }
    ${day.devices.some(({ name }) => name !== undefined) ? html`<dl class="details amounts">${devices}</dl>` : nothing}
  </section>`;
}
