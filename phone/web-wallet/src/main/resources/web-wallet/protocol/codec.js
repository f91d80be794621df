/** The field types of the protocol, and combinators that derive a message's codec from them. */

import { concatBytes, decodeHex, encodeHex, encodeUtf8, FormatError } from "./bytes.js";

/** @import { Bytes } from "./bytes.js" */

/**
 * @template T
 * @typedef {{ read(takeBytes: (length: number) => Bytes): T, encode(value: T): Bytes }} Codec
 */

/**
 * @template C
 * @typedef {C extends Codec<infer T> ? T : never} Decoded
 */

export const VERSION = 1;

/**
 * @template T
 * @param {Codec<T>} codec
 * @param {Bytes} encoded exactly one value
 */
export function decodeValue(codec, encoded) {
  let offset = 0;
  const value = codec.read((length) => {
    offset += length;
    if (offset > encoded.length) throw new FormatError(`it ends after ${encoded.length} bytes`);
    return encoded.slice(offset - length, offset);
  });
  if (offset < encoded.length) throw new FormatError(`${encoded.length - offset} trailing bytes`);
  return value;
}

/**
 * @template A, B
 * @param {Codec<A>} codec
 * @param {(value: A) => B} convertDecoded
 * @param {(value: B) => A} convertToEncode
 * @returns {Codec<B>}
 */
export function mapCodec(codec, convertDecoded, convertToEncode) {
  return {
    read: (takeBytes) => convertDecoded(codec.read(takeBytes)),
    encode: (value) => codec.encode(convertToEncode(value)),
  };
}

/**
 * @template T
 * @param {Codec<T>} codec
 * @param {string} expected describes the valid values
 * @param {(value: T) => boolean} isValid
 */
export function restrictCodec(codec, expected, isValid) {
  const checkValue = (/** @type {T} */ value) => {
    if (isValid(value)) return value;
    throw new FormatError(`expected ${expected}, got ${JSON.stringify(value).slice(0, 40)}`);
  };
  return mapCodec(codec, checkValue, checkValue);
}

/** @type {(codec: Codec<number>, min: number, max: number) => Codec<number>} */
export const restrictRange = (codec, min, max) =>
  restrictCodec(codec, `${min} to ${max}`, (value) => value >= min && value <= max);

/** @type {(length: number) => Codec<Bytes>} */
export const defineBytes = (length) => ({
  read: (takeBytes) => takeBytes(length),
  encode: (value) => value,
});

/**
 * Identifiers are strings in memory, so that they compare by value and serve as keys.
 * @param {number} length in bytes
 */
export const defineHex = (length) => mapCodec(defineBytes(length), encodeHex, decodeHex);

/** @param {number} length in bytes. Only 8 bytes have a sign. */
function defineBigInteger(length) {
  return mapCodec(
    defineHex(length),
    (hex) => BigInt.asIntN(64, BigInt(`0x${hex}`)),
    (value) =>
      BigInt.asUintN(8 * length, value)
        .toString(16)
        .padStart(2 * length, "0"),
  );
}

/** @param {number} length in bytes */
function defineInteger(length) {
  const codec = mapCodec(defineBigInteger(length), Number, (value) => BigInt(value));
  return restrictCodec(codec, "an integer of at most 53 bits", Number.isSafeInteger);
}

export const U8 = defineInteger(1);
export const U16 = defineInteger(2);
export const U32 = defineInteger(4);
export const I64 = defineInteger(8);

/** For a field whose range nobody checks. A value beyond 53 bits stays a `bigint`. */
export const UNRESTRICTED_I64 = mapCodec(
  defineBigInteger(8),
  (value) => (Number.isSafeInteger(Number(value)) ? Number(value) : value),
  (value) => BigInt(value),
);

export const BOOLEAN = mapCodec(restrictRange(U8, 0, 1), Boolean, Number);

/** @type {(length: Codec<number>) => Codec<Bytes>} */
export const definePrefixedBytes = (length) => ({
  read: (takeBytes) => takeBytes(length.read(takeBytes)),
  encode: (value) => concatBytes(length.encode(value.length), value),
});

export const LENGTH_PREFIXED_BYTES = definePrefixedBytes(U16);

export const TEXT = mapCodec(LENGTH_PREFIXED_BYTES, decodeUtf8, encodeUtf8);

/** @param {Bytes} bytes */
function decodeUtf8(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch (cause) {
    throw new FormatError("text is not well-formed UTF-8", { cause });
  }
}

/**
 * @template {string} T
 * @param {number} firstCode
 * @param {T[]} names in the order of their codes
 * @returns {Codec<T>}
 */
export function defineEnum(firstCode, names) {
  return mapCodec(
    restrictRange(U8, firstCode, firstCode + names.length - 1),
    (code) => /** @type {T} */ (names[code - firstCode]),
    (name) => firstCode + names.indexOf(name),
  );
}

/**
 * @template T
 * @param {Codec<T>} codec
 * @returns {Codec<T | undefined>}
 */
export function defineOptional(codec) {
  return {
    read: (takeBytes) => (BOOLEAN.read(takeBytes) ? codec.read(takeBytes) : undefined),
    encode: (value) =>
      value === undefined ? concatBytes([0]) : concatBytes([1], codec.encode(value)),
  };
}

/**
 * @template T
 * @param {Codec<T>} item
 * @param {number} maxCount
 * @returns {Codec<T[]>}
 */
export function defineList(item, maxCount) {
  const count = restrictRange(U16, 0, maxCount);
  return {
    read: (takeBytes) => Array.from({ length: count.read(takeBytes) }, () => item.read(takeBytes)),
    encode: (values) => concatBytes(count.encode(values.length), ...values.map(item.encode)),
  };
}

/**
 * @template {Record<string, unknown>} T
 * @param {number[]} prefix the version, and the type if the message has one
 * @param {{ [K in keyof T]: Codec<T[K]> }} fields in wire order
 * @returns {Codec<T>}
 */
export function defineMessage(prefix, fields) {
  const entries = Object.entries(/** @type {Record<string, Codec<unknown>>} */ (fields));
  return {
    read(takeBytes) {
      prefix.forEach((expected, index) => {
        const actual = U8.read(takeBytes);
        if (actual !== expected) {
          throw new FormatError(`unknown ${index === 0 ? "version" : "type"} ${actual}`);
        }
      });
      const values = entries.map(([name, field]) => [name, field.read(takeBytes)]);
      return /** @type {T} */ (Object.fromEntries(values));
    },
    encode: (value) =>
      concatBytes(prefix, ...entries.map(([name, field]) => field.encode(value[name]))),
  };
}

/**
 * @template T
 * @typedef {Codec<T & { signature: Bytes }> & { label: string, body: Codec<T> }} SignedCodec
 */

/**
 * @template T
 * @param {string} label
 * @param {Codec<T>} body everything before the signature
 * @returns {SignedCodec<T>}
 */
export function defineSigned(label, body) {
  return {
    label,
    body,
    read: (takeBytes) => ({ ...body.read(takeBytes), signature: takeBytes(64) }),
    encode: (value) => concatBytes(body.encode(value), value.signature),
  };
}
