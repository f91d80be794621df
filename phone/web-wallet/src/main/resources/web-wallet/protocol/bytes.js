/** Byte strings and their text forms. */

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

const BASE32_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";

/** Bytes or text that are not a valid encoding. */
export class FormatError extends Error {}

/** @param {(Uint8Array | number[])[]} parts */
export function concatBytes(...parts) {
  const bytes = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/** @param {number} length */
export function generateBytes(length) {
  return crypto.getRandomValues(new Uint8Array(length));
}

/** @param {string} text */
export function encodeUtf8(text) {
  return new TextEncoder().encode(text);
}

/** @param {Uint8Array} bytes */
export function encodeHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {string} text */
export function decodeHex(text) {
  if (text.length % 2 !== 0 || /[^0-9a-f]/.test(text)) {
    throw new FormatError(`expected lowercase hexadecimal, got "${text.slice(0, 32)}"`);
  }
  return Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

/** @param {Uint8Array} bytes */
export function encodeBase64Url(bytes) {
  const base64 = btoa(String.fromCharCode(...bytes));
  return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** @param {string} text */
export function decodeBase64Url(text) {
  const binary = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(binary, (character) => character.charCodeAt(0));
}

/** @param {Uint8Array} bytes */
export function encodeBase32(bytes) {
  const bits = Array.from(bytes, (byte) => byte.toString(2).padStart(8, "0")).join("");
  const groups = bits.match(/.{1,5}/g) ?? [];
  return groups.map((group) => BASE32_ALPHABET[parseInt(group.padEnd(5, "0"), 2)]).join("");
}

/** @param {string} text in upper case, without padding */
export function decodeBase32(text) {
  const bits = Array.from(text, (character) => {
    const value = BASE32_ALPHABET.indexOf(character);
    if (value < 0) throw new FormatError(`"${character}" is not a base32 character`);
    return value.toString(2).padStart(5, "0");
  }).join("");
  return Uint8Array.from(bits.match(/.{8}/g) ?? [], (group) => parseInt(group, 2));
}
