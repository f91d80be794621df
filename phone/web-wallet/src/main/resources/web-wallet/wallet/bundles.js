/** Divides what a phone passes on into bundles that can each be verified alone, in any order. */

import { EPOCH_KEY_ID_OFFSET } from "../protocol/restore-epoch.js";
import { EMPTY_BUNDLE } from "./relay.js";

/** @import { BankKeys } from "../protocol/bank-keys.js" */
/** @import { RelayBundle } from "../protocol/messages.js" */

/** The item counts that keep a bundle's QR code about as dense as a payment's. */
const QR_CODE_CAPACITY = { packetCount: 2, verdictCount: 5, revocationCount: 10 };

/** @type {<T>(items: T[], chunkSize: number) => T[][]} */
export const splitIntoChunks = (items, chunkSize) =>
  Array.from({ length: Math.ceil(items.length / chunkSize) }, (_, index) =>
    items.slice(index * chunkSize, (index + 1) * chunkSize),
  );

/**
 * Returns a bundle with the certificates that its verdicts need, and the epochs that those start.
 * @param {BankKeys} keys
 * @param {Partial<RelayBundle>} items
 * @returns {RelayBundle}
 */
export function createBundle(keys, items) {
  const keyIds = new Set(items.verdicts?.map((verdict) => verdict.signingKeyId));
  const certificates = keys.certificates.filter(
    (key) => key.purpose === "signing" && keyIds.has(key.keyId % EPOCH_KEY_ID_OFFSET),
  );
  return { ...EMPTY_BUNDLE, ...items, certificates };
}

/**
 * @param {BankKeys} keys
 * @param {Pick<RelayBundle, "packets" | "verdicts" | "revocations">} items
 */
export function createQrBundles(keys, items) {
  const { packetCount, verdictCount, revocationCount } = QR_CODE_CAPACITY;
  return [
    ...splitIntoChunks(items.packets, packetCount).map((packets) => ({ packets })),
    ...splitIntoChunks(items.verdicts, verdictCount).map((verdicts) => ({ verdicts })),
    ...splitIntoChunks(items.revocations, revocationCount).map((revocations) => ({ revocations })),
  ].map((chunk) => createBundle(keys, chunk));
}
