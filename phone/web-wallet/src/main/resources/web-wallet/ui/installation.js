const WORKER_PATH = "service-worker.js";
const REDIRECT_WORKER_PATH = "redirect-worker.js";
const MIN_RETRY_MILLIS = 2_000;
const MAX_RETRY_MILLIS = 30_000;
const UPDATE_INTERVAL_MILLIS = 15 * 60_000;

const SCRIPT_POLICY = window.trustedTypes?.createPolicy("service-worker", {
  createScriptURL: (path) => (path === WORKER_PATH ? WORKER_PATH : REDIRECT_WORKER_PATH),
});

/** @param {string} path */
function createScriptUrl(path) {
  return SCRIPT_POLICY?.createScriptURL(path) ?? path;
}

/**
 * Calls `attempt` until it returns true, with a growing delay.
 * @param {() => Promise<boolean>} attempt
 */
async function retryUntilTrue(attempt) {
  let delayMillis = MIN_RETRY_MILLIS;
  while (!(await attempt().catch(console.warn))) {
    await waitMillis(delayMillis);
    delayMillis = Math.min(2 * delayMillis, MAX_RETRY_MILLIS);
  }
}

/** @param {number} delayMillis */
function waitMillis(delayMillis) {
  return new Promise((resolve) => setTimeout(resolve, delayMillis));
}

/** What keeps the app and its data on the phone: the service worker and persistent storage. */
export class Installation {
  isAvailableOffline = navigator.serviceWorker.controller !== null;
  isStoragePersistent = false;
  /** @type {BeforeInstallPromptEvent | undefined} */
  installPrompt;

  #onChange;
  /** @type {ServiceWorkerRegistration | undefined} */
  #registration;
  /** Whether the service worker has a later release than this page runs. */
  #isOutdated = false;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    addEventListener("beforeinstallprompt", (event) => {
      this.installPrompt = event;
      onChange();
    });
    addEventListener("appinstalled", () => void this.requestPersistence());
    void this.#keepReleaseCurrent();
    void this.#watchServiceWorker();
    void this.requestPersistence();
  }

  /** Asks the browser never to evict the database. Most grant it only to an installed app. */
  async requestPersistence() {
    this.isStoragePersistent = (await navigator.storage?.persist()) ?? false;
    this.#onChange();
  }

  async installApp() {
    const event = this.installPrompt;
    this.installPrompt = undefined;
    await event?.prompt();
  }

  /** Switches to a downloaded release, if there is one. Call it when a reload interrupts nothing. */
  applyUpdate() {
    this.#registration?.waiting?.postMessage("activate");
    if (this.#isOutdated) location.reload();
    this.#isOutdated = false;
  }

  /** A browser repeats neither a failed download nor its update check while a page stays open. */
  async #keepReleaseCurrent() {
    const url = createScriptUrl(WORKER_PATH);
    for (;;) {
      await retryUntilTrue(async () => {
        this.#registration = await navigator.serviceWorker.register(url);
        if (this.#registration.active) await this.#registration.update().catch(console.warn);
        this.#registration.installing?.addEventListener("statechange", this.#onChange);
        return this.#registration.active !== null;
      });
      await waitMillis(UPDATE_INTERVAL_MILLIS);
    }
  }

  async #watchServiceWorker() {
    let { controller } = navigator.serviceWorker;
    navigator.serviceWorker.addEventListener("controllerchange", () => {
      this.#isOutdated = controller !== null;
      ({ controller } = navigator.serviceWorker);
      this.#onChange();
    });
    const { scope } = await navigator.serviceWorker.ready;
    this.isAvailableOffline = true;
    this.#onChange();
    // Not earlier, or this worker's wider scope would make it the one that controls the page.
    const url = createScriptUrl(REDIRECT_WORKER_PATH);
    await retryUntilTrue(async () => {
      const options = { scope: scope.slice(0, -1) };
      return (await navigator.serviceWorker.register(url, options)).active !== null;
    });
  }
}
