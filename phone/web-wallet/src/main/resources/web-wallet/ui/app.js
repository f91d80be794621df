import { html, nothing, render } from "lit-html";
import { SyncScheduler } from "../wallet/sync-scheduler.js";
import { TapShield } from "./tap-shield.js";
import { renderError } from "./widgets.js";

/** @import { Route, Screen } from "../screens/routes.js" */
/** @import { Store } from "../wallet/store.js" */
/** @import { Installation } from "./installation.js" */

/**
 * The state of one visit to a screen. Navigation replaces it, so an action that outlasts its screen
 * neither blocks nor disturbs the next one.
 * @typedef {{ route: Route | null, isBusy: boolean, error?: unknown, showsSyncError?: boolean, scrollTop?: number }} Visit
 */

const CONNECTIVITY_LABELS = {
  offline: "Offline",
  outdated: "Not updated",
  updating: "Updating",
  current: "Online",
};

/**
 * Navigation and rendering. A screen is a function of its route, the store and the time. The route
 * is the history entry's state, so it survives a reload, and no link can open a payment.
 */
export class App {
  #renderRoute;
  #tapShield = new TapShield();
  #isRendering = false;
  #isRenderRequested = false;
  /** @type {Visit} */
  #visit = { route: history.state, isBusy: false };
  /** @type {{ route: Route, scrollTop: number } | undefined} the list to which Back returns */
  #parent;

  /**
   * @param {Store} store
   * @param {Installation} installation
   * @param {(app: App, route: Route | null) => Promise<Screen>} renderRoute
   */
  constructor(store, installation, renderRoute) {
    this.store = store;
    this.installation = installation;
    this.sync = new SyncScheduler(
      store,
      () => document.visibilityState === "visible",
      () => this.requestRender(),
    );
    this.#renderRoute = renderRoute;
    addEventListener("popstate", (event) => {
      // Only Forward arrives at an entry with a route: a screen that the user has left for good.
      if (event.state) history.back();
      if (!event.state && this.#parent) return this.#returnToParent();
      this.#parent = undefined;
      this.#startVisit(null);
    });
  }

  /**
   * Keeps one history entry after the home screen, so Back never shows an earlier "Accepted".
   * @param {Route | null} route null for the home screen
   */
  openRoute(route, scrollTop = 0) {
    this.#tapShield.coverLastTap();
    if (!route) {
      this.#parent = undefined;
      if (history.state) history.back();
      return;
    }
    if (history.state) history.replaceState(route, "");
    else history.pushState(route, "");
    this.#startVisit(route, scrollTop);
  }

  /**
   * Opens more of the current list, at the same scroll position.
   * @param {Route} route
   */
  extendList(route) {
    this.openRoute(route, getScrollTop());
  }

  /**
   * Opens an item of the current list. Back then returns to the same scroll position.
   * @param {Route} route
   */
  openListItem(route) {
    const listRoute = this.#visit.route;
    this.#parent = listRoute ? { route: listRoute, scrollTop: getScrollTop() } : undefined;
    this.openRoute(route);
  }

  #returnToParent() {
    const parent = this.#parent;
    this.#parent = undefined;
    this.openRoute(parent?.route ?? null, parent?.scrollTop);
  }

  openHome() {
    this.openRoute(null);
  }

  /**
   * Runs a user's action, then opens the route that it returns or shows its error. A second action
   * on the same screen meanwhile is ignored.
   * @param {() => Promise<Route | null | void>} action
   */
  async runAction(action) {
    const visit = this.#visit;
    if (visit.isBusy) return;
    this.#tapShield.coverLastTap();
    Object.assign(visit, { isBusy: true, error: undefined, showsSyncError: false });
    this.requestRender();
    try {
      const route = await action();
      if (route !== undefined && visit === this.#visit) this.openRoute(route);
    } catch (error) {
      visit.error = error;
    }
    visit.isBusy = false;
    this.requestRender();
  }

  requestRender() {
    this.#isRenderRequested = true;
    if (!this.#isRendering) void this.#renderUntilCurrent();
  }

  /** @param {Route | null} route */
  #startVisit(route, scrollTop = 0) {
    this.#visit = { route, isBusy: false, scrollTop };
    this.requestRender();
  }

  async #renderUntilCurrent() {
    this.#isRendering = true;
    while (this.#isRenderRequested) {
      this.#isRenderRequested = false;
      const visit = this.#visit;
      const screen = await this.#renderRoute(this, visit.route).catch((error) => ({
        title: "offpay",
        content: renderError(error),
      }));
      if (visit === this.#visit) this.#renderPage(visit, screen);
    }
    this.#isRendering = false;
  }

  /**
   * @param {Visit} visit
   * @param {Screen} screen
   */
  #renderPage(visit, { title, content, actions, isHome }) {
    const { route, isBusy } = visit;
    visit.showsSyncError &&= this.sync.lastError !== undefined;
    const error = visit.showsSyncError ? this.sync.lastError : visit.error;
    const backButton = html`<button
      class="back"
      aria-label="Back"
      @click=${() => this.#returnToParent()}
    >
      ‹
    </button>`;
    const page = html`
      <header>
        ${route && !isHome ? backButton : nothing}
        <h1><bdi>${title}</bdi></h1>
        ${this.#renderConnectivity()}
      </header>
      ${error ? renderError(error) : nothing}
      <main aria-busy=${isBusy}>${content}</main>
      ${actions ? html`<footer aria-busy=${isBusy}>${actions}</footer>` : nothing}
    `;
    render(page, document.body);
    if (visit.scrollTop !== undefined) document.querySelector("main")?.scrollTo(0, visit.scrollTop);
    visit.scrollTop = undefined;
    // A browser applies the attribute only once for each page load.
    const field = document.querySelector("[autofocus]");
    if (field instanceof HTMLElement && document.activeElement === document.body) field.focus();
    // A request restarts the old service worker, and Chromium then postpones the switch.
    if (!route && !isBusy && !this.sync.isRunning) this.installation.applyUpdate();
  }

  #renderConnectivity() {
    const status = this.sync.getStatus();
    const retrySync = async () => {
      this.sync.requestSync();
      this.#visit.showsSyncError = this.sync.lastError !== undefined;
    };
    return html`<button class="connectivity ${status}" @click=${() => this.runAction(retrySync)}>
      ${CONNECTIVITY_LABELS[status]}
    </button>`;
  }
}

function getScrollTop() {
  return document.querySelector("main")?.scrollTop ?? 0;
}
