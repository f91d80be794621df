/** Sends a request to the gateways until one answers, by the rules in docs/integration/sync.md. */

import { GatewaySelector, normalizeUrl } from "./gateway-selector.js";

const FIRST_HEDGE_DELAY_MILLIS = 2_000;
/** The upload rate of a weak signal, which is no reason for another attempt. */
const SLOW_BYTES_PER_MILLI = 4;
const PROBE_DELAYS_MILLIS = [350, 1_050, 3_150];
const LIST_TIMEOUT_MILLIS = 10_000;
/** Failures and refusals are followed at once until this many gateways have been tried. */
const MAX_GATEWAY_COUNT = 3;

/** The app is at `/wallet/` under its gateway's URL, which may have a path. */
const APP_SELECTOR = new GatewaySelector(
  "location" in globalThis ? normalizeUrl(new URL("..", location.href)) : "",
);

/** @type {WeakMap<Response, number>} */
const waitsMillis = new WeakMap();

/**
 * Like `fetch`, but with further attempts beside those that have no response: at once if a probe
 * reports their gateway as down or busy, and otherwise at doubling intervals. Each goes to another
 * site, or takes another connection to a load balancer. It rejects once all have failed.
 * @param {string} target
 * @param {RequestInit & { body?: string | Uint8Array, signal: AbortSignal }} options of an
 *   idempotent request
 * @returns {Promise<Response>}
 */
export function fetchHedged(target, options, selector = APP_SELECTOR) {
  /** @type {Map<AbortController, string>} with each attempt's URL */
  const unanswered = new Map();
  /** @type {string[]} */
  const triedUrls = [];
  /** @type {string[]} */
  const probedUrls = [];
  /** @type {Response | undefined} */
  let refusal;
  /** @type {ReturnType<typeof setTimeout>[]} */
  let timers = [];
  let delayMillis = FIRST_HEDGE_DELAY_MILLIS + (options.body?.length ?? 0) / SLOW_BYTES_PER_MILLI;
  let isOver = false;

  const hasUntriedGateway = () =>
    triedUrls.length < Math.min(MAX_GATEWAY_COUNT, selector.listUrls().length);
  const selectNext = (/** @type {string[]} */ excludedUrls) =>
    selector.selectNext(triedUrls.at(-1) ?? "", excludedUrls);

  return new Promise((resolve, reject) => {
    /** @type {(response: Response | undefined, error?: unknown) => void} */
    const finishCall = (response, error) => {
      isOver = true;
      timers.forEach(clearTimeout);
      for (const controller of unanswered.keys()) controller.abort();
      if (response) resolve(response);
      else reject(error);
    };

    const sendProbe = async () => {
      if (!hasUntriedGateway() || !selector.tryChargeProbe()) return;
      const url = selectNext([...triedUrls, ...probedUrls]);
      probedUrls.push(url);
      if (!(await fetchList(selector, url)) || isOver || !hasUntriedGateway()) return;
      if ([...unanswered.values()].every((silentUrl) => selector.isAdvisedAgainst(silentUrl))) {
        const isFit = !selector.shouldLeave(url) && !triedUrls.includes(url);
        void startAttempt(isFit ? url : selectNext(triedUrls));
      }
    };

    const startHedge = () => {
      for (const url of unanswered.values()) selector.recordSilence(url);
      delayMillis *= 2;
      void startAttempt(selectNext(triedUrls));
    };

    const startAttempt = async (/** @type {string} */ url) => {
      const controller = new AbortController();
      options.signal.addEventListener("abort", () => controller.abort());
      unanswered.set(controller, url);
      triedUrls.push(url);
      timers.forEach(clearTimeout);
      timers = PROBE_DELAYS_MILLIS.map((millis) => setTimeout(() => void sendProbe(), millis));
      timers.push(setTimeout(startHedge, delayMillis));
      let response;
      try {
        response = await fetch(url + target, { ...options, signal: controller.signal });
      } catch (error) {
        unanswered.delete(controller);
        if (isOver) return;
        selector.recordSilence(url);
        if (hasUntriedGateway() && !options.signal.aborted)
          void startAttempt(selectNext(triedUrls));
        else if (unanswered.size === 0) finishCall(refusal, error);
        return;
      }
      unanswered.delete(controller);
      if (isOver) return;
      const mayBeLocal =
        recordResponse(selector, url, response) || (response.status >= 500 && !refusal);
      if (response.ok || !mayBeLocal || !hasUntriedGateway()) return finishCall(response);
      refusal = response;
      void startAttempt(selectNext(triedUrls));
    };

    void startAttempt(selector.selectFirst());
  });
}

/**
 * Returns how long the phone must wait after `response`, or undefined if it has no `Retry-After`.
 * It is 0 if one gateway has refused for itself, and another may have capacity.
 * @param {Response} response from `fetchHedged`
 */
export function findWaitMillis(response) {
  return waitsMillis.get(response);
}

/** Learns the gateways and their sites while they can be reached. Never rejects. */
export async function refreshGatewayList() {
  if (APP_SELECTOR.needsList) await fetchList(APP_SELECTOR, APP_SELECTOR.selectFirst());
}

/**
 * Returns whether the gateway has refused for itself, and another may have capacity.
 * @param {GatewaySelector} selector
 * @param {string} url
 * @param {Response} response
 */
function recordResponse(selector, url, response) {
  selector.recordAnswer(url);
  const retryAfterMillis = 1000 * Number(response.headers.get("Retry-After"));
  if (!(retryAfterMillis > 0)) return false;
  const scope = response.headers.get("Offpay-Refusal");
  waitsMillis.set(response, selector.recordRefusal(url, retryAfterMillis, scope));
  return waitsMillis.get(response) === 0;
}

/**
 * Returns false if the gateway has not sent its list, as those before 0.8.0 do not.
 * @param {GatewaySelector} selector
 * @param {string} url
 */
async function fetchList(selector, url) {
  try {
    const response = await fetch(`${url}/v1/gateways`, {
      cache: "no-store",
      redirect: "error",
      signal: AbortSignal.timeout(LIST_TIMEOUT_MILLIS),
    });
    /** @type {{ gateways: import("./gateway-selector.js").GatewayEntry[] }} */
    const list = await response.json();
    selector.recordList(list.gateways);
    return true;
  } catch {
    return false;
  }
}
