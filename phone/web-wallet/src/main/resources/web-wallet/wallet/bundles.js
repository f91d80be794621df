/** Divides what a phone passes on into bundles that can each be verified alone, in any order. */

import { EPOCH_KEY_ID_OFFSET } from "../protocol/restore-epoch.js";
import { EMPTY_BUNDLE } from "./relay.js";

/** @import { BankKeys } from "../protocol/bank-keys.js" */
/** @import { RelayBundle } from "../protocol/messages.js" */

/** The item counts that keep a bundle's QR code about as dense as a payment's. */
const QR_CODE_CAPACITY = { packetCount: 2, verdictCount: 5, revocationCount: 10 };

/** The newest revocations of signing keys, and the newest epochs, that accompany each packet. */
const PACKET_REVOCATION_COUNT = 3;
const PACKET_EPOCH_COUNT = 2;

/** @type {<T extends { purpose: string, keyId: number }>(items: T[], count: number) => T[]} */
const selectNewestSigning = (items, count) =>
  items
    .filter(({ purpose }) => purpose === "signing")
    .sort((a, b) => b.keyId - a.keyId)
    .slice(0, count);

/** @type {<T>(items: T[], chunkSize: number) => T[][]} */
export const splitIntoChunks = (items, chunkSize) =>
  Array.from({ length: Math.ceil(items.length / chunkSize) }, (_, index) =>
    items.slice(index * chunkSize, (index + 1) * chunkSize),
  );

/**
 * Returns a bundle with the certificates that its verdicts need, and the epochs that those start.
 * A carrier drops a packet whose verdict it holds, so packets travel with the revocations and
 * epochs that invalidate such a verdict.
 * @param {BankKeys} keys
 * @param {Partial<RelayBundle>} items
 * @returns {RelayBundle}
 */
export function createBundle(keys, items) {
  const keyIds = new Set(items.verdicts?.map((verdict) => verdict.signingKeyId));
  const { epochs, revocations } = items.packets?.length
    ? selectInvalidations(keys)
    : { epochs: [], revocations: [] };
  const certificates = keys.certificates.filter(
    (key) => key.purpose === "signing" && keyIds.has(key.keyId % EPOCH_KEY_ID_OFFSET),
  );
  return {
    ...EMPTY_BUNDLE,
    ...items,
    certificates: [...new Set([...certificates, ...epochs])],
    revocations: [...new Set([...(items.revocations ?? []), ...revocations])],
  };
}

/** @param {BankKeys} keys */
function selectInvalidations({ certificates, revocations }) {
  const epochs = certificates.filter(({ keyId }) => keyId >= EPOCH_KEY_ID_OFFSET);
  return {
    epochs: selectNewestSigning(epochs, PACKET_EPOCH_COUNT),
    revocations: selectNewestSigning(revocations, PACKET_REVOCATION_COUNT),
  };
}

/**
 * @param {BankKeys} keys
 * @param {Pick<RelayBundle, "packets" | "verdicts" | "revocations">} items
 */
export function createQrBundles(keys, items) {
  const { verdictCount, revocationCount } = QR_CODE_CAPACITY;
  const invalidationCount = Object.values(selectInvalidations(keys)).flat().length;
  const packetCount = invalidationCount > 1 ? 1 : QR_CODE_CAPACITY.packetCount;
  return [
    ...splitIntoChunks(items.packets, packetCount).map((packets) => ({ packets })),
    ...splitIntoChunks(items.verdicts, verdictCount).map((verdicts) => ({ verdicts })),
    ...splitIntoChunks(items.revocations, revocationCount).map((revocations) => ({ revocations })),
  ].map((chunk) => createBundle(keys, chunk));
}
