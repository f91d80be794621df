/** The phone's estimate of the bank's time. */

/** @typedef {{ clockOffsetMillis: number, latestBankTimeMillis: number }} Clock */

export const CLOCK_TOLERANCE_MILLIS = 15 * 60_000;

/**
 * @param {number} bankTimeMillis the bank's time now
 * @returns {Clock}
 */
export function createClock(bankTimeMillis) {
  return { clockOffsetMillis: bankTimeMillis - Date.now(), latestBankTimeMillis: bankTimeMillis };
}

/**
 * The offset is obsolete if the phone's clock has been corrected since, which a page cannot observe.
 * So this takes the earlier plausible reading, with or without it: the grace period covers an early
 * estimate, whereas a late one refuses good money.
 * @param {Clock} clock
 */
export function estimateBankTime({ clockOffsetMillis, latestBankTimeMillis }) {
  const readings = [Date.now() + clockOffsetMillis, Date.now()].filter(
    (timeMillis) => timeMillis >= latestBankTimeMillis - CLOCK_TOLERANCE_MILLIS,
  );
  return Math.max(latestBankTimeMillis, readings.length > 0 ? Math.min(...readings) : 0);
}
