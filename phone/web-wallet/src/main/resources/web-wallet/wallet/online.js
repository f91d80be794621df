/** Synchronization with the bank. */

import { refreshAllowances } from "./allowance-refresh.js";
import { refreshBalance, refreshBank, refreshCertificate, runOnline } from "./bank.js";
import { refreshDenyList } from "./deny-list.js";
import { fileClaims } from "./claims.js";
import { stopSpendingLostAllowances } from "./epoch-rollback.js";
import { GatewayError } from "./gateway.js";
import { finishLoad, isLoadUnfinished } from "./loads.js";
import { queueDueRefunds, sendQueuedRefunds } from "./refunds.js";
import { commitSpendings } from "./spending.js";
import { reconcileStatement } from "./statement.js";
import { refreshTicketBooks } from "./ticket-books.js";
import { listPendingUnloads, signUnloads } from "./unloading.js";
import { uploadAllPackets } from "./upload.js";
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
    await refreshBank(store);
    await uploadAllPackets(store, onProgress);
    if (!(await store.getSetting("account"))) return;
    await fileClaims(store);
    try {
      await synchronizeAccount(store, onProgress);
    } catch (error) {
      if (error instanceof GatewayError && error.problem.code === "unauthenticated") {
        await store.updateSetting("account", { isLockedOut: true });
        // A bank that has lost the wallet or its key has also lost the allowances issued to it.
        await store.runExclusive(() => stopSpendingLostAllowances(store, () => true));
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
    await refreshBank(store);
    await refreshBalance(store);
    await refreshAllowances(store);
    await store.runExclusive(async () => {
      const context = await store.readContext();
      if (isLoadUnfinished(context.account.load)) {
        throw new WalletError("Your last load is not finished.");
      }
      const unloads = await signUnloads(context, await store.database.getAll("allowances"));
      if (unloads.length === 0)
        throw new WalletError("This phone has no money that it can unload.");
      await commitSpendings(store, unloads, {});
    });
  });
}

/**
 * @param {Store} store
 * @param {() => void} onProgress
 */
async function synchronizeAccount(store, onProgress) {
  await finishLoad(store);
  if ((await listPendingUnloads(store)).length > 0) await uploadAllPackets(store, onProgress);
  await refreshAllowances(store);
  await refreshTicketBooks(store);
  await refreshCertificate(store);
  await refreshDenyList(store);
  try {
    if (!(await store.requireSetting("bank")).hasRefundIds) return;
    await reconcileStatement(store, onProgress);
    await queueDueRefunds(store);
    await sendQueuedRefunds(store);
  } finally {
    // The statement needs every shard, and the balance only the wallet's own.
    await refreshBalance(store);
  }
}
