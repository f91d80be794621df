/** @import { ControlsView, DaysView, Overview, PaymentView, Statement, WalletView } from "./types.js" */
import { fetchData, storeAccessToken } from "./api.js";
import { renderAlert, renderBadge, renderPlaceholder, renderWarning } from "./components.js";
import { renderControls } from "./controls.js";
import { renderDays } from "./days.js";
import { formatAge, formatDateTime } from "./format.js";
import { html, nothing, render } from "./lit-html.js";
import { listProblems, renderOverview } from "./overview.js";
import { renderPayment } from "./payment.js";
import { renderWallet } from "./wallet.js";

const POLL_INTERVAL_MILLIS = 2000;
const POLL_TIMEOUT_MILLIS = 8000;
const RENDER_INTERVAL_MILLIS = 1000;
/** A poll that waits for frozen servers, and both poll intervals, take up to 10 s. */
const MAX_OVERVIEW_AGE_MILLIS = 12_000;
const MAX_SAVED_LOOKUP_COUNT = 20;

/** @type {{ overview: Overview, polledAtMillis: number } | Error | undefined} */
let cluster;
/**
 * Each navigation creates a new object, so that a late response does not replace a later page.
 * @type {{ id: number, startMillis: number, scrollY?: number, result?: WalletView | PaymentView | DaysView | ControlsView | Error } | undefined}
 */
let lookup;
/**
 * The lookups to which Back and Forward return. `history.state` holds an entry's lookup id.
 * @type {NonNullable<typeof lookup>[]}
 */
let savedLookups = [];

async function pollOverview() {
  const startMillis = Date.now();
  /** @type {{ overview: Overview, age_millis: number } | Error} */
  const response = await fetchData("overview", {}, POLL_TIMEOUT_MILLIS);
  cluster =
    response instanceof Error
      ? response
      : { overview: response.overview, polledAtMillis: startMillis - response.age_millis };
  setTimeout(pollOverview, POLL_INTERVAL_MILLIS);
  renderPage();
}

function saveLookup() {
  if (lookup?.result && !(lookup.result instanceof Error)) {
    savedLookups = [{ ...lookup, scrollY }, ...savedLookups].slice(0, MAX_SAVED_LOOKUP_COUNT);
  }
}

/** @param {number} [savedId] the lookup to show again, with its loaded pages and scroll position */
async function openLocation(savedId) {
  storeAccessToken();
  saveLookup();
  const query = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const saved = savedLookups.find(({ id }) => id === savedId);
  const pageName = ["days", "controls"].find((name) => name in query);
  const isLookup = "wallet" in query || pageName !== undefined;
  lookup = saved ?? (isLookup ? { id: Math.random(), startMillis: Date.now() } : undefined);
  history.replaceState(lookup?.id, "");
  renderPage();
  scrollTo(0, saved?.scrollY ?? 0);
  document.querySelectorAll("input").forEach((input) => {
    input.value = query[input.name] ?? "";
  });
  const started = lookup;
  if (started && !saved) {
    const name = pageName ?? (query.payment ? "payment" : "wallet");
    started.result = await fetchData(name, query);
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
  const statement =
    page instanceof Error
      ? { ...view.statement, load_error: page.message }
      : appendPage(view.statement, page);
  // The response to a repeated click must not undo a page that has arrived meanwhile.
  if (started.result === view) {
    started.result = { ...view, statement };
  }
  renderPage();
}

/** @type {(statement: Statement, page: Statement) => Statement} */
function appendPage(statement, page) {
  return {
    ...page,
    entries: [...statement.entries, ...page.entries],
    truncated: statement.truncated || page.truncated,
    unavailable_shards: [
      ...new Set([statement, page].flatMap((part) => part.unavailable_shards ?? [])),
    ],
  };
}

/** @param {number} polledAtMillis */
function isStale(polledAtMillis) {
  return Date.now() - polledAtMillis > MAX_OVERVIEW_AGE_MILLIS;
}

function renderHealth() {
  if (!cluster) {
    return nothing;
  }
  if (cluster instanceof Error) {
    return renderBadge("warning", "Disconnected");
  }
  if (isStale(cluster.polledAtMillis)) {
    return renderBadge("warning", "Stale");
  }
  const count = listProblems(cluster.overview).length;
  return count === 0
    ? renderBadge("ok", "Healthy")
    : renderBadge("error", count === 1 ? "1 problem" : `${count} problems`);
}

/** @param {Error | undefined} error undefined while the request runs */
function renderWithoutData(error) {
  return error ? renderAlert(error.message) : renderPlaceholder("Loading…");
}

function renderCluster() {
  if (!cluster || cluster instanceof Error) {
    return renderWithoutData(cluster);
  }
  const { overview, polledAtMillis } = cluster;
  return html`${isStale(polledAtMillis) ? renderWarning(`These figures are ${formatAge(Date.now() - polledAtMillis)} old: the cluster's present state is unknown.`) : nothing}
    ${renderOverview(overview)}
    <p class="note">
      Cluster ${overview.cluster_id} · updated ${formatDateTime(overview.time_millis)}
    </p>`;
}

/** @param {NonNullable<typeof lookup>} started */
function renderLookup({ startMillis, result }) {
  if (!result || result instanceof Error) {
    return renderWithoutData(result);
  }
  return html`<p class="note age">
      Read ${formatAge(Date.now() - startMillis)} ago, at ${formatDateTime(startMillis)}
      <button @click=${() => openLocation()}>Refresh</button>
    </p>
    ${result.gaps.length > 0 ? renderWarning(`This page may be incomplete: ${result.gaps.join("; ")}.`) : nothing}
    ${renderResult(result)}`;
}

/** @param {WalletView | PaymentView | DaysView | ControlsView} view */
function renderResult(view) {
  if ("controls" in view) {
    return renderControls(view);
  }
  if ("days" in view) {
    return renderDays(view);
  }
  return "statement" in view ? renderWallet(view, loadMoreEntries) : renderPayment(view);
}

function renderPage() {
  render(
    html` <nav>
        <strong>offpay</strong> <a href="#">Overview</a> <a href="#days=">Business days</a>
        <a href="#controls=">Controls</a>
        <span role="status">${renderHealth()}</span>
        <form role="search" autocomplete="off" @submit=${submitLookup}>
          <label
            >Wallet <input name="wallet" placeholder="Reference or id, payer or payee"
          /></label>
          <label
            >Payment <input name="payment" placeholder="Id, short id or serial (optional)"
          /></label>
          <button>Look up</button>
        </form>
      </nav>
      <main>${lookup ? renderLookup(lookup) : renderCluster()}</main>`,
    document.body,
  );
}

history.scrollRestoration = "manual";
addEventListener("hashchange", () => openLocation(history.state));
// Ages must advance while no response arrives.
setInterval(renderPage, RENDER_INTERVAL_MILLIS);
openLocation();
pollOverview();
