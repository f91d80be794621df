/** A request id: the payee's device id, the currency, and random bytes. */

import { decodeHex, encodeHex, generateBytes } from "./bytes.js";
import { computeDigest } from "./signatures.js";

/** @typedef {{ code: string, minorUnitDigits: number }} Currency */

const DEVICE_ID_LENGTH = 6;
const CURRENCY_LENGTH = 3;
const RANDOM_LENGTH = 7;

/**
 * @param {string} payeeKey
 * @param {Currency} currency
 */
export async function generateRequestId(payeeKey, currency) {
  const randomPart = encodeHex(generateBytes(RANDOM_LENGTH));
  return (await computeDeviceId(payeeKey)) + encodeCurrency(currency) + randomPart;
}

/**
 * An id without the payee's device id is from release 0.4.0 or earlier, and matches any currency.
 * @param {import("./messages.js").PaymentRequest} request
 * @param {Currency} currency
 */
export async function matchesCurrency({ requestId, payee }, currency) {
  const deviceId = await computeDeviceId(payee.payeeKey);
  return (
    !requestId.startsWith(deviceId) || requestId.startsWith(deviceId + encodeCurrency(currency))
  );
}

/** @param {string} requestId */
export function getDeviceId(requestId) {
  return requestId.slice(0, 2 * DEVICE_ID_LENGTH);
}

/** @param {string} publicKey */
export async function computeDeviceId(publicKey) {
  return (await computeDigest(decodeHex(publicKey))).slice(0, 2 * DEVICE_ID_LENGTH);
}

/** @param {Currency} currency */
function encodeCurrency({ code, minorUnitDigits }) {
  return (16 * parseInt(code, 36) + minorUnitDigits)
    .toString(16)
    .padStart(2 * CURRENCY_LENGTH, "0");
}
