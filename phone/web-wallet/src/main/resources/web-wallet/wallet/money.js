/** Amounts of minor units as text. No floating-point value is ever rounded. */

import { WalletError } from "./wallet-error.js";

/** @typedef {import("../protocol/request-id.js").Currency} Currency */

/**
 * @param {Currency} currency
 * @param {number} amount
 */
export function formatAmount({ code, minorUnitDigits }, amount) {
  const format = new Intl.NumberFormat(undefined, {
    style: "currency",
    currency: code,
    minimumFractionDigits: minorUnitDigits,
    maximumFractionDigits: minorUnitDigits,
  });
  return format.format(/** @type {`${number}`} */ (`${amount}E-${minorUnitDigits}`));
}

/**
 * @param {Currency} currency
 * @param {string} text major units, with a decimal point or comma and no grouping
 */
export function parseAmount({ minorUnitDigits }, text) {
  const match = /^(\d*)(?:[.,](\d*))?$/.exec(text.trim());
  if (!match) throw new WalletError(`"${text}" is not an amount. Use digits and one decimal mark.`);
  const [, whole = "", fraction = ""] = match;
  if (fraction.length > minorUnitDigits) {
    throw new WalletError(`"${text}" has more than ${minorUnitDigits} decimal digits.`);
  }
  const amount = Number(whole + fraction.padEnd(minorUnitDigits, "0"));
  if (amount === 0) throw new WalletError("Enter an amount above zero.");
  if (!Number.isSafeInteger(amount)) throw new WalletError(`"${text}" is too large.`);
  return amount;
}

/** @type {<T>(items: T[], getAmount: (item: T) => number) => number} */
export const sumAmounts = (items, getAmount) =>
  items.reduce((total, item) => total + getAmount(item), 0);

/** @param {{ payment: { amount: number } }[]} records */
export function sumPayments(records) {
  return sumAmounts(records, (record) => record.payment.amount);
}

/**
 * Returns major units with a decimal point and no grouping, in every locale.
 * @param {Currency} currency
 * @param {number} amount
 */
export function formatDecimal({ minorUnitDigits }, amount) {
  const format = new Intl.NumberFormat("en-US", {
    useGrouping: false,
    minimumFractionDigits: minorUnitDigits,
  });
  return format.format(/** @type {`${number}`} */ (`${amount}E-${minorUnitDigits}`));
}

/** @type {(first: Currency, second: Currency) => boolean} */
export const isSameCurrency = (first, second) =>
  first.code === second.code && first.minorUnitDigits === second.minorUnitDigits;
