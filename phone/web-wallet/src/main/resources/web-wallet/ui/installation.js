/** What keeps the app and its data on the phone: the service worker and persistent storage. */
export class Installation {
  isAvailableOffline = false;
  isStoragePersistent = false;
  /** @type {BeforeInstallPromptEvent | undefined} */
  installPrompt;

  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    addEventListener("beforeinstallprompt", (event) => {
      this.installPrompt = event;
      onChange();
    });
    addEventListener("appinstalled", () => void this.requestPersistence());
    void this.#watchServiceWorker();
    void this.requestPersistence();
  }

  /** Asks the browser never to evict the database. Most grant it only to an installed app. */
  async requestPersistence() {
    this.isStoragePersistent = await navigator.storage.persist();
    this.#onChange();
  }

  async installApp() {
    const event = this.installPrompt;
    this.installPrompt = undefined;
    await event?.prompt();
  }

  async #watchServiceWorker() {
    const path = "service-worker.js";
    const policy = window.trustedTypes?.createPolicy("service-worker", {
      createScriptURL: () => path,
    });
    // After a failure the home screen says that the app is not available offline.
    const registerWorker = () =>
      navigator.serviceWorker.register(policy?.createScriptURL(path) ?? path).catch(console.warn);
    addEventListener("online", registerWorker);
    void registerWorker();
    await navigator.serviceWorker.ready;
    this.isAvailableOffline = true;
    this.#onChange();
  }
}
