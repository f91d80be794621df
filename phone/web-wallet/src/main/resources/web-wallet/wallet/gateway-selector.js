/**
 * What the app knows about the bank's gateways. As in the Java client, a gateway is held until the
 * end of a `Retry-After` that it gave for itself, and avoided if it was silent or another says that
 * it is down or busy. Both only set the order.
 */

/** @typedef {{ url: string, site: string, avoided: boolean }} GatewayEntry */

const STORAGE_KEY = "offpay-gateways";
const MEMORY_MILLIS = 30_000;
const MAX_LIST_AGE_MILLIS = 3_600_000;
/** With this many gateways held, the overload is general. */
const MAX_HELD_COUNT = 3;
/** The hedging budget: three probes, then one for ten answers. */
const PROBE_COST = 10;
const MAX_BUDGET = 3 * PROBE_COST;
/** A gateway's rank is the sum of these, and the lowest rank wins. */
const RANKS = { held: 16, avoided: 8, suspectSite: 2, sameSite: 1 };

export class GatewaySelector {
  #homeUrl;
  #preferredUrl;
  /** @type {GatewayEntry[]} empty unless the list has the home URL */
  #entries = [];
  #listedAtMillis = -Infinity;
  #budget = MAX_BUDGET;
  /** @type {Map<string, number>} by URL */
  #heldUntilMillis = new Map();
  /** @type {Map<string, number>} by URL */
  #silentUntilMillis = new Map();

  /** @param {string} homeUrl that of the gateway or load balancer that serves the app */
  constructor(homeUrl) {
    this.#homeUrl = homeUrl;
    this.#preferredUrl = homeUrl;
    try {
      this.#setEntries(JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]"));
    } catch {
      // The list is only advice, and the next synchronization fetches it again.
    }
  }

  listUrls() {
    return [...new Set([this.#homeUrl, ...this.#entries.map(({ url }) => url)])];
  }

  get needsList() {
    return performance.now() - this.#listedAtMillis > MAX_LIST_AGE_MILLIS;
  }

  /** Returns the gateway that answered last, unless it is held or avoided. */
  selectFirst() {
    if (this.shouldLeave(this.#preferredUrl)) {
      this.#preferredUrl = this.selectNext(this.#preferredUrl, []);
    }
    return this.#preferredUrl;
  }

  /**
   * Draws one of the best gateways, so that the surviving sites share a lost site's phones.
   * @param {string} previousUrl
   * @param {string[]} triedUrls repeated only if there is no other
   */
  selectNext(previousUrl, triedUrls) {
    const untried = this.listUrls().filter((url) => !triedUrls.includes(url));
    const candidates = untried.length > 0 ? untried : this.listUrls();
    const ranks = candidates.map((url) => this.#computeRank(url, previousUrl));
    const best = candidates.filter((_, index) => ranks[index] === Math.min(...ranks));
    return best[Math.floor(Math.random() * best.length)] ?? this.#homeUrl;
  }

  /** @param {string} url */
  shouldLeave(url) {
    return isRunning(this.#heldUntilMillis.get(url)) || this.#isAvoided(url);
  }

  /**
   * Returns whether the bank says that every gateway behind `url` is down or busy.
   * @param {string} url
   */
  isAdvisedAgainst(url) {
    const entries = this.#entries.filter((entry) => entry.url === url);
    const isRecent = isRunning(this.#listedAtMillis + MEMORY_MILLIS);
    return isRecent && entries.length > 0 && entries.every(({ avoided }) => avoided);
  }

  /** Returns whether the budget allows a probe, and charges it if so. */
  tryChargeProbe() {
    if (this.#budget < PROBE_COST) return false;
    this.#budget -= PROBE_COST;
    return true;
  }

  /** @param {string} url */
  recordAnswer(url) {
    this.#preferredUrl = url;
    this.#silentUntilMillis.delete(url);
    this.#budget = Math.min(MAX_BUDGET, this.#budget + 1);
  }

  /** @param {string} url */
  recordSilence(url) {
    this.#silentUntilMillis.set(url, performance.now() + MEMORY_MILLIS);
  }

  /**
   * Records a `Retry-After`, and returns how long the phone must wait.
   * @param {string} url
   * @param {number} retryAfterMillis
   * @param {string | null} scope the response's `Offpay-Refusal`
   */
  recordRefusal(url, retryAfterMillis, scope) {
    if (scope === "shard") this.#budget = 0;
    if (scope !== "gateway") return retryAfterMillis;
    const nowMillis = performance.now();
    this.#heldUntilMillis.set(url, nowMillis + retryAfterMillis);
    const heldUntil = [...this.#heldUntilMillis.values()].filter(isRunning);
    const isAnotherFree = !isRunning(this.#heldUntilMillis.get(this.selectFirst()));
    if (heldUntil.length < MAX_HELD_COUNT && isAnotherFree) return 0;
    this.#budget = 0;
    return Math.min(...heldUntil) - nowMillis;
  }

  /** @param {GatewayEntry[]} entries the body of `GET /v1/gateways` */
  recordList(entries) {
    this.#setEntries(entries);
    this.#listedAtMillis = performance.now();
    localStorage.setItem(STORAGE_KEY, JSON.stringify(this.#entries));
  }

  /**
   * A list that lacks the app's own address holds internal ones, which a browser cannot use.
   * @param {GatewayEntry[]} entries
   */
  #setEntries(entries) {
    const normalized = entries.map(({ url, site, avoided }) => ({
      url: normalizeUrl(new URL(url)),
      site,
      avoided,
    }));
    this.#entries = normalized.some(({ url }) => url === this.#homeUrl) ? normalized : [];
    if (!this.listUrls().includes(this.#preferredUrl)) this.#preferredUrl = this.#homeUrl;
  }

  /**
   * @param {string} url
   * @param {string} previousUrl
   */
  #computeRank(url, previousUrl) {
    const sharesSite = (/** @type {string} */ other) => this.#getSite(other) === this.#getSite(url);
    const isSiteSuspect = [...this.#silentUntilMillis].some(
      ([other, untilMillis]) => isRunning(untilMillis) && sharesSite(other),
    );
    return (
      (isRunning(this.#heldUntilMillis.get(url)) ? RANKS.held : 0) +
      (this.#isAvoided(url) ? RANKS.avoided : 0) +
      (isSiteSuspect ? RANKS.suspectSite : 0) +
      (sharesSite(previousUrl) ? RANKS.sameSite : 0)
    );
  }

  /** @param {string} url */
  #getSite(url) {
    return this.#entries.find((entry) => entry.url === url)?.site;
  }

  /** @param {string} url */
  #isAvoided(url) {
    return isRunning(this.#silentUntilMillis.get(url)) || this.isAdvisedAgainst(url);
  }
}

/** @param {URL} url */
export function normalizeUrl(url) {
  return url.origin + url.pathname.replace(/\/+$/, "");
}

/** @param {number | undefined} untilMillis by `performance.now` */
function isRunning(untilMillis) {
  return untilMillis !== undefined && performance.now() < untilMillis;
}
