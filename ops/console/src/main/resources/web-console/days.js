/** @import { Currency, DaysView, WalletTotals } from "./types.js" */
import { renderCard, renderTable } from "./components.js";
import { formatAmount, formatDateTime } from "./format.js";
import { renderWalletLink } from "./links.js";
import { html, nothing } from "./lit-html.js";

/** @param {DaysView} view */
export function renderDays({ days, wallet, totals, currency }) {
  const closedDays = renderTable(
    { Day: "text", From: "text", To: "text", "Cut-off": "text", "Closed by": "text" },
    days.map((day) => [
      day.date,
      formatDateTime(day.from_millis),
      formatDateTime(day.to_millis),
      `${day.cut_off} ${day.zone}`,
      day.actor,
    ]),
  );
  const takings = renderTable(
    {
      Day: "text",
      Sales: "number",
      Gross: "number",
      Compensations: "number",
      Refunds: "number",
      Chargebacks: "number",
      Fees: "number",
      Net: "number",
    },
    totals.map((row, index) => [days[index]?.date, row.sale_count, ...formatTotals(row, currency)]),
  );
  return html`<h1>Business days</h1>
    ${wallet ? renderCard("Takings", renderWalletLink(wallet.wallet, wallet.display_name), takings) : nothing}
    ${renderCard("Closed days", "Newest first", closedDays)}`;
}

/** @type {(totals: WalletTotals, currency: Currency) => string[]} */
function formatTotals({ gross, compensations, refunds, chargebacks, fees }, currency) {
  const net =
    BigInt(gross) + BigInt(compensations) - BigInt(refunds) - BigInt(chargebacks) - BigInt(fees);
  return [gross, compensations, refunds, chargebacks, fees, net].map((amount) =>
    formatAmount(amount, currency),
  );
}
