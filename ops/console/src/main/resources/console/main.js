/** @import { Overview, PaymentView, Statement, WalletView } from "./types.js" */
import { fetchData, storeAccessToken } from "./api.js";
import { renderAlert, renderBadge, renderPlaceholder } from "./components.js";
import { formatDateTime } from "./format.js";
import { html, nothing, render } from "./lit-html.js";
import { renderPayment, renderWallet } from "./lookup.js";
import { listProblems, renderOverview } from "./overview.js";

const POLL_INTERVAL_MILLIS = 2000;

/** @type {Overview | Error | undefined} */
let overview;
/**
 * Each navigation creates a new object, so that a late response does not replace a later page.
 * @type {{ result?: WalletView | PaymentView | Error } | undefined}
 */
let lookup;

async function pollOverview() {
  overview = await fetchData("overview");
  setTimeout(pollOverview, POLL_INTERVAL_MILLIS);
  renderPage();
}

async function openLocation() {
  storeAccessToken();
  const query = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  lookup = query.wallet ? {} : undefined;
  renderPage();
  const started = lookup;
  if (started) {
    started.result = await fetchData(query.payment ? "payment" : "wallet", query);
    renderPage();
  }
}

/** @param {SubmitEvent & { target: HTMLFormElement }} event */
function submitLookup(event) {
  event.preventDefault();
  const fields = [...new FormData(event.target)].map(([name, value]) => [
    name,
    String(value).trim(),
  ]);
  history.pushState(null, "", `#${new URLSearchParams(fields)}`);
  openLocation();
}

async function loadMoreEntries() {
  const started = lookup;
  const view = started?.result;
  if (!view || !("statement" in view)) {
    return;
  }
  /** @type {Statement | Error} */
  const page = await fetchData("statement", {
    wallet: view.wallet.wallet,
    cursor: view.statement.next_cursor,
  });
  started.result =
    page instanceof Error
      ? page
      : {
          ...view,
          statement: {
            ...page,
            entries: [...view.statement.entries, ...page.entries],
            truncated: view.statement.truncated || page.truncated,
          },
        };
  renderPage();
}

function renderHealth() {
  if (!overview) {
    return nothing;
  }
  if (overview instanceof Error) {
    return renderBadge("warning", "Disconnected");
  }
  const count = listProblems(overview).length;
  return count === 0
    ? renderBadge("ok", "Healthy")
    : renderBadge("error", count === 1 ? "1 problem" : `${count} problems`);
}

function renderContent() {
  const data = lookup ? lookup.result : overview;
  if (!data) {
    return renderPlaceholder("Loading…");
  }
  if (data instanceof Error) {
    return renderAlert(data.message);
  }
  if ("status" in data) {
    return renderOverview(data);
  }
  return "payment" in data ? renderPayment(data) : renderWallet(data, loadMoreEntries);
}

function renderPage() {
  const footer =
    overview && !(overview instanceof Error)
      ? `Cluster ${overview.cluster_id} · updated ${formatDateTime(overview.time_millis)}`
      : nothing;
  render(
    html` <nav>
        <strong>offpay</strong> <a href="#">Overview</a>
        <span role="status">${renderHealth()}</span>
        <form role="search" autocomplete="off" @submit=${submitLookup}>
          <input
            name="wallet"
            aria-label="Wallet"
            placeholder="Wallet id or reference"
            required
            maxlength="128"
          />
          <input
            name="payment"
            aria-label="Serial or payment id"
            placeholder="Its serial or payment id (optional)"
            maxlength="128"
          />
          <button>Look up</button>
        </form>
      </nav>
      <main>${renderContent()}</main>
      <footer class="note">${footer}</footer>`,
    document.body,
  );
}

addEventListener("hashchange", openLocation);
openLocation();
pollOverview();
