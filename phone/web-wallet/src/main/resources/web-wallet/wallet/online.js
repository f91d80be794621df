/** Everything that needs the bank: enrolment, loading money and synchronization. */

import {
  decodeBankKeys,
  findSigningKey,
  mergeKeys,
  verifyBankSignature,
} from "../protocol/bank-keys.js";
import { decodeHex } from "../protocol/bytes.js";
import { decodeValue } from "../protocol/codec.js";
import { ALLOWANCE, PAYEE_CERTIFICATE } from "../protocol/messages.js";
import { generateWalletKey } from "../protocol/signatures.js";
import { splitIntoChunks } from "./bundles.js";
import { callJson, callWallet, correctClock, GatewayError, uploadPackets } from "./gateway.js";
import { formatAmount } from "./money.js";
import { listPendingPayments } from "./payments.js";
import { EMPTY_BUNDLE, importBundle, listPackets } from "./relay.js";
import { WalletError } from "./wallet-error.js";

/** @import * as api from "../../../types/api.js" */
/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { SignedCodec } from "../protocol/codec.js" */
/** @import { Store } from "./store.js" */

/** 20 kB, which a weak signal carries within the response timeout. */
const UPLOAD_BATCH_SIZE = 64;

/**
 * @param {Store} store
 * @param {string} code
 */
export function enrolWallet(store, code) {
  return runOnline(store, async () => {
    if (await store.getSetting("account")) {
      throw new WalletError("This browser has a wallet already. Remove it first, under Wallet.");
    }
    await refreshBank(store);
    // The key is stored first, so that the call can be repeated after a lost answer.
    const walletKey = (await store.getSetting("walletKey")) ?? (await generateWalletKey());
    await store.commitChanges({ walletKey });
    const body = JSON.stringify({ code, public_key: walletKey.publicKey });
    const identity = /** @type {api.PayeeIdentity} */ (await callJson("/v1/enrolments", body));
    const certificate = await decodeFromBank(store, PAYEE_CERTIFICATE, identity.certificate);
    await store.commitChanges({
      account: { walletId: identity.wallet, certificate, requestSequence: 0 },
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
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("settings").delete("account"),
      transaction.objectStore("settings").delete("walletKey"),
      transaction.objectStore("allowances").clear(),
      transaction.objectStore("requests").clear(),
      transaction.objectStore("payments").clear(),
    ]);
  };
  return runOnline(store, () => store.runExclusive(deleteRecords));
}

/**
 * Moves `ceiling` from the balance to an allowance on this phone.
 * @param {Store} store
 * @param {number} ceiling
 */
export function loadAllowance(store, ceiling) {
  return runOnline(store, async () => {
    const { currency, maxCeiling } = await refreshBank(store);
    const body = JSON.stringify({ ceiling });
    const account = await store.requireSetting("account");
    await finishPendingLoad(store);
    // A user who repeats an interrupted load expects the amount once.
    if (account.pendingLoad === body) return;
    if (ceiling > maxCeiling) {
      throw new WalletError(`You can load at most ${formatAmount(currency, maxCeiling)} at once.`);
    }
    const balance = await refreshBalance(store);
    const requestSequence = Math.max(balance.request_sequence, account.requestSequence) + 1;
    await store.updateSetting("account", { requestSequence, pendingLoad: body });
    await finishPendingLoad(store);
  });
}

/**
 * Uploads all packets, and refreshes what the phone knows from the bank.
 * @param {Store} store
 */
export function synchronizeWallet(store) {
  return runOnline(store, async () => {
    await refreshBank(store);
    for (const packets of splitIntoChunks(await listPackets(store), UPLOAD_BATCH_SIZE)) {
      await importBundle(store, { ...EMPTY_BUNDLE, verdicts: await uploadPackets(packets) });
    }
    if (!(await store.getSetting("account"))) return;
    await finishPendingLoad(store);
    await refreshBalance(store);
    await refreshAllowances(store);
    await refreshCertificate(store);
  });
}

/**
 * Lets one tab at a time call the bank. Offline payments use another lock, and never wait for it.
 * @param {Store} store
 * @param {() => Promise<void>} action
 */
async function runOnline(store, action) {
  await navigator.locks.request(`${store.database.name}/online`, action);
}

/**
 * The first call pins the bank's id.
 * @param {Store} store
 */
async function refreshBank(store) {
  const info = /** @type {api.BankInfo} */ (await callJson("/v1/keys"));
  const fetchedKeys = await decodeBankKeys(decodeHex(info.key_set));
  return store.runExclusive(async () => {
    const known = await store.getSetting("bank");
    if (known && known.keys.bankId !== fetchedKeys.bankId) {
      throw new WalletError("This address now belongs to another bank than this wallet's.");
    }
    const bank = {
      keys: known ? await mergeKeys(known.keys, fetchedKeys) : fetchedKeys,
      currency: { code: info.currency.code, minorUnitDigits: info.currency.minor_unit_digits },
      maxCeiling: info.allowance_limits.max_ceiling,
      clockOffsetMillis: known?.clockOffsetMillis ?? 0,
    };
    await store.commitChanges({ bank });
    return bank;
  });
}

/** @param {Store} store */
async function finishPendingLoad(store) {
  const { pendingLoad: body, requestSequence } = await store.requireSetting("account");
  if (body === undefined) return;
  try {
    const issued = /** @type {api.IssuedAllowance} */ (
      await callWallet(store, "allowances", { body, requestSequence })
    );
    const allowance = await decodeFromBank(store, ALLOWANCE, issued.signed_allowance);
    const record = { allowance, usedSerialCount: 0, spentAmount: 0, isSpendable: true };
    await store.updateSetting("account", { pendingLoad: undefined }, (transaction) => [
      transaction.objectStore("allowances").put(record),
    ]);
  } catch (error) {
    if (error instanceof GatewayError && error.isDefinite) {
      await store.updateSetting("account", { pendingLoad: undefined });
    }
    throw error;
  }
}

/** @param {Store} store */
async function refreshBalance(store) {
  const answer = /** @type {api.Balance} */ (
    await callWallet(store, "balance?consistency=available")
  );
  await correctClock(store, answer.bank_time_millis);
  await store.updateSetting("account", {
    balance: { amount: answer.balance, isLowerBound: answer.lower_bound, readAtMillis: Date.now() },
  });
  return answer;
}

/** @param {Store} store */
async function refreshAllowances(store) {
  const listed = await fetchUnreleasedAllowances(store);
  await store.runExclusive(async () => {
    const records = await Promise.all(
      listed.map(async (record) =>
        reconcileAllowance(
          record,
          await store.database.get("allowances", record.allowance.allowanceId),
        ),
      ),
    );
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("allowances").clear(),
      ...records.map((record) => transaction.objectStore("allowances").add(record)),
    ]);
  });
}

/** @param {Store} store */
async function fetchUnreleasedAllowances(store) {
  /** @type {AllowanceRecord[]} */
  const records = [];
  /** @type {number | undefined} */
  let serial = 0;
  while (serial !== undefined) {
    const page = /** @type {api.AllowancePage} */ (
      await callWallet(store, `allowances?from_serial=${serial}`)
    );
    for (const usage of page.allowances.filter(({ released }) => !released)) {
      records.push({
        allowance: await decodeFromBank(store, ALLOWANCE, usage.allowance.signed_allowance),
        usedSerialCount: usage.decided_count,
        spentAmount: usage.spent,
        isSpendable: false,
      });
    }
    serial = page.next_serial;
  }
  return records;
}

/**
 * If the bank has seen more than this phone has spent, the database is a restored copy.
 * @param {AllowanceRecord} listed the bank's view
 * @param {AllowanceRecord | undefined} stored
 */
function reconcileAllowance(listed, stored) {
  const isCurrent =
    stored &&
    stored.usedSerialCount >= listed.usedSerialCount &&
    stored.spentAmount >= listed.spentAmount;
  return isCurrent ? { ...stored, allowance: listed.allowance } : listed;
}

/** @param {Store} store */
async function refreshCertificate(store) {
  const { account, bank } = await store.readContext();
  if (findSigningKey(bank.keys, account.certificate.signingKeyId)) return;
  const identity = /** @type {api.PayeeIdentity} */ (await callWallet(store, "payee-certificate"));
  const certificate = await decodeFromBank(store, PAYEE_CERTIFICATE, identity.certificate);
  await store.updateSetting("account", { certificate });
}

/**
 * @template {{ signingKeyId: number }} T
 * @param {Store} store
 * @param {SignedCodec<T>} codec
 * @param {string} hex
 */
async function decodeFromBank(store, codec, hex) {
  const message = decodeValue(codec, decodeHex(hex));
  const { keys } = await store.requireSetting("bank");
  if (await verifyBankSignature(keys, codec, message)) return message;
  throw new WalletError(`The bank's ${codec.label} has an invalid signature. Try again.`);
}
