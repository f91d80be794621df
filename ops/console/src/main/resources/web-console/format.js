/** @import { Amount, Currency } from "./types.js" */

/** @type {(count: number) => string} */
export function formatCount(count) {
  return count.toLocaleString("en", { maximumFractionDigits: count < 10 ? 1 : 0 });
}

/** @type {(amount: Amount, currency: Currency) => string} */
export function formatAmount(amount, currency) {
  const format = new Intl.NumberFormat("en", { minimumFractionDigits: currency.minor_unit_digits });
  // A decimal string is formatted exactly, unlike the result of a division.
  const decimal = /** @type {`${number}`} */ (`${amount}e-${currency.minor_unit_digits}`);
  return `${format.format(decimal)} ${currency.code}`;
}

/** @type {(timeMillis: number | bigint) => string} */
export function formatDateTime(timeMillis) {
  // A payer's clock can be outside the range of Date, for which toJSON returns null.
  const isoText = new Date(Number(timeMillis)).toJSON();
  return isoText?.replace("T", " ").replace(/\.\d+Z/, " UTC") ?? `${timeMillis} ms`;
}

/** @type {(timeMillis: number) => string} */
export function formatTime(timeMillis) {
  return new Date(timeMillis).toISOString().slice(11, 19);
}

/**
 * Turns "serial_conflict" into "Serial conflict".
 * @param {string} name
 */
export function formatEnum(name) {
  return name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");
}

/** @type {(ageMillis: number) => string} */
export function formatAge(ageMillis) {
  const seconds = Math.max(0, Math.floor(ageMillis / 1000));
  return seconds < 120 ? `${seconds} s` : `${formatCount(Math.floor(seconds / 60))} min`;
}

/** @type {(outcome: string) => string} */
export function formatOutcome(outcome) {
  return outcome === "serial_conflict" ? "Double spend" : formatEnum(outcome);
}
