/** Reconciles the stored allowances with the bank's. */

import { decodeHex } from "../protocol/bytes.js";
import { decodeValue } from "../protocol/codec.js";
import { ALLOWANCE } from "../protocol/messages.js";
import { decodeFromBank } from "./bank.js";
import { callWallet } from "./gateway.js";
import { deleteCounter } from "./serial-counter.js";

/** @import * as api from "../../../types/api.js" */
/** @import { AllowanceRecord, Settings } from "../../../types/schema.js" */
/** @import { Store } from "./store.js" */

/**
 * Replaces the signatures, adds the allowances of other phones, and deletes the released and lost.
 * @param {Store} store
 * @param {api.AllowancePage} firstPage
 */
export async function storeAllowanceList(store, firstPage) {
  const entries = await readEntries(store, firstPage);
  const listed = await Promise.all(
    entries
      .filter(({ released }) => !released)
      .map(({ allowance }) => decodeFromBank(store, ALLOWANCE, allowance.signed_allowance)),
  );
  const decidedCounts = new Map(
    entries.map(({ allowance, decided_count }) => [
      decodeValue(ALLOWANCE, decodeHex(allowance.signed_allowance)).allowanceId,
      decided_count,
    ]),
  );
  await store.runExclusive(async () => {
    const account = await store.requireSetting("account");
    const stored = await store.database.getAll("allowances");
    const records = listed.flatMap((allowance) => {
      const known = stored.find((record) => record.allowance.allowanceId === allowance.allowanceId);
      if (known) return { ...known, allowance };
      // It may be the answer to this phone's load, which has yet to arrive.
      if (account.load?.state === "sent") return [];
      return { allowance, usedSerialCount: 0, spentAmount: 0, isSpendable: false };
    });
    const listedIds = listed.map((allowance) => allowance.allowanceId);
    const removed = stored.filter((record) => !listedIds.includes(record.allowance.allowanceId));
    removed.forEach(deleteCounter);
    // Only the statement tells which payments of a released allowance have settled.
    const updated = { ...account, statementVersion: undefined };
    for (const { allowance, usedSerialCount, isSpendable } of removed) {
      // In the bank's sums, a payment that has not settled can hide a forgotten one.
      const payments = await listPayments(store, allowance.allowanceId);
      if (!isSpendable || payments.every(({ state }) => state === "settled")) continue;
      updated.releasedSerials = {
        ...updated.releasedSerials,
        [allowance.allowanceId]: allowance.firstSerial + usedSerialCount,
      };
    }
    const isCopy = removed.some(
      ({ allowance, usedSerialCount, isSpendable }) =>
        isSpendable && (decidedCounts.get(allowance.allowanceId) ?? 0) > usedSerialCount,
    );
    const settings =
      removed.length > 0 ? { account: isCopy ? guardSentLoad(updated) : updated } : {};
    await store.commitChanges(settings, (transaction) => [
      transaction.objectStore("allowances").clear(),
      ...records.map((record) =>
        transaction
          .objectStore("allowances")
          .add({ ...record, isSpendable: record.isSpendable && !isCopy }),
      ),
    ]);
  });
}

/**
 * If the bank has seen more than this phone has spent, the database is a restored copy.
 * @param {Store} store
 * @param {import("../protocol/sync.js").SyncStatus["usages"]} usages
 */
export function storeUsages(store, usages) {
  return store.runExclusive(async () => {
    /** @type {AllowanceRecord[]} */
    const outdated = [];
    let isCopy = false;
    const stored = await store.database.getAll("allowances");
    for (const { allowance, ...held } of stored) {
      const usage = usages.find(({ firstSerial }) => firstSerial === allowance.firstSerial);
      if (!usage) continue;
      const spentAmount = allowance.ceiling - usage.unspentAmount;
      if (usage.decidedCount <= held.usedSerialCount && spentAmount <= held.spentAmount) {
        if (held.mayBeLost) outdated.push({ allowance, ...held, mayBeLost: false });
        continue;
      }
      // A wallet's serials ascend, so a copy that has paid under a later allowance had the earlier.
      const followsSpendable = stored.some(
        ({ isSpendable, allowance: { payerKey, firstSerial } }) =>
          isSpendable && payerKey === allowance.payerKey && firstSerial < allowance.firstSerial,
      );
      isCopy ||=
        held.isSpendable ||
        (followsSpendable &&
          usage.decidedCount > (await listPayments(store, allowance.allowanceId)).length);
      outdated.push({
        allowance,
        usedSerialCount: usage.decidedCount,
        spentAmount,
        isSpendable: false,
      });
    }
    if (outdated.length === 0) return;
    // The forgotten payments may be under any allowance.
    const others = isCopy ? stored : [];
    outdated.unshift(...others.map((record) => ({ ...record, isSpendable: false })));
    // The statement has the payments, but its version does not follow the wallet's own.
    const account = { ...(await store.requireSetting("account")), statementVersion: undefined };
    await store.commitChanges(
      { account: isCopy ? guardSentLoad(account) : account },
      (transaction) => outdated.map((record) => transaction.objectStore("allowances").put(record)),
    );
  });
}

/**
 * Returns the account of a database that has proved to be a copy. Its original may have had the
 * answer to a sent load, so the allowance could not be spent.
 * @param {Settings["account"]} account
 * @returns {Settings["account"]}
 */
export function guardSentLoad(account) {
  const { load } = account;
  if (load?.state !== "sent") return account;
  return { ...account, load: { state: "interrupted", amount: load.amount } };
}

/**
 * @param {Store} store
 * @param {string} allowanceId
 */
function listPayments({ database }, allowanceId) {
  const range = IDBKeyRange.bound([allowanceId, -Infinity], [allowanceId, Infinity]);
  return database.getAllFromIndex("payments", "serial", range);
}

/**
 * @param {Store} store
 * @param {api.AllowancePage} page
 * @returns {Promise<api.AllowancePage["allowances"]>} those of `page` and of the following pages
 */
async function readEntries(store, { allowances, next_serial: nextSerial }) {
  if (nextSerial === undefined) return allowances;
  const nextPage = /** @type {api.AllowancePage} */ (
    await callWallet(store, `allowances?from_serial=${nextSerial}`)
  );
  return [...allowances, ...(await readEntries(store, nextPage))];
}
