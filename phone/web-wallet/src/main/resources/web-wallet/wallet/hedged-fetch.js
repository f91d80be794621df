const FIRST_HEDGE_DELAY_MILLIS = 2_000;
/** The upload rate of a weak signal, which is no reason for another attempt. */
const SLOW_BYTES_PER_MILLI = 4;

/**
 * Like `fetch`, but repeats the request beside attempts that have no response, at doubling
 * intervals. Each takes another connection, which a load balancer may give to a gateway that is not
 * paused. It rejects once every attempt that it started has failed.
 * @param {string} target
 * @param {RequestInit & { body?: string | Uint8Array, signal: AbortSignal }} options of an
 *   idempotent request
 * @returns {Promise<Response>}
 */
export function fetchHedged(target, options) {
  /** @type {Set<AbortController>} */
  const unanswered = new Set();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  return new Promise((resolve, reject) => {
    const startAttempt = async (/** @type {number} */ delayMillis) => {
      const controller = new AbortController();
      options.signal.addEventListener("abort", () => controller.abort());
      unanswered.add(controller);
      timer = setTimeout(() => startAttempt(2 * delayMillis), delayMillis);
      try {
        resolve(await fetch(target, { ...options, signal: controller.signal }));
        unanswered.delete(controller);
        for (const other of unanswered) other.abort();
      } catch (error) {
        unanswered.delete(controller);
        if (unanswered.size > 0) return;
        reject(error);
      }
      clearTimeout(timer);
    };
    void startAttempt(
      FIRST_HEDGE_DELAY_MILLIS + (options.body?.length ?? 0) / SLOW_BYTES_PER_MILLI,
    );
  });
}
