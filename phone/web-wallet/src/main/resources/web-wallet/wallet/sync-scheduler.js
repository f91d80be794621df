import { GatewayError } from "./gateway.js";
import { refreshGatewayList } from "./hedged-fetch.js";
import { synchronizeWallet } from "./online.js";
import { listPackets } from "./relay.js";

const MIN_BACKOFF_MILLIS = 2_000;
const MAX_BACKOFF_MILLIS = 60_000;
const MAX_CURRENT_AGE_MILLIS = 1.5 * MAX_BACKOFF_MILLIS;

/**
 * Synchronizes on demand, repeats with backoff and jitter until nothing is left to do, and then
 * about once a minute while the user sees the figures.
 */
export class SyncScheduler {
  /** @type {unknown} the error of the last attempt, if it failed */
  lastError;

  #store;
  #isVisible;
  #onStatusChange;
  #isRunning = false;
  #isRerunRequested = false;
  #backoffMillis = MIN_BACKOFF_MILLIS;
  #succeededAtMillis = -Infinity;
  /** The end of the bank's `Retry-After`, by `performance.now`. */
  #notBeforeMillis = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {import("./store.js").Store} store
   * @param {() => boolean} isVisible
   * @param {() => void} onStatusChange
   */
  constructor(store, isVisible, onStatusChange) {
    this.#store = store;
    this.#isVisible = isVisible;
    this.#onStatusChange = onStatusChange;
  }

  /** `current` means that the stored figures are those of the bank. */
  getStatus() {
    // `navigator.onLine` is also true on a network that reaches no gateway.
    const isUnreachable = this.lastError instanceof GatewayError && this.lastError.status === 0;
    if (!navigator.onLine || isUnreachable) return "offline";
    const isRecent = Math.abs(Date.now() - this.#succeededAtMillis) <= MAX_CURRENT_AGE_MILLIS;
    if (isRecent && !this.lastError) return "current";
    return this.#isRunning ? "updating" : "outdated";
  }

  get isRunning() {
    return this.#isRunning;
  }

  requestSync() {
    if (this.#isRunning) this.#isRerunRequested = true;
    else if (navigator.onLine && performance.now() >= this.#notBeforeMillis) void this.#runSync();
  }

  async #runSync() {
    clearTimeout(this.#timer);
    this.#isRerunRequested = false;
    this.#isRunning = true;
    this.#onStatusChange();
    try {
      await synchronizeWallet(this.#store, () => (this.#backoffMillis = MIN_BACKOFF_MILLIS));
      if ((await listPackets(this.#store)).length > 0) this.#scheduleRetry(0);
      else this.#scheduleRefresh();
      void refreshGatewayList();
      this.lastError = undefined;
      this.#succeededAtMillis = Date.now();
    } catch (error) {
      this.lastError = error;
      const { isDefinite = false, retryAfterMillis = 0 } =
        error instanceof GatewayError ? error : {};
      this.#notBeforeMillis = performance.now() + retryAfterMillis;
      this.#scheduleRetry(Math.max(isDefinite ? MAX_BACKOFF_MILLIS : 0, retryAfterMillis));
    }
    this.#isRunning = false;
    this.#onStatusChange();
    if (this.#isRerunRequested) this.requestSync();
  }

  /** @param {number} minDelayMillis */
  #scheduleRetry(minDelayMillis) {
    const delayMillis = minDelayMillis + addJitter(this.#backoffMillis);
    this.#backoffMillis = Math.min(2 * this.#backoffMillis, MAX_BACKOFF_MILLIS);
    this.#timer = setTimeout(() => this.requestSync(), delayMillis);
  }

  #scheduleRefresh() {
    this.#backoffMillis = MIN_BACKOFF_MILLIS;
    this.#timer = setTimeout(() => {
      if (this.#isVisible()) this.requestSync();
    }, addJitter(MAX_BACKOFF_MILLIS));
  }
}

/** @param {number} maxDelayMillis */
function addJitter(maxDelayMillis) {
  return maxDelayMillis * (0.5 + Math.random() / 2);
}
