/** The stored bank balance, which never contradicts a receipt that the phone holds. */

import { createClock } from "./clock.js";

/** @import { PaymentRecord, Settings } from "../../../types/schema.js" */
/** @import { SyncBalance } from "../protocol/sync.js" */
/** @import { Store } from "./store.js" */

/** @param {Store} store */
export function countSettledPayments({ database }) {
  return database.countFromIndex("payments", "state", "settled");
}

/**
 * Stores the balance and the bank's time. A receipt that a relay has brought since the request was
 * sent may be later than the balance.
 * @param {Store} store
 * @param {SyncBalance} funds
 * @param {number} settledCount the result of `countSettledPayments` before the request
 */
export function storeBalance(store, funds, settledCount) {
  const { amount, isLowerBound, bankTimeMillis } = funds;
  return store.runExclusive(async () => {
    const { account, bank } = await store.readContext();
    const balance = {
      amount,
      isLowerBound: isLowerBound || (await countSettledPayments(store)) > settledCount,
      readAtMillis: bankTimeMillis,
    };
    // A queued load must first see the difference, which reveals a restored database.
    const requestSequence = Math.max(
      account.requestSequence,
      account.load?.state === "queued" ? 0 : funds.requestSequence,
    );
    // Only the statement has the payments of a forgotten load once its allowance is released.
    const isBehind = funds.requestSequence > account.requestSequence;
    const statementVersion = isBehind ? undefined : account.statementVersion;
    await store.commitChanges({
      account: { ...account, balance, requestSequence, statementVersion, isLockedOut: false },
      bank: { ...bank, ...createClock(bankTimeMillis) },
    });
  });
}

/**
 * Returns the settings to commit with `records`. If one is a credit that the stored balance may
 * lack, that becomes a lower bound. The caller holds the store's lock.
 * @param {Store} store
 * @param {PaymentRecord[]} records with new verdicts
 * @returns {Promise<Partial<Settings>>}
 */
export async function computeBalanceChanges(store, records) {
  const account = await store.getSetting("account");
  const hasNewCredit = records.some(
    ({ state, direction, isOnStatement }) =>
      state === "settled" && direction !== "sent" && !isOnStatement,
  );
  return hasNewCredit && account?.balance
    ? { account: { ...account, balance: { ...account.balance, isLowerBound: true } } }
    : {};
}
