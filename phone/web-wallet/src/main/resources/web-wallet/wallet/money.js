/** Amounts of minor units as text. No floating-point value is ever rounded. */

import { WalletError } from "./wallet-error.js";

/** @typedef {{ code: string, minorUnitDigits: number }} Currency */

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

/** @param {{ payment: { amount: number } }[]} records */
export function sumPayments(records) {
  return records.reduce((total, record) => total + record.payment.amount, 0);
}
