/** What the phone knows from the bank: its keys and terms, and the wallet's identity. */

import { decodeBankKeys, mergeKeys, verifyBankSignature } from "../protocol/bank-keys.js";
import { decodeHex } from "../protocol/bytes.js";
import { decodeValue } from "../protocol/codec.js";
import { PAYEE_CERTIFICATE } from "../protocol/messages.js";
import { applyNewEpochs } from "./epoch-rollback.js";
import { isSameCurrency } from "./money.js";
import { discardRevokedVerdicts } from "./payments.js";
import { findOpenRequest } from "./requests.js";
import { WalletError } from "./wallet-error.js";

/** @import * as api from "../../../types/api.js" */
/** @import { Settings } from "../../../types/schema.js" */
/** @import { SignedCodec } from "../protocol/codec.js" */
/** @import { Store } from "./store.js" */

/**
 * Lets one tab at a time call the bank. Offline payments use another lock, and never wait for it.
 * @param {Store} store
 * @param {() => Promise<void>} action
 */
export async function runOnline(store, action) {
  await navigator.locks.request(`${store.name}/online`, action);
}

/**
 * The first call pins the bank's id.
 * @param {Store} store
 * @param {api.BankInfo} info
 */
export async function storeBankInfo(store, info) {
  const fetchedKeys = await decodeBankKeys(decodeHex(info.key_set));
  await store.runExclusive(async () => {
    const known = await store.getSetting("bank");
    if (known && known.keys.bankId !== fetchedKeys.bankId) {
      throw new WalletError("This address now belongs to another bank than this wallet's.");
    }
    const bank = {
      ...(known ?? { clockOffsetMillis: 0, latestBankTimeMillis: 0 }),
      keys: known ? await mergeKeys(known.keys, fetchedKeys) : fetchedKeys,
      currency: { code: info.currency.code, minorUnitDigits: info.currency.minor_unit_digits },
      maxCeiling: info.allowance_limits.max_ceiling,
      maxPaymentAmount: info.allowance_limits.max_payment_amount,
      maxEscrow: info.allowance_limits.max_escrow,
      hasSealingTickets: info.sealing_tickets,
      expiryMarginMillis: info.expiry_margin_millis,
    };
    if (!known || isSameCurrency(known.currency, bank.currency))
      await store.commitChanges({ bank });
    else await changeCurrency(store, known.currency, bank);
    await applyNewEpochs(store, bank);
    await discardRevokedVerdicts(store, bank);
    // Last, so that the bank sends the keys again after a crash.
    await store.commitChanges({ bank: { ...bank, version: info.version } });
  });
}

/**
 * Minor units now mean another amount, so the open request is cancelled and the limit is rescaled.
 * @param {Store} store
 * @param {Settings["bank"]["currency"]} oldCurrency
 * @param {Settings["bank"]} bank
 */
async function changeCurrency(store, oldCurrency, bank) {
  const account = await store.getSetting("account");
  delete account?.kept;
  if (account?.payerLimit) {
    const scale = 10 ** (bank.currency.minorUnitDigits - oldCurrency.minorUnitDigits);
    account.payerLimit = Math.max(1, Math.round(account.payerLimit * scale));
  }
  const openRequest = await findOpenRequest(store);
  await store.commitChanges({ bank, ...(account && { account }) }, (transaction) =>
    openRequest
      ? [transaction.objectStore("requests").put({ ...openRequest, isCancelled: true })]
      : [],
  );
}

/**
 * @param {Store} store
 * @param {api.PayeeIdentity} identity
 */
export async function decodeIdentity(store, { wallet, certificate, device }) {
  return {
    walletId: wallet,
    certificate: await decodeFromBank(store, PAYEE_CERTIFICATE, certificate),
    device: device && { name: device.name, mayRefund: device.may_refund },
  };
}

/**
 * @template {{ signingKeyId: number }} T
 * @param {Store} store
 * @param {SignedCodec<T>} codec
 * @param {string} hex
 */
export async function decodeFromBank(store, codec, hex) {
  const message = decodeValue(codec, decodeHex(hex));
  const { keys } = await store.requireSetting("bank");
  if (await verifyBankSignature(keys, codec, message)) return message;
  throw new WalletError(`The bank's ${codec.label} has an invalid signature. Try again.`);
}
