/** @import { AllowanceUsage, Amount, StatementEntry, WalletView } from "./types.js" */
import {
  renderAlert,
  renderBadge,
  renderCard,
  renderFields,
  renderFigure,
  renderTable,
  renderWarning,
} from "./components.js";
import { formatAmount, formatDateTime, formatEnum } from "./format.js";
import { renderPaymentLink, renderWalletLink } from "./links.js";
import { html, nothing } from "./lit-html.js";
import { renderInstruction, renderPaymentList } from "./payment.js";

const MAX_CLOSED_ALLOWANCE_COUNT = 100;
const MAX_HISTORY_ROW_COUNT = 100;

/** @type {Record<string, string>} */
const STATUS_EFFECTS = {
  blocked:
    "It cannot load money for offline use. It still receives money, and payments from what it has loaded still settle.",
  frozen:
    "It cannot load, withdraw, transfer or refund. It still receives money, and payments from what it has loaded still settle.",
};

/** @type {Record<string, string>} */
const FRAUD_DESCRIPTIONS = {
  serial_conflict: "a double spend: it signed two payments with one serial",
  overspend: "an overspend: it signed more than its allowance permitted",
};

/** @type {(view: WalletView, loadMoreEntries: () => void) => unknown} */
export function renderWallet(view, loadMoreEntries) {
  const { wallet, currency } = view;
  const { balance, escrow, lower_bound: isLowerBound } = wallet.funds;
  return html` <h1>
      <bdi>${wallet.display_name || wallet.external_reference}</bdi>
      ${renderBadge(wallet.status === "active" ? "ok" : "error", formatEnum(wallet.status))}
      ${renderRestriction(view)}
    </h1>
    ${renderStatusReason(view)}
    <div class="figures">
      ${renderFigure("Balance", `${isLowerBound ? "≥ " : ""}${formatAmount(balance, currency)}`, isLowerBound ? "May lack credits from an unreachable shard" : "Includes every receipt")}
      ${renderFigure("Escrow", formatAmount(escrow, currency), "Unspent, or spent and not yet uploaded")}
      <section class="card" aria-label="Identity">
        ${renderFields({ Wallet: html`<code>${wallet.wallet}</code>`, Reference: wallet.external_reference, Phone: wallet.public_key ? "Enrolled" : "Not enrolled", Limits: view.settings.limit_profile, Takings: html`<a href="#days=id:${wallet.wallet}">By day</a>` })}
      </section>
    </div>
    ${renderPaymentList("Rejected payments", view.rejected_payments, view)}
    ${renderAllowances(view)} ${renderStatement(view, loadMoreEntries)} ${renderDevices(view)}
    ${renderHistory(view)}`;
}

/** @param {WalletView} view */
function renderRestriction({ settings }) {
  if (settings.closed_at_millis !== undefined) {
    return renderBadge("neutral", settings.erased_at_millis === undefined ? "Closed" : "Erased");
  }
  return settings.sales_blocked ? renderBadge("error", "Sales blocked") : nothing;
}

/** @param {WalletView} view */
function renderHistory({ account_events: events }) {
  const rows = events
    .slice(-MAX_HISTORY_ROW_COUNT)
    .reverse()
    .map(({ time_millis: timeMillis, type, reference, status, instruction }) => [
      formatDateTime(timeMillis),
      formatEnum(type),
      html`<bdi>${status ? formatEnum(status) : reference}</bdi>`,
      instruction?.actor,
      html`<bdi>${instruction?.reason}</bdi>`,
    ]);
  const columns = /** @type {const} */ ({
    Time: "text",
    Change: "text",
    Detail: "text",
    By: "text",
    Reason: "text",
  });
  const note =
    rows.length < events.length ? `The newest ${rows.length} of ${events.length}` : "Newest first";
  return rows.length === 0 ? nothing : renderCard("History", note, renderTable(columns, rows));
}

/** @param {WalletView} view */
function renderStatusReason({ wallet: { status, status_reason: reason } }) {
  if (status === "active") {
    return nothing;
  }
  let cause = "without a recorded reason; any rejected payments are listed below";
  if (reason) {
    const origin = reason.fraud
      ? `automatically, after ${FRAUD_DESCRIPTIONS[reason.fraud]}`
      : `by the bank, under the reference “${reason.external_reference}”`;
    cause = `on ${formatDateTime(reason.time_millis)} ${origin}`;
  }
  return html`<section class="alert error" aria-label="Reason for the status">
    <strong>${formatEnum(status)} ${cause}.</strong><br />${STATUS_EFFECTS[status]}
  </section>`;
}

/** @param {WalletView} view */
function renderDevices({ devices: page }) {
  const rows = page.devices.map((device) => [
    html`<bdi>${device.name}</bdi>`,
    renderBadge(device.status === "active" ? "ok" : "neutral", formatEnum(device.status)),
    device.may_refund ? "Yes" : "No",
  ]);
  const note = page.next_name === undefined ? nothing : `Only the first ${rows.length}`;
  const table = renderTable({ Name: "text", State: "text", "May refund": "text" }, rows);
  return rows.length === 0 ? nothing : renderCard("Devices", note, table);
}

/** @param {WalletView} view */
function renderAllowances({ allowances: page, currency }) {
  /** @param {AllowanceUsage} usage */
  const holdsEscrow = ({ allowance, spent, released }) => !released && spent < allowance.ceiling;
  const newestFirst = [...page.allowances].reverse();
  const shown = [
    ...newestFirst.filter(holdsEscrow),
    ...newestFirst.filter((usage) => !holdsEscrow(usage)).slice(0, MAX_CLOSED_ALLOWANCE_COUNT),
  ];
  const order =
    shown.length < newestFirst.length
      ? `${shown.length} of ${newestFirst.length}: all with escrow, then the newest`
      : nothing;
  const rows = shown.map(({ allowance, spent, decided_count, released }) => [
    `${allowance.first_serial}–${allowance.first_serial + allowance.serial_count - 1}`,
    holdsEscrow({ allowance, spent, decided_count, released })
      ? renderBadge("ok", "Holds escrow")
      : renderBadge("neutral", released ? "Released" : "Spent"),
    formatDateTime(allowance.expires_at_millis),
    formatDateTime(allowance.upload_deadline_millis),
    decided_count,
    formatAmount(spent, currency),
    formatAmount(allowance.ceiling, currency),
  ]);
  return renderCard(
    "Allowances",
    page.next_serial === undefined
      ? order
      : `Incomplete: timed out after the oldest ${newestFirst.length}`,
    renderTable(
      {
        Serials: "text",
        State: "text",
        Expires: "text",
        "Upload deadline": "text",
        Decided: "number",
        Spent: "number",
        Ceiling: "number",
      },
      rows,
    ),
  );
}

/** @type {(view: WalletView, loadMoreEntries: () => void) => unknown} */
function renderStatement({ wallet, statement, currency }, loadMoreEntries) {
  /** @param {Amount} change */
  const formatChange = (change) =>
    change ? `${change > 0 ? "+" : ""}${formatAmount(change, currency)}` : "";
  const rows = statement.entries.map((entry) => [
    html`${formatDateTime(entry.time_millis)}${entry.created_at_millis === undefined ? nothing : html`<div class="note">Sale ${formatDateTime(entry.created_at_millis)}</div>`}`,
    html`${describeType(entry)}
      <div class="note"><bdi>${entry.device_name}</bdi></div>`,
    entry.counterparty && renderWalletLink(entry.counterparty, entry.counterparty_name),
    [renderReference(wallet.wallet, entry), renderInstruction(entry)],
    formatChange(entry.balance_change),
    formatChange(entry.escrow_change),
  ]);
  const missingShards = statement.unavailable_shards ?? [];
  return renderCard(
    "Statement",
    statement.truncated ? "Newest first; earlier entries are past retention" : "Newest first",
    [
      missingShards.length > 0
        ? renderWarning(
            `Incomplete: money received from wallets on unreachable shard ${missingShards.join(" or ")} is not listed.`,
          )
        : nothing,
      renderTable(
        {
          Booked: "text",
          Type: "text",
          Counterparty: "text",
          Reference: "text",
          Balance: "number",
          Escrow: "number",
        },
        rows,
      ),
      statement.load_error ? renderAlert(`Cannot load more: ${statement.load_error}`) : nothing,
      statement.has_more ? html`<button @click=${loadMoreEntries}>Load more</button>` : nothing,
    ],
  );
}

/** @param {StatementEntry} entry */
function describeType({
  type,
  balance_change: balanceChange,
  escrow_change: escrowChange,
  counterparty,
  chargeback_reference: chargebackReference,
}) {
  if (type === "payment" && balanceChange > 0 && escrowChange < 0) {
    return "Unload";
  }
  const direction = balanceChange > 0 ? "received" : "sent";
  const name = chargebackReference === undefined ? formatEnum(type) : "Chargeback";
  return counterparty ? `${name} ${direction}` : name;
}

/**
 * Links through the payer where it is known, because a payer's statement is the shorter to search.
 * @type {(walletId: string, entry: StatementEntry) => unknown}
 */
function renderReference(
  walletId,
  { type, reference, counterparty = walletId, balance_change: change },
) {
  const [senderId, recipientId] = change > 0 ? [counterparty, walletId] : [walletId, counterparty];
  if (type === "payment" || type === "overspend") {
    return renderPaymentLink(senderId, reference);
  }
  return type === "refund" || type === "compensation"
    ? renderPaymentLink(recipientId, reference)
    : reference;
}
