/** Keeps a chosen amount loaded. The rules are in docs/phones/wallet-rules.md. */

import { isUsable, sumUnspentAmounts } from "./allowances.js";
import { finishLoad, isLoadUnfinished } from "./loads.js";
import { isEnding, MAX_ALLOWANCE_COUNT } from "./renewal.js";
import { commitSpendings } from "./spending.js";
import { canUnload, signUnloads } from "./unloading.js";

/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { SyncSession } from "./sync-session.js" */
/** @import { Context, Store } from "./store.js" */

/** Each load costs the bank an allowance, so a smaller shortfall than a tenth waits. */
const TOLERANCE_DIVISOR = 10;
const RETRY_DELAY_MILLIS = 15 * 60_000;

/**
 * @param {Store} store
 * @param {number | undefined} amount
 */
export function setKeptAmount(store, amount) {
  return store.updateSetting("account", { kept: amount ? { amount } : undefined });
}

/**
 * Returns whether the phone is short of its kept amount, or soon will be.
 * @param {Context} context
 * @param {AllowanceRecord[]} records
 */
export function isShortOfKeptAmount(context, records) {
  const amount = context.account.kept?.amount ?? 0;
  const usable = listUsable(context, records);
  const lasting = usable.filter((record) => !isEnding(context, record));
  return (
    amount > 0 &&
    (usable.some((record) => isEnding(context, record) && canUnload(context, record)) ||
      amount - sumUnspentAmounts(lasting) >= Math.max(1, Math.floor(amount / TOLERANCE_DIVISOR)))
  );
}

/**
 * Makes the load that is due, if any. It borrows `account.load` from a finished load of the user.
 * @param {Store} store
 * @param {SyncSession} session has read the balance and the allowances
 */
export async function restoreKeptAmount(store, session) {
  await endAutomaticLoad(store);
  const context = await store.readContext();
  const { account, nowMillis } = context;
  if (
    isLoadUnfinished(account.load) ||
    nowMillis < (account.kept?.retryAtMillis ?? 0) ||
    !isShortOfKeptAmount(context, await store.database.getAll("allowances")) ||
    (await session.mayLackPayments())
  ) {
    return;
  }
  if (await unloadExpiredMoney(store)) {
    await session.uploadNewPackets();
    await session.exchangeMessages();
  }
  if (!(await runAutomaticLoad(store, session))) return;
  // A renewal that the balance cannot fund takes two loads.
  const records = listUsable(context, await store.database.getAll("allowances"));
  if (records.some((record) => isEnding(context, record) && canUnload(context, record))) {
    await session.exchangeMessages();
    await runAutomaticLoad(store, session);
  }
}

/**
 * Returns whether the bank has issued an allowance.
 * @param {Store} store
 * @param {SyncSession} session
 */
async function runAutomaticLoad(store, session) {
  await queueAutomaticLoad(store, session.requireFunds());
  await finishLoad(store, session);
  const { automaticLoad, load } = await store.requireSetting("account");
  await endAutomaticLoad(store);
  return automaticLoad !== undefined && load?.state === "loaded";
}

/**
 * The balance may need that money for the load. Returns whether there was any.
 * @param {Store} store
 */
function unloadExpiredMoney(store) {
  return store.runExclusive(async () => {
    const context = await store.readContext();
    const expired = (await store.database.getAll("allowances")).filter(
      (record) => record.allowance.expiresAtMillis < context.nowMillis,
    );
    const unloads = await signUnloads(context, expired);
    await commitSpendings(store, unloads, {});
    return unloads.length > 0;
  });
}

/**
 * @param {Store} store
 * @param {{ amount: number, escrow: number }} funds
 */
function queueAutomaticLoad(store, funds) {
  return store.runExclusive(async () => {
    const context = await store.readContext();
    const { account, bank } = context;
    if (!account.kept || isLoadUnfinished(account.load)) return;
    const usable = listUsable(context, await store.database.getAll("allowances"));
    const mergeable = usable.filter((record) => canUnload(context, record));
    const mergeableAmount = sumUnspentAmounts(mergeable);
    const fixed = usable.filter((held) => !mergeable.includes(held) && !isEnding(context, held));
    const mustMerge =
      mergeableAmount <= bank.maxCeiling &&
      (mergeable.length > MAX_ALLOWANCE_COUNT || mergeable.some((held) => isEnding(context, held)));
    const availableAmount = Math.min(funds.amount, (bank.maxEscrow ?? Infinity) - funds.escrow);
    const amount = Math.max(
      0,
      Math.min(
        account.kept.amount - mergeableAmount - sumUnspentAmounts(fixed),
        availableAmount,
        bank.maxCeiling - (mustMerge ? mergeableAmount : 0),
      ),
    );
    if (amount === 0 && !mustMerge) return;
    // Such a merge would have to unload first, and the signal may end before the load.
    const isPlain = !mustMerge && amount + mergeableAmount > availableAmount;
    const automaticLoad = { isPlain, displacedLoad: account.load };
    await store.commitChanges({
      account: { ...account, automaticLoad, load: { state: "queued", amount } },
    });
  });
}

/**
 * Nobody dismisses the outcome of an automatic load. A refused one is not repeated at once.
 * @param {Store} store
 */
function endAutomaticLoad(store) {
  return store.runExclusive(async () => {
    const { account, nowMillis } = await store.readContext();
    const { automaticLoad, load, kept } = account;
    if (!automaticLoad || isLoadUnfinished(load)) return;
    const retryAtMillis = load?.state === "refused" ? nowMillis + RETRY_DELAY_MILLIS : undefined;
    await store.commitChanges({
      account: {
        ...account,
        automaticLoad: undefined,
        load: automaticLoad.displacedLoad,
        kept: kept && { ...kept, retryAtMillis },
      },
    });
  });
}

/**
 * @param {Context} context
 * @param {AllowanceRecord[]} records
 */
function listUsable({ bank, nowMillis }, records) {
  return records.filter(
    (record) => isUsable(record, bank, nowMillis) && sumUnspentAmounts([record]) > 0,
  );
}
