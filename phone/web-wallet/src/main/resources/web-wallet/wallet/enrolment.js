/** Setting a wallet up on this phone, and removing it. */

import { encodeHex, encodeUtf8 } from "../protocol/bytes.js";
import { computeDigest, generateWalletKey } from "../protocol/signatures.js";
import { decodeIdentity, runOnline, storeBankInfo } from "./bank.js";
import { callJson, GatewayError } from "./gateway.js";
import { listPendingPayments } from "./payments.js";
import { awaitsDeclinedPayment } from "./refunds.js";
import { WalletError } from "./wallet-error.js";

/** @import * as api from "../../../types/api.js" */
/** @import { Load, Settings } from "../../../types/schema.js" */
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
    const { walletKey, identity } = await enrolKey(store, code);
    await store.runExclusive(async () => {
      const earlier = await store.getSetting("account");
      // A sent load, the open request and each allowance are bound to the earlier key.
      /** @type {Load | undefined} */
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
      const formerKey = await store.getSetting("walletKey");
      await store.commitChanges(
        { account, walletKey, ...(formerKey && { formerKey }) },
        (transaction) => [
          transaction.objectStore("settings").delete("stagedKeys"),
          ...allowances.map((record) =>
            transaction.objectStore("allowances").put({ ...record, isSpendable: false }),
          ),
        ],
      );
    });
  });
}

/**
 * An added device's sales are on its statement by the id of its key. So it keeps the key if the bank
 * accepts that, as it does only after a restore that has lost the enrolment.
 * @param {Store} store
 * @param {string} code
 */
async function enrolKey(store, code) {
  const sendKey = async (/** @type {Settings["walletKey"]} */ walletKey) => {
    const body = JSON.stringify({ code, public_key: walletKey.publicKey });
    const identity = /** @type {api.PayeeIdentity} */ (await callJson("/v1/enrolments", body));
    return { walletKey, identity };
  };
  try {
    const { device } = (await store.getSetting("account")) ?? {};
    if (device) return await sendKey(await store.requireSetting("walletKey"));
  } catch (error) {
    if (!(error instanceof GatewayError && error.isDefinite)) throw error;
  }
  return sendKey(await stageKey(store, code));
}

/**
 * Stores the key of `code`, so that the call can be repeated after a lost answer. Any other code gets
 * a new key, which no earlier copy of the database has.
 * @param {Store} store
 * @param {string} code
 */
async function stageKey(store, code) {
  const staged = await store.getSetting("stagedKeys");
  const digest = await computeDigest(encodeUtf8(code));
  const key =
    staged?.[digest] ?? (await store.getSetting("enrolmentKey")) ?? (await generateWalletKey());
  await store.commitChanges({ stagedKeys: { ...staged, [digest]: key } }, (transaction) => [
    transaction.objectStore("settings").delete("enrolmentKey"),
  ]);
  return key;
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
    let owedCount = await store.database.countFromIndex("payments", "refundDue");
    for (const refund of await store.database.getAllFromIndex("refunds", "state", "queued")) {
      const record = await store.database.get("payments", refund.paymentId);
      if (!awaitsDeclinedPayment(refund, record)) owedCount++;
    }
    if (owedCount > 0 && !(await store.requireSetting("account")).isLockedOut) {
      throw new WalletError("Some refunds are not paid yet. Let them reach the bank first.");
    }
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("settings").delete("account"),
      transaction.objectStore("settings").delete("walletKey"),
      transaction.objectStore("settings").delete("formerKey"),
      transaction.objectStore("allowances").clear(),
      transaction.objectStore("requests").clear(),
      transaction.objectStore("payments").clear(),
      transaction.objectStore("refunds").clear(),
    ]);
  };
  return runOnline(store, () => store.runExclusive(deleteRecords));
}
