/** Moving money from the bank balance to an allowance on this phone. */

import { ALLOWANCE } from "../protocol/messages.js";
import { countFreeSerials, isUsable, sumUnspentAmounts } from "./allowances.js";
import { decodeFromBank } from "./bank.js";
import { callWallet, GatewayError } from "./gateway.js";
import { formatAmount, sumAmounts } from "./money.js";
import { signRenewalUnloads } from "./renewal.js";
import {
  hasSentLoad,
  isBehindCounter,
  matchesCounter,
  recordSentLoad,
  writeCounter,
} from "./serial-counter.js";
import { commitSpendings } from "./spending.js";
import { replaceTicketBook } from "./ticket-books.js";
import { canUnload, listPendingUnloads, signUnload, signUnloads } from "./unloading.js";
import { WalletError } from "./wallet-error.js";

/** @import * as api from "../../../types/api.js" */
/** @import { Load } from "../../../types/schema.js" */
/** @import { SyncSession } from "./sync-session.js" */
/** @import { Store } from "./store.js" */

/** The bank checks the wallet's status and its policy before it gives one of these. */
const FUNDING_ERROR_CODES = ["insufficient_funds", "limit_exceeded"];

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
    const { account, bank } = await store.readContext();
    const earlier = account.load;
    // A user who has not seen the outcome of a load and repeats it expects the amount once.
    if (!account.automaticLoad && earlier?.amount === amount && earlier.state !== "refused") return;
    if (isLoadUnfinished(earlier)) throw new WalletError("Your last load is not finished.");
    if (amount > bank.maxCeiling) {
      throw new WalletError(
        `You can load at most ${formatAmount(bank.currency, bank.maxCeiling)} at once.`,
      );
    }
    await store.commitChanges({
      account: { ...account, automaticLoad: undefined, load: { state: "queued", amount } },
    });
  });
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
  await prepareLoad(store, session, "queued");
  if (!(await sendLoad(store, session))) return;
  // A copy of this database may have received the same answer earlier, and used the allowance.
  await (isResumed ? session.exchangeMessages() : session.uploadNewPackets());
}

/**
 * Returns whether the bank has answered a load.
 * @param {Store} store
 * @param {SyncSession} session
 * @returns {Promise<boolean>}
 */
async function sendLoad(store, session) {
  if ((await store.requireSetting("account")).load?.state !== "sent") return false;
  await session.uploadNewPackets();
  // That response may have proved this database a copy, which ends the load.
  const { load } = await store.requireSetting("account");
  if (load?.state !== "sent") return false;
  // The balance may not cover the ceiling until the unloads have settled.
  if ((await listPendingUnloads(store)).length > 0) return false;
  // The answer makes the wallet unload the merged allowances.
  if (load.mergedIds.length > 0 && (await session.mayLackPayments())) return false;
  const isInBalance = session.requireFunds().requestSequence >= load.requestSequence;
  const { amount, ceiling, requestSequence } = load;
  try {
    const body = JSON.stringify({ ceiling });
    const issued = await callWallet(store, "allowances", { body, requestSequence });
    await storeAllowance(
      store,
      session,
      load,
      /** @type {api.IssuedAllowance} */ (issued),
      isInBalance,
    );
  } catch (error) {
    if (!(error instanceof GatewayError && error.isDefinite)) throw error;
    const { code = "" } = error.problem;
    // A daily limit counts the remainders until they are unloaded, so the amount alone may fit.
    const isPlain = code === "policy_violation" && amount > 0;
    if (load.mergedIds.length > 0 && (isPlain || FUNDING_ERROR_CODES.includes(code))) {
      await session.exchangeMessages();
      const { automaticLoad } = await store.requireSetting("account");
      await (automaticLoad && !isPlain
        ? replanAutomaticLoad(store, session, error)
        : prepareLoad(store, session, "sent", isPlain));
      return sendLoad(store, session);
    }
    const unloadText = load.hasUnloaded ? " The money on this phone is back in your balance." : "";
    await store.updateSetting("account", {
      load:
        // A copy of this database has written since, and may have had the answer.
        code === "stale_request_sequence"
          ? { state: "interrupted", amount }
          : { state: "refused", amount, reason: error.message + unloadText },
    });
  }
  return true;
}

/**
 * Fixes the terms of a load. One payment draws on one allowance, so the new one absorbs the
 * remainders of the usable ones. Those stay spendable until it arrives, unless the bank has refused
 * the sent load for want of their escrow.
 * @param {Store} store
 * @param {SyncSession} session
 * @param {"queued" | "sent"} expectedState
 * @param {boolean} isPlain whether to absorb no remainder
 */
async function prepareLoad(store, session, expectedState, isPlain = false) {
  const funds = session.requireFunds();
  await store.runExclusive(async () => {
    const context = await store.readContext();
    const { account, bank, nowMillis } = context;
    if (account.load?.state !== expectedState) return;
    const { amount } = account.load;
    const wasRefused = expectedState === "sent";
    if (!wasRefused && funds.requestSequence > account.requestSequence) {
      // The database is a restored copy, whose original may have sent this load.
      /** @type {Load} */
      const load = { state: "interrupted", amount };
      const { requestSequence } = funds;
      return store.commitChanges({ account: { ...account, requestSequence, load } });
    }
    const availableAmount = Math.min(funds.amount, (bank.maxEscrow ?? Infinity) - funds.escrow);
    const candidates = (await store.database.getAll("allowances")).filter(
      (record) => isUsable(record, bank, nowMillis) && canUnload(context, record),
    );
    const total = amount + sumUnspentAmounts(candidates);
    // If the funds cover the total, a refusal had a cause that unloading would not remove.
    const canMerge =
      !isPlain &&
      !account.automaticLoad?.isPlain &&
      !(await session.mayLackPayments()) &&
      amount <= Math.max(0, availableAmount) &&
      total <= bank.maxCeiling &&
      (!wasRefused || total > availableAmount);
    const merged = canMerge ? candidates : [];
    const [unloaded, replaced] = wasRefused ? [merged, []] : [[], merged];
    const requestSequence = Math.max(funds.requestSequence, account.requestSequence) + 1;
    /** @type {Load} */
    const load = {
      state: "sent",
      amount,
      ceiling: amount + sumUnspentAmounts(merged),
      requestSequence,
      mergedIds: replaced.map((record) => record.allowance.allowanceId),
      mergedAmount: sumUnspentAmounts(replaced),
      hasUnloaded: unloaded.length > 0,
    };
    const settings = { account: { ...account, requestSequence, load } };
    recordSentLoad(account.walletId, requestSequence);
    return commitSpendings(store, await signUnloads(context, unloaded), settings);
  });
}

/**
 * Replaces the kept amount's refused merge by a load that the funds and some unloads cover.
 * @param {Store} store
 * @param {SyncSession} session
 * @param {GatewayError} refusal
 */
async function replanAutomaticLoad(store, session, refusal) {
  const funds = session.requireFunds();
  await store.runExclusive(async () => {
    const context = await store.readContext();
    const { account, bank, nowMillis } = context;
    if (account.load?.state !== "sent") return;
    const candidates = (await store.database.getAll("allowances")).filter(
      (record) => isUsable(record, bank, nowMillis) && canUnload(context, record),
    );
    const total = account.load.amount + sumUnspentAmounts(candidates);
    const escrowHeadroom = (bank.maxEscrow ?? Infinity) - funds.escrow;
    const availableAmount = Math.max(0, Math.min(funds.amount, escrowHeadroom));
    // Unloading would not lift another limit, such as the count of live allowances.
    const lacksFunds = refusal.problem.code === "insufficient_funds" || total > escrowHeadroom;
    const unloads =
      lacksFunds && !(await session.mayLackPayments())
        ? await signRenewalUnloads(context, candidates, total, availableAmount)
        : [];
    const unloadedAmount = sumAmounts(unloads, ({ facts }) => facts.payment.amount);
    const amount = Math.min(account.load.amount, availableAmount) + unloadedAmount;
    if (amount === 0) {
      return store.commitChanges({
        account: { ...account, load: { state: "refused", amount, reason: refusal.message } },
      });
    }
    const merged =
      unloadedAmount > 0 && total <= availableAmount + unloadedAmount ? candidates : [];
    const mergedAmount = merged.length > 0 ? sumUnspentAmounts(merged) - unloadedAmount : 0;
    const requestSequence = Math.max(funds.requestSequence, account.requestSequence) + 1;
    /** @type {Load} */
    const load = {
      state: "sent",
      amount,
      ceiling: amount + mergedAmount,
      requestSequence,
      mergedIds: merged.map((record) => record.allowance.allowanceId),
      mergedAmount,
      hasUnloaded: unloadedAmount > 0,
    };
    recordSentLoad(account.walletId, requestSequence);
    return commitSpendings(store, unloads, { account: { ...account, requestSequence, load } });
  });
}

/**
 * @param {Store} store
 * @param {SyncSession} session
 * @param {Load & { state: "sent" }} sentLoad
 * @param {api.IssuedAllowance} issued
 * @param {boolean} isInBalance whether the stored balance was read after the bank applied the load
 */
async function storeAllowance(store, session, sentLoad, issued, isInBalance) {
  const { amount, ceiling, mergedIds } = sentLoad;
  const mergedAmount = sentLoad.mergedAmount ?? (await computeMergedAmount(store, sentLoad));
  const allowance = await decodeFromBank(store, ALLOWANCE, issued.signed_allowance);
  // If it has paid, a copy of this database has had the answer.
  const isSpendable = !session.isAllowanceUsed(allowance.firstSerial);
  const loadedAtMillis = (await store.readContext()).nowMillis;
  const unused = { allowance, usedSerialCount: 0, spentAmount: 0, isSpendable, loadedAtMillis };
  const record = await replaceTicketBook(store, unused, issued);
  await store.runExclusive(async () => {
    const context = await store.readContext();
    const merged = (await store.database.getAll("allowances")).filter((held) =>
      mergedIds.includes(held.allowance.allowanceId),
    );
    const settings = {
      account: { ...context.account, load: /** @type {Load} */ ({ state: "loaded", amount }) },
    };
    const { balance } = context.account;
    if (balance && !isInBalance) {
      settings.account.balance = { ...balance, amount: Math.max(0, balance.amount - ceiling) };
    }
    // A counter that is ahead shows that this database has forgotten the answer and its payments.
    // Without the record of the load, which 0.6.0 did not write, no counter could show that.
    const isGuarded =
      sentLoad.mergedAmount === undefined ||
      hasSentLoad(context.account.walletId, sentLoad.requestSequence);
    // A copy that has had the answer has also unloaded the merged allowances.
    const isCopy = !isSpendable;
    if (isGuarded && !isCopy && !isBehindCounter(record)) writeCounter(record);
    const unloads = isCopy ? [] : await signUnloads(context, merged);
    // The merged allowances have paid this since the load was sent, and the user did not ask for it.
    const excessAmount = mergedAmount - sumAmounts(unloads, ({ facts }) => facts.payment.amount);
    // Otherwise a copy of this database may have signed under the new allowance too.
    const isCurrent = !isCopy && merged.every(matchesCounter);
    const hasExcess =
      isCurrent && excessAmount > 0 && canUnload(context, record) && countFreeSerials(record) > 1;
    if (hasExcess) unloads.push(await signUnload(context, record, excessAmount));
    const stored = isCopy
      ? [record, ...merged].map((held) => ({ ...held, isSpendable: false }))
      : [record];
    await commitSpendings(store, unloads, settings, (transaction) =>
      (hasExcess ? [] : stored).map((held) => transaction.objectStore("allowances").put(held)),
    );
  });
}

/**
 * Releases before 0.7.0 stored no sum, and may have unloaded before they sent the load.
 * @param {Store} store
 * @param {Load & { state: "sent" }} load
 */
async function computeMergedAmount(store, { amount, ceiling, mergedIds }) {
  const unloads = (await store.database.getAll("payments")).filter(
    ({ direction, payment }) => direction === "unloaded" && mergedIds.includes(payment.allowanceId),
  );
  return ceiling - amount - sumAmounts(unloads, ({ payment }) => payment.amount);
}
