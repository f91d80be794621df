/** Synchronization with the bank. */

import { runOnline } from "./bank.js";
import { fileClaims } from "./claims.js";
import { exchangeDeclines } from "./declines.js";
import { stopSpendingLostAllowances } from "./epoch-rollback.js";
import { GatewayError, isUnavailable } from "./gateway.js";
import { restoreKeptAmount } from "./kept-amount.js";
import { finishLoad, isLoadUnfinished } from "./loads.js";
import { isLostRefund, queueDueRefunds, sendQueuedRefunds } from "./refunds.js";
import { endAbandonedSales } from "./sales.js";
import { commitSpendings } from "./spending.js";
import { SyncSession } from "./sync-session.js";
import { refreshTicketBooks } from "./ticket-books.js";
import { signUnloads } from "./unloading.js";
import { WalletError } from "./wallet-error.js";

/** @import { Store } from "./store.js" */

/**
 * Uploads all packets, and refreshes what the phone knows from the bank. Each step stores its
 * result, so the next call continues an interrupted one.
 * @param {Store} store
 * @param {() => void} onProgress called when less is left to do than before
 */
export function synchronizeWallet(store, onProgress = () => {}) {
  return runOnline(store, async () => {
    const session = new SyncSession(store, onProgress);
    await session.exchangeMessages();
    if (!(await store.getSetting("account"))) return;
    // Before a refusal is thrown, because a claim needs no credential.
    await fileClaims(store);
    try {
      await synchronizeAccount(store, session);
    } catch (error) {
      if (error instanceof GatewayError && error.problem.code === "unauthenticated") {
        await store.updateSetting("account", { isLockedOut: true });
        // A bank that has lost the wallet or its key has also lost the allowances issued to it.
        await store.runExclusive(() => stopSpendingLostAllowances(store, () => true));
        // One that has revoked the key still lists its lost refunds for the operator.
        await Promise.allSettled([sendQueuedRefunds(store, isLostRefund)]);
      }
      throw error;
    }
  });
}

/**
 * Signs the return of all unspent money, which the next synchronization uploads. It first asks the
 * bank for payments that this phone has forgotten.
 * @param {Store} store
 */
export function unloadAllowances(store) {
  return runOnline(store, async () => {
    const session = new SyncSession(store);
    await session.exchangeMessages();
    if (await session.mayLackPayments()) await session.finishStatement();
    session.requireFunds();
    await store.runExclusive(async () => {
      const context = await store.readContext();
      if (isLoadUnfinished(context.account.load)) {
        throw new WalletError("Your last load is not finished.");
      }
      const unloads = await signUnloads(context, await store.database.getAll("allowances"));
      if (unloads.length === 0)
        throw new WalletError("This phone has no money that it can unload.");
      await commitSpendings(store, unloads, { account: { ...context.account, kept: undefined } });
    });
  });
}

/**
 * @param {Store} store
 * @param {SyncSession} session
 */
async function synchronizeAccount(store, session) {
  await session.readForgottenPayments();
  // These need only the wallet's own shard, so they precede the rest of the statement.
  const loadError = await finishLoad(store, session)
    .then(() => restoreKeptAmount(store, session))
    .catch((/** @type {unknown} */ error) => {
      // A bank without memory for allowances may answer so for days.
      if (error instanceof GatewayError && error.problem.code === "overloaded") return error;
      throw error;
    });
  await refreshTicketBooks(store);
  // Each failed refund takes a gateway's timeout, which a load must not wait for again.
  const finishNewLoad = async () => {
    if ((await store.requireSetting("account")).load?.state !== "queued") return;
    await session.exchangeMessages();
    await finishLoad(store, session);
  };
  try {
    await session.finishStatement();
  } catch (error) {
    if (isUnavailable(error)) {
      // A new refund needs only the shards of its two wallets.
      await sendQueuedRefunds(store, (refund) => !isLostRefund(refund), finishNewLoad);
    }
    throw error;
  }
  await endAbandonedSales(store);
  await session.uploadDeclinedPayments();
  await queueDueRefunds(store);
  const { hasPaid, shardError } = await sendQueuedRefunds(store, () => true, finishNewLoad);
  // A refund changes the balance.
  if (hasPaid) await session.exchangeMessages();
  await exchangeDeclines(store);
  if (shardError) throw shardError;
  if (loadError) throw loadError;
}
