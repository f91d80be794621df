/** @import { Amount, ControlsView } from "./types.js" */
import { renderCard, renderFields, renderTable } from "./components.js";
import { formatAmount, formatDateTime, formatEnum } from "./format.js";
import { renderWalletLink } from "./links.js";
import { html, nothing } from "./lit-html.js";

/** @param {ControlsView} view */
export function renderControls({ controls, approvals, currency }) {
  /** @param {Amount | undefined} limit */
  const formatLimit = (limit) => (limit === undefined ? "None" : formatAmount(limit, currency));
  const waiting = renderTable(
    {
      Requested: "text",
      By: "text",
      Type: "text",
      Wallet: "text",
      Recipient: "text",
      Reference: "text",
      Reason: "text",
      Amount: "number",
    },
    approvals.map(({ instruction, ...pending }) => [
      formatDateTime(pending.requested_at_millis),
      instruction.actor,
      formatEnum(pending.type),
      renderWalletLink(pending.wallet),
      pending.recipient && renderWalletLink(pending.recipient),
      html`<bdi>${pending.external_reference}</bdi>`,
      html`<bdi>${instruction.reason}</bdi>`,
      formatAmount(pending.amount, currency),
    ]),
  );
  const profiles = renderTable(
    {
      Profile: "text",
      Balance: "number",
      Escrow: "number",
      Payment: "number",
      "Loads in 24 h": "number",
    },
    controls.profiles.map((profile) => [
      profile.name,
      ...[
        profile.max_balance,
        profile.max_escrow,
        profile.max_payment_amount,
        profile.max_daily_load,
      ].map(formatLimit),
    ]),
  );
  const limits = renderFields({
    "Second person above": formatLimit(controls.approval_threshold),
    "Largest deposit": formatLimit(controls.max_deposit),
  });
  return html`<h1>Controls</h1>
    ${renderCard("Waiting for a second person", "Oldest first", waiting)}
    ${renderCard("Limits", nothing, limits)} ${renderCard("Limit profiles", nothing, profiles)}`;
}
