/** @import { Amount, PaymentView, StatementEntry, WalletView } from "./types.js" */
import { renderBadge, renderCard, renderFields, renderFigure, renderTable } from "./components.js";
import { formatAmount, formatDateTime, formatEnum } from "./format.js";
import { html, nothing } from "./lit-html.js";

/** @type {(view: WalletView, loadMoreEntries: () => void) => unknown} */
export function renderWallet(view, loadMoreEntries) {
  const { wallet, currency } = view;
  const { balance, escrow, lower_bound: isLowerBound } = wallet.funds;
  return html` <h1>
      <bdi>${wallet.display_name || wallet.external_reference}</bdi>
      ${renderBadge(wallet.status === "active" ? "ok" : "error", formatEnum(wallet.status))}
    </h1>
    <div class="figures">
      ${renderFigure("Balance", formatAmount(balance, currency), isLowerBound ? "A lower bound: a shard is unreachable" : "Includes every receipt")}
      ${renderFigure("Escrow", formatAmount(escrow, currency), "Unspent, or spent and not yet uploaded")}
      <section class="card" aria-label="Identity">
        ${renderFields({ Wallet: html`<code>${wallet.wallet}</code>`, Reference: wallet.external_reference, Phone: wallet.public_key ? "Enrolled" : "Not enrolled" })}
      </section>
    </div>
    ${renderAllowances(view)} ${renderStatement(view, loadMoreEntries)}`;
}

/** @param {PaymentView} view */
export function renderPayment({ payment, currency }) {
  return html` <h1>
      Payment of ${formatAmount(payment.amount, currency)}
      ${renderBadge(payment.outcome === "settled" ? "ok" : "error", formatEnum(payment.outcome))}
    </h1>
    <section class="card" aria-label="Payment">
      ${renderFields({
        "Payment id": html`<code>${payment.payment_id}</code>`,
        Payer: renderWalletLink(payment.payer),
        Payee: renderWalletLink(payment.payee),
        Allowance: html`<code>${payment.allowance_id}</code>`,
        Serial: payment.serial,
        "Created, by the payer's clock": formatDateTime(payment.created_at_millis),
        Decided: formatDateTime(payment.decided_at_millis),
        "Signed verdict": html`<code>${payment.verdict}</code>`,
      })}
    </section>`;
}

/** @param {WalletView} view */
function renderAllowances({ allowances: page, currency }) {
  const rows = page.allowances.map(({ allowance, spent, decided_count, released }) => [
    `${allowance.first_serial}–${allowance.first_serial + allowance.serial_count - 1}`,
    released ? renderBadge("neutral", "Released") : renderBadge("ok", "Holds escrow"),
    formatDateTime(allowance.expires_at_millis),
    formatDateTime(allowance.upload_deadline_millis),
    decided_count,
    formatAmount(spent, currency),
    formatAmount(allowance.ceiling, currency),
  ]);
  return renderCard(
    "Allowances",
    page.next_serial === undefined ? nothing : `Only the first ${rows.length}`,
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
    formatDateTime(entry.time_millis),
    formatEnum(entry.type),
    entry.counterparty && renderWalletLink(entry.counterparty),
    renderReference(wallet.wallet, entry),
    formatChange(entry.balance_change),
    formatChange(entry.escrow_change),
  ]);
  return renderCard(
    "Statement",
    statement.truncated ? "Oldest first; earlier entries are past retention" : "Oldest first",
    [
      renderTable(
        {
          Time: "text",
          Type: "text",
          Counterparty: "text",
          Reference: "text",
          Balance: "number",
          Escrow: "number",
        },
        rows,
      ),
      statement.has_more ? html`<button @click=${loadMoreEntries}>Load more</button>` : nothing,
    ],
  );
}

/** @type {(walletId: string, entry: StatementEntry) => unknown} */
function renderReference(walletId, entry) {
  if (entry.serial === undefined) {
    return entry.reference;
  }
  const payerId = entry.balance_change > 0 ? entry.counterparty : walletId;
  return html`<a href="#wallet=id:${payerId}&payment=${entry.serial}"
    ><code>${entry.reference.slice(0, 16)}…</code></a
  >`;
}

/** @param {string} walletId */
function renderWalletLink(walletId) {
  return html`<a href="#wallet=id:${walletId}"><code>${walletId}</code></a>`;
}
