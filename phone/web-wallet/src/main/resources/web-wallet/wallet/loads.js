/** Moving money from the bank balance to an allowance on this phone. */

import { ALLOWANCE } from "../protocol/messages.js";
import { isUsable, sumUnspentAmounts } from "./allowances.js";
import { decodeFromBank } from "./bank.js";
import { callWallet, GatewayError } from "./gateway.js";
import { formatAmount } from "./money.js";
import { writeCounter } from "./serial-counter.js";
import { commitSpendings } from "./spending.js";
import { replaceTicketBook } from "./ticket-books.js";
import { canUnload, listPendingUnloads, signUnloads } from "./unloading.js";
import { WalletError } from "./wallet-error.js";

/** @import * as api from "../../../types/api.js" */
/** @import { AllowanceRecord, Load } from "../../../types/schema.js" */
/** @import { SyncBalance } from "../protocol/sync.js" */
/** @import { SyncSession } from "./sync-session.js" */
/** @import { Context, Store } from "./store.js" */

const RETRY_WINDOW_MILLIS = 60 * 60_000;

/** @param {Load | undefined} load */
export function isLoadUnfinished(load) {
  return load?.state === "queued" || load?.state === "sent";
}

/**
 * Stores a load for the next synchronization, which records its outcome in `account.load`. So the
 * user never waits for the network, and never has to guess whether to repeat a load.
 * @param {Store} store
 * @param {number} amount
 */
export function queueLoad(store, amount) {
  return store.runExclusive(async () => {
    const context = await store.readContext();
    const { account, bank } = context;
    const earlier = findReportableLoad(context);
    // A user who has not seen the outcome of a load and repeats it expects the amount once.
    if (earlier?.amount === amount && earlier.state !== "refused") return;
    if (isLoadUnfinished(earlier)) throw new WalletError("Your last load is not finished.");
    if (amount > bank.maxCeiling) {
      throw new WalletError(
        `You can load at most ${formatAmount(bank.currency, bank.maxCeiling)} at once.`,
      );
    }
    await store.commitChanges({ account: { ...account, load: { state: "queued", amount } } });
  });
}

/**
 * Returns the load that is unfinished, or whose outcome the user has yet to dismiss.
 * @param {Context} context
 */
export function findReportableLoad({ account: { load }, nowMillis }) {
  const isOld = load?.state === "loaded" && nowMillis > load.loadedAtMillis + RETRY_WINDOW_MILLIS;
  return isOld ? undefined : load;
}

/**
 * Cancels a queued load, or dismisses the outcome of a finished one.
 * @param {Store} store
 * @param {Exclude<Load["state"], "sent">} expectedState the state that the user saw
 */
export function discardLoad(store, expectedState) {
  return store.runExclusive(async () => {
    const { load, ...account } = await store.requireSetting("account");
    if (load && load.state !== expectedState) {
      throw new WalletError("It is too late to cancel: the load has been sent to the bank.");
    }
    await store.commitChanges({ account });
  });
}

/**
 * Sends the unfinished load, if there is one.
 * @param {Store} store
 * @param {SyncSession} session has read the balance and the allowances
 */
export async function finishLoad(store, session) {
  const isResumed = (await store.requireSetting("account")).load?.state === "sent";
  await prepareLoad(store, session.requireFunds());
  const { load } = await store.requireSetting("account");
  if (load?.state !== "sent") return;
  await session.uploadNewPackets();
  // The balance may not cover the ceiling until the unloads have settled.
  if ((await listPendingUnloads(store)).length > 0) return;
  const isInBalance = session.requireFunds().requestSequence >= load.requestSequence;
  const { amount, ceiling, requestSequence } = load;
  try {
    const body = JSON.stringify({ ceiling });
    const issued = await callWallet(store, "allowances", { body, requestSequence });
    await storeAllowance(store, load, /** @type {api.IssuedAllowance} */ (issued), isInBalance);
  } catch (error) {
    if (!(error instanceof GatewayError && error.isDefinite)) throw error;
    await store.updateSetting("account", {
      load: { state: "refused", amount, reason: error.message },
    });
  }
  // A copy of this database may have received the same answer earlier, and used the allowance.
  await (isResumed ? session.exchangeMessages() : session.uploadNewPackets());
}

/**
 * Fixes a queued load. One payment draws on one allowance, so the new one absorbs the remainders of
 * the usable ones. Those stay spendable until it arrives, unless the bank needs their escrow for it.
 * @param {Store} store
 * @param {SyncBalance} funds
 */
async function prepareLoad(store, funds) {
  await store.runExclusive(async () => {
    const context = await store.readContext();
    const { account, bank, nowMillis } = context;
    if (account.load?.state !== "queued") return;
    const { amount } = account.load;
    const availableAmount = Math.min(funds.amount, (bank.maxEscrow ?? Infinity) - funds.escrow);
    const candidates = (await store.database.getAll("allowances")).filter(
      (record) => isUsable(record, bank, nowMillis) && canUnload(context, record),
    );
    const canMerge =
      amount <= availableAmount && amount + sumUnspentAmounts(candidates) <= bank.maxCeiling;
    const merged = canMerge ? candidates : [];
    const ceiling = amount + sumUnspentAmounts(merged);
    const requestSequence = Math.max(funds.requestSequence, account.requestSequence) + 1;
    const mergedIds = merged.map((record) => record.allowance.allowanceId);
    /** @type {Load} */
    const load = { state: "sent", amount, ceiling, requestSequence, mergedIds };
    const unloads = ceiling > availableAmount ? await signUnloads(context, merged) : [];
    await commitSpendings(store, unloads, { account: { ...account, requestSequence, load } });
  });
}

/**
 * @param {Store} store
 * @param {Load & { state: "sent" }} sentLoad
 * @param {api.IssuedAllowance} issued
 * @param {boolean} isInBalance whether the stored balance was read after the bank applied the load
 */
async function storeAllowance(store, { amount, ceiling, mergedIds }, issued, isInBalance) {
  const allowance = await decodeFromBank(store, ALLOWANCE, issued.signed_allowance);
  const unused = { allowance, usedSerialCount: 0, spentAmount: 0, isSpendable: true };
  const record = await replaceTicketBook(store, unused, issued);
  await store.runExclusive(async () => {
    const context = await store.readContext();
    const merged = (await store.database.getAll("allowances")).filter((held) =>
      mergedIds.includes(held.allowance.allowanceId),
    );
    /** @type {Load} */
    const load = { state: "loaded", amount, loadedAtMillis: context.nowMillis };
    const settings = { account: { ...context.account, load } };
    const { balance } = context.account;
    if (balance && !isInBalance) {
      settings.account.balance = { ...balance, amount: Math.max(0, balance.amount - ceiling) };
    }
    writeCounter(record);
    await commitSpendings(store, await signUnloads(context, merged), settings, (transaction) => [
      transaction.objectStore("allowances").put(record),
    ]);
  });
}
