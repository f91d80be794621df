import { GatewayError } from "./gateway.js";
import { synchronizeWallet } from "./online.js";
import { listPackets } from "./relay.js";

const MIN_BACKOFF_MILLIS = 2_000;
const MAX_BACKOFF_MILLIS = 60_000;

/** Synchronizes on demand, and repeats with backoff and jitter until nothing is left to do. */
export class SyncScheduler {
  /** @type {"idle" | "running" | "failed"} */
  state = "idle";
  /** @type {unknown} the error of the last attempt, if it failed */
  lastError;

  #store;
  #onStateChange;
  #backoffMillis = MIN_BACKOFF_MILLIS;
  #isRerunRequested = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;

  /**
   * @param {import("./store.js").Store} store
   * @param {() => void} onStateChange
   */
  constructor(store, onStateChange) {
    this.#store = store;
    this.#onStateChange = onStateChange;
  }

  /** `navigator.onLine` is also true on a network that reaches no gateway. */
  isOffline() {
    return (
      !navigator.onLine || (this.lastError instanceof GatewayError && this.lastError.status === 0)
    );
  }

  requestSync() {
    if (this.state === "running") this.#isRerunRequested = true;
    else if (navigator.onLine) void this.#runSync();
  }

  async #runSync() {
    clearTimeout(this.#retryTimer);
    this.#isRerunRequested = false;
    this.state = "running";
    this.#onStateChange();
    try {
      await synchronizeWallet(this.#store);
      if ((await listPackets(this.#store)).length > 0) this.#scheduleRetry(0);
      else this.#backoffMillis = MIN_BACKOFF_MILLIS;
      this.lastError = undefined;
    } catch (error) {
      this.lastError = error;
      if (!(error instanceof GatewayError)) this.#scheduleRetry(0);
      else this.#scheduleRetry(error.isDefinite ? MAX_BACKOFF_MILLIS : error.retryAfterMillis);
    }
    this.state = this.lastError ? "failed" : "idle";
    this.#onStateChange();
    if (this.#isRerunRequested) this.requestSync();
  }

  /** @param {number} minDelayMillis */
  #scheduleRetry(minDelayMillis) {
    const delayMillis = minDelayMillis + this.#backoffMillis * (0.5 + Math.random() / 2);
    this.#backoffMillis = Math.min(2 * this.#backoffMillis, MAX_BACKOFF_MILLIS);
    this.#retryTimer = setTimeout(() => this.requestSync(), delayMillis);
  }
}
