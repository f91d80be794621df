import { html, nothing, render } from "lit-html";
import { SyncScheduler } from "../wallet/sync-scheduler.js";
import { renderError } from "./widgets.js";

/** @import { Route, Screen } from "../screens/routes.js" */
/** @import { Store } from "../wallet/store.js" */
/** @import { Installation } from "./installation.js" */

/**
 * Navigation and rendering. A screen is a function of its route and the store. The route is the
 * history entry's state, so it survives a reload, and no link can open a payment.
 */
export class App {
  #renderRoute;
  #isBusy = false;
  #isRendering = false;
  #isRenderRequested = false;
  /** @type {unknown} */
  #error;

  /**
   * @param {Store} store
   * @param {Installation} installation
   * @param {(app: App, route: Route | null) => Promise<Screen>} renderRoute
   */
  constructor(store, installation, renderRoute) {
    this.store = store;
    this.installation = installation;
    this.sync = new SyncScheduler(store, () => this.requestRender());
    this.#renderRoute = renderRoute;
    addEventListener("popstate", () => this.#resetScreen());
  }

  /**
   * Keeps one history entry after the home screen, so Back never shows an earlier "Accepted".
   * @param {Route} route
   */
  openRoute(route) {
    if (history.state) history.replaceState(route, "");
    else history.pushState(route, "");
    this.#resetScreen();
  }

  openHome() {
    if (history.state) history.back();
  }

  /**
   * Runs a user's action, and shows its error. A second tap meanwhile is ignored.
   * @param {() => unknown} action
   */
  async runAction(action) {
    if (this.#isBusy) return;
    this.#isBusy = true;
    this.#error = undefined;
    this.requestRender();
    try {
      await action();
    } catch (error) {
      this.#error = error;
      scrollTo(0, 0);
    }
    this.#isBusy = false;
    this.requestRender();
  }

  requestRender() {
    this.#isRenderRequested = true;
    if (!this.#isRendering) void this.#renderUntilCurrent();
  }

  #resetScreen() {
    this.#error = undefined;
    scrollTo(0, 0);
    this.requestRender();
  }

  async #renderUntilCurrent() {
    this.#isRendering = true;
    while (this.#isRenderRequested) {
      this.#isRenderRequested = false;
      const route = history.state;
      try {
        this.#renderPage(route, await this.#renderRoute(this, route));
      } catch (error) {
        this.#renderPage(route, { title: "offpay", content: renderError(error) });
      }
    }
    this.#isRendering = false;
  }

  /**
   * @param {Route | null} route
   * @param {Screen} screen
   */
  #renderPage(route, { title, content }) {
    const backButton = html`<button class="back" aria-label="Back" @click=${() => this.openHome()}>
      ‹
    </button>`;
    const page = html`
      <header>
        ${route ? backButton : nothing}
        <h1><bdi>${title}</bdi></h1>
        ${this.#renderConnectivity()}
      </header>
      ${this.#error ? renderError(this.#error) : nothing}
      <main aria-busy=${this.#isBusy}>${content}</main>
    `;
    render(page, document.body);
    // A browser applies the attribute only once for each page load.
    const field = document.querySelector("[autofocus]");
    if (field instanceof HTMLElement && document.activeElement === document.body) field.focus();
  }

  #renderConnectivity() {
    const state = this.sync.isOffline() ? "offline" : this.sync.state;
    const label = {
      offline: "Offline",
      failed: "Not updated",
      running: "Updating",
      idle: "Online",
    }[state];
    const retrySync = () => {
      this.sync.requestSync();
      if (state === "failed") throw this.sync.lastError;
    };
    return html`<button class="connectivity ${state}" @click=${() => this.runAction(retrySync)}>
      ${label}
    </button>`;
  }
}
