/** Setting a wallet up on this phone, and removing it. */

import { encodeHex } from "../protocol/bytes.js";
import { generateWalletKey } from "../protocol/signatures.js";
import { decodeIdentity, runOnline, storeBankInfo } from "./bank.js";
import { callJson } from "./gateway.js";
import { listPendingPayments } from "./payments.js";
import { WalletError } from "./wallet-error.js";

/** @import * as api from "../../../types/api.js" */
/** @import { Store } from "./store.js" */

/** Base64url of at least 37 bytes, which start with a version and the wallet's id. */
const CODE_PATTERN = /^[\w-]{50,}$/;

/**
 * Returns the id of the wallet that `code` is for, or undefined if `code` is malformed.
 * @param {string} code
 */
export function parseCodeWalletId(code) {
  if (!CODE_PATTERN.test(code)) return undefined;
  const prefix = atob(code.slice(0, 12).replaceAll("-", "+").replaceAll("_", "/"));
  return encodeHex(Uint8Array.from(prefix.slice(1), (character) => character.charCodeAt(0)));
}

/**
 * A code for the wallet that is on this phone replaces its key, and keeps its records.
 * @param {Store} store
 * @param {string} code
 */
export function enrolWallet(store, code) {
  return runOnline(store, async () => {
    const walletId = (await store.getSetting("account"))?.walletId;
    if (walletId && walletId !== parseCodeWalletId(code)) {
      throw new WalletError("This browser has another wallet already.");
    }
    await storeBankInfo(store, /** @type {api.BankInfo} */ (await callJson("/v1/keys")));
    // The key is stored first, so that the call can be repeated after a lost answer.
    const walletKey = (await store.getSetting("enrolmentKey")) ?? (await generateWalletKey());
    await store.commitChanges({ enrolmentKey: walletKey });
    const body = JSON.stringify({ code, public_key: walletKey.publicKey });
    const identity = /** @type {api.PayeeIdentity} */ (await callJson("/v1/enrolments", body));
    await store.runExclusive(async () => {
      const earlier = await store.getSetting("account");
      // A sent load, the open request and each allowance are bound to the earlier key.
      /** @type {import("../../../types/schema.js").Load | undefined} */
      const load =
        earlier?.load?.state === "sent"
          ? { state: "interrupted", amount: earlier.load.amount }
          : earlier?.load;
      const account = {
        requestSequence: 0,
        ...earlier,
        ...(await decodeIdentity(store, identity)),
        isLockedOut: false,
        load,
        currentRequestId: undefined,
      };
      const allowances = await store.database.getAll("allowances");
      await store.commitChanges({ account, walletKey }, (transaction) => [
        transaction.objectStore("settings").delete("enrolmentKey"),
        ...allowances.map((record) =>
          transaction.objectStore("allowances").put({ ...record, isSpendable: false }),
        ),
      ]);
    });
  });
}

/**
 * Deletes the key and the history. Carried packets and verdicts stay.
 * @param {Store} store
 */
export function removeWallet(store) {
  const deleteRecords = async () => {
    if ((await listPendingPayments(store)).length > 0) {
      throw new WalletError("Some payments are still pending. Let them reach the bank first.");
    }
    const owedCount =
      (await store.database.countFromIndex("payments", "refundDue")) +
      (await store.database.countFromIndex("refunds", "state", "queued"));
    if (owedCount > 0 && !(await store.requireSetting("account")).isLockedOut) {
      throw new WalletError("Some refunds are not paid yet. Let them reach the bank first.");
    }
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("settings").delete("account"),
      transaction.objectStore("settings").delete("walletKey"),
      transaction.objectStore("allowances").clear(),
      transaction.objectStore("requests").clear(),
      transaction.objectStore("payments").clear(),
      transaction.objectStore("refunds").clear(),
    ]);
  };
  return runOnline(store, () => store.runExclusive(deleteRecords));
}
