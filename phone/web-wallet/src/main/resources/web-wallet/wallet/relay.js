/** Carries packets to the bank and verdicts back, for this phone and for others. */

import { mergeKeys, verifyBankSignature } from "../protocol/bank-keys.js";
import { VERSION } from "../protocol/codec.js";
import { MAX_BUNDLE_ITEM_COUNT, VERDICT } from "../protocol/messages.js";
import { isInDoubt } from "../protocol/restore-epoch.js";
import { DAY_MILLIS, decodePacketHeader } from "../protocol/sealing.js";
import { computeDigest } from "../protocol/signatures.js";
import { computeBalanceChanges } from "./balance.js";
import { keepDoubtfulReceipts } from "./claims.js";
import { applyNewEpochs, stopSpendingLostAllowances } from "./epoch-rollback.js";
import { applyVerdict, isFinal } from "./payment-record.js";
import { discardRevokedVerdicts, replaceRefusedTicket } from "./payments.js";

/** @import { PacketRecord } from "../../../types/schema.js" */
/** @import { Bytes } from "../protocol/bytes.js" */
/** @import { RelayBundle, Verdict } from "../protocol/messages.js" */
/** @import { Store } from "./store.js" */

/** The limit on carried packets, and separately on carried verdicts. */
export const MAX_CARRIED_COUNT = MAX_BUNDLE_ITEM_COUNT;
const VERDICT_SHARING_MILLIS = 7 * DAY_MILLIS;

/** @type {RelayBundle} */
export const EMPTY_BUNDLE = { packets: [], verdicts: [], certificates: [], revocations: [] };

/**
 * Adds the keys, then the verdicts that verify, then the packets, and counts what was new.
 * @param {Store} store
 * @param {RelayBundle} bundle
 * @param {{ isFromGateway?: boolean, isInBalance?: boolean }} source `isInBalance` if the stored
 *   balance was read after the verdicts were decided
 */
export function importBundle(store, bundle, { isFromGateway = false, isInBalance = false } = {}) {
  return store.runExclusive(async () => {
    const known = await store.requireSetting("bank");
    const keys = await mergeKeys(known.keys, bundle);
    const validity = await Promise.all(
      bundle.verdicts.map((verdict) => verifyBankSignature(keys, VERDICT, verdict)),
    );
    const verdicts = bundle.verdicts.filter((_, index) => validity[index]);
    const latestBankTimeMillis = Math.max(
      known.latestBankTimeMillis,
      ...verdicts.map((verdict) => verdict.decidedAtMillis),
    );
    const bank = { ...known, keys, latestBankTimeMillis };
    await store.commitChanges({ bank });
    await applyNewEpochs(store, bank);
    await discardRevokedVerdicts(store, bank);
    // Only the bank can tell whether a restore has kept these.
    const doubtful = verdicts.filter((verdict) => !isFromGateway && isInDoubt(keys, verdict));
    await keepDoubtfulReceipts(store, doubtful);
    return {
      invalidVerdictCount: bundle.verdicts.length - verdicts.length,
      ...(await storeVerdicts(
        store,
        verdicts.filter((verdict) => !doubtful.includes(verdict)),
        isInBalance,
      )),
      ...(await storePackets(store, bundle.packets, latestBankTimeMillis)),
    };
  });
}

/**
 * Returns the packets that need a verdict: the wallet's own, then the carried ones.
 * @param {Store} store
 */
export async function readPacketsByDigest(store) {
  const records = [
    ...(await store.database.getAllFromIndex("payments", "upload")),
    ...(await store.database.getAll("packets")),
  ];
  return new Map(
    records.flatMap(({ packetDigest, packet }) =>
      packetDigest && packet ? [[packetDigest, packet]] : [],
    ),
  );
}

/** @param {Store} store */
export async function listPackets(store) {
  return [...(await readPacketsByDigest(store)).values()];
}

/**
 * Returns the verdicts to pass on, newest first.
 * @param {Store} store
 */
export async function listVerdicts(store) {
  const range = IDBKeyRange.lowerBound(Date.now() - VERDICT_SHARING_MILLIS);
  const records = await store.database.getAllFromIndex("verdicts", "storedAt", range);
  return records.map((record) => record.verdict).reverse();
}

/**
 * A final verdict replaces `retired`.
 * @param {Store} store
 * @param {Verdict[]} verdicts
 */
async function selectNewVerdicts({ database }, verdicts) {
  /** @type {Map<string, Verdict>} */
  const selected = new Map();
  for (const verdict of verdicts) {
    const { subjectType, subject } = verdict;
    const known =
      selected.get(subjectType + subject) ??
      (await database.get("verdicts", [subjectType, subject]))?.verdict;
    if (!known || (isFinal(verdict) && !isFinal(known))) {
      selected.set(subjectType + subject, verdict);
    }
  }
  return [...selected.values()];
}

/**
 * @param {Store} store
 * @param {Verdict[]} verdicts verified
 * @param {boolean} isInBalance
 */
async function storeVerdicts(store, verdicts, isInBalance) {
  if (verdicts.length === 0) return { verdictCount: 0, settledCount: 0, rejectedCount: 0 };
  const { database } = store;
  const payments = await decidePayments(store, verdicts);
  const forged = payments.filter(({ verdict }) => verdict?.outcome === "forged");
  await stopSpendingLostAllowances(store, (id) =>
    forged.some(({ payment }) => payment.allowanceId === id),
  );
  const decidedPackets = (await database.getAll("packets")).filter((record) =>
    verdicts.some(
      ({ subjectType, subject }) =>
        subject === (subjectType === "payment" ? record.paymentId : record.packetDigest),
    ),
  );
  const newVerdicts = await selectNewVerdicts(store, verdicts);
  const storedKeys = await database.getAllKeysFromIndex("verdicts", "storedAt");
  const excessCount = Math.max(0, storedKeys.length + newVerdicts.length - MAX_CARRIED_COUNT);
  const storedAtMillis = Date.now();
  const settings = isInBalance ? {} : await computeBalanceChanges(store, payments);
  await store.commitChanges(settings, (transaction) => [
    ...payments.map((record) => transaction.objectStore("payments").put(record)),
    ...decidedPackets.map((record) =>
      transaction.objectStore("packets").delete(record.packetDigest),
    ),
    ...storedKeys
      .slice(0, excessCount)
      .map((key) => transaction.objectStore("verdicts").delete(key)),
    ...newVerdicts.map((verdict) =>
      transaction.objectStore("verdicts").put({ verdict, storedAtMillis }),
    ),
  ]);
  return {
    verdictCount: newVerdicts.length,
    settledCount: payments.filter((record) => record.state === "settled").length,
    rejectedCount: payments.filter((record) => record.state === "rejected").length,
  };
}

/**
 * Returns the new records of the wallet's own payments that `verdicts` change.
 * @param {Store} store
 * @param {Verdict[]} verdicts
 */
async function decidePayments(store, verdicts) {
  const { database } = store;
  const bank = await store.requireSetting("bank");
  /** @type {Map<string, import("../../../types/schema.js").PaymentRecord>} */
  const changed = new Map();
  for (const verdict of verdicts) {
    const stored = await (verdict.subjectType === "payment"
      ? database.get("payments", verdict.subject)
      : database.getFromIndex("payments", "packetDigest", verdict.subject));
    if (!stored) continue;
    const current = changed.get(stored.paymentId) ?? stored;
    const record =
      (await replaceRefusedTicket(bank, current, verdict)) ?? applyVerdict(current, verdict);
    if (record !== stored) changed.set(record.paymentId, record);
  }
  return [...changed.values()];
}

/**
 * A full store refuses new packets, so that no sender can evict another's. A packet is deleted to
 * make space only once the bank has stated a time past its drop day.
 * @param {Store} store
 * @param {Bytes[]} packets
 * @param {number} latestBankTimeMillis
 */
async function storePackets(store, packets, latestBankTimeMillis) {
  if (packets.length === 0) return { packetCount: 0, refusedPacketCount: 0 };
  /** @type {Map<string, PacketRecord>} */
  const unknown = new Map();
  for (const packet of packets.filter(([version]) => version === VERSION)) {
    const { paymentId } = decodePacketHeader(packet);
    const record = { packet, paymentId, packetDigest: await computeDigest(packet) };
    if (!(await isKnownPacket(store, record))) unknown.set(record.packetDigest, record);
  }
  const carried = await store.database.getAll("packets");
  const expired = carried
    .filter(
      (record) => decodePacketHeader(record.packet).dropDay * DAY_MILLIS <= latestBankTimeMillis,
    )
    .slice(0, Math.max(0, carried.length + unknown.size - MAX_CARRIED_COUNT));
  const added = [...unknown.values()].slice(0, MAX_CARRIED_COUNT - carried.length + expired.length);
  await store.commitChanges({}, (transaction) => [
    ...expired.map((record) => transaction.objectStore("packets").delete(record.packetDigest)),
    ...added.map((record) => transaction.objectStore("packets").add(record)),
  ]);
  return { packetCount: added.length, refusedPacketCount: unknown.size - added.length };
}

/**
 * @param {Store} store
 * @param {PacketRecord} record
 */
async function isKnownPacket({ database }, { packetDigest, paymentId }) {
  const counts = await Promise.all([
    database.count("packets", packetDigest),
    database.countFromIndex("payments", "packetDigest", packetDigest),
    database.count("verdicts", ["packet", packetDigest]),
    database.count("verdicts", ["payment", paymentId]),
  ]);
  return counts.some((count) => count > 0);
}
