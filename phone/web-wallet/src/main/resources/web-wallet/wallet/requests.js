/** The payee's requests. The latest is open until it is paid or cancelled. */

import { findSigningKey } from "../protocol/bank-keys.js";
import { generateBytes } from "../protocol/bytes.js";
import { derivePublicKey } from "../protocol/hpke.js";
import { PAYMENT_REQUEST } from "../protocol/messages.js";
import { generateRequestId } from "../protocol/request-id.js";
import { DAY_MILLIS } from "../protocol/sealing.js";
import { signMessage } from "../protocol/signatures.js";
import { formatAmount } from "./money.js";
import { isDeclined } from "./payment-record.js";
import { listPaymentsOfRequest } from "./payments.js";
import { computeSaleTime } from "./sale-time.js";
import { WalletError } from "./wallet-error.js";

/** @import { Store } from "./store.js" */

const REQUEST_RETENTION_MILLIS = 60 * DAY_MILLIS;

/**
 * @param {Store} store
 * @param {number} amount
 * @param {string} [abandonedId] a request that the new one replaces
 */
export function requestPayment(store, amount, abandonedId) {
  return store.runExclusive(async () => {
    const { account, bank, publicKey, signer, nowMillis } = await store.readContext();
    if (account.isSalesBlocked) {
      throw new WalletError("The bank has stopped this wallet's sales. Contact your bank.");
    }
    const maxAmount = Math.min(bank.maxPaymentAmount, bank.maxCeiling);
    if (amount > maxAmount) {
      throw new WalletError(
        `The bank allows at most ${formatAmount(bank.currency, maxAmount)} for one sale.`,
      );
    }
    const signingKey = findSigningKey(bank.keys, account.certificate.signingKeyId);
    if (!signingKey) {
      throw new WalletError("The bank has replaced its keys. Connect once, then sell.");
    }
    const privateReplyKey = generateBytes(32);
    const requestId = await generateRequestId(publicKey, bank.currency);
    const request = await signMessage(signer, PAYMENT_REQUEST, {
      bankId: signer.bankId,
      requestId,
      amount,
      createdAtMillis: nowMillis,
      replyKey: await derivePublicKey(privateReplyKey),
      payee: account.certificate,
      signingKey,
    });
    const storedAtMillis = await computeSaleTime(store, nowMillis);
    const abandonedIds = abandonedId && [...(account.abandonedIds ?? []), abandonedId];
    await store.commitChanges(
      {
        account: { ...account, currentRequestId: requestId, ...(abandonedIds && { abandonedIds }) },
      },
      (transaction) => [
        transaction.objectStore("requests").add({ request, privateReplyKey, storedAtMillis }),
      ],
    );
    return request;
  });
}

/**
 * Afterwards every payment for the request is declined, and refunded if it settles.
 * @param {Store} store
 * @param {string} requestId
 */
export function cancelRequest(store, requestId) {
  return store.runExclusive(async () => {
    if (await findRequestPayment(store, requestId)) {
      throw new WalletError("This sale has been paid. You can refund it under History.");
    }
    const record = await store.database.get("requests", requestId);
    if (!record) return;
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("requests").put({ ...record, isCancelled: true }),
    ]);
  });
}

/**
 * Returns the record of a request if it is neither paid nor cancelled.
 * @param {Store} store
 * @param {string} [requestId] the current request by default
 */
export async function findOpenRequest(store, requestId) {
  requestId ??= (await store.getSetting("account"))?.currentRequestId;
  if (!requestId || (await findRequestPayment(store, requestId))) return undefined;
  const record = await store.database.get("requests", requestId);
  return record?.isCancelled ? undefined : record;
}

/**
 * Returns the payment that pays a request: the accepted one, or else an unscanned one.
 * @param {Store} store
 * @param {string} requestId
 */
export async function findRequestPayment(store, requestId) {
  const records = await listPaymentsOfRequest(store, "received", requestId);
  const kept = records.filter((record) => !isDeclined(record));
  return kept.find((record) => record.acknowledgedStatus) ?? kept[0];
}

/**
 * A request identifies its payments on the statement, so call this only after reading all of it.
 * @param {Store} store
 */
export async function deleteOldRequests(store) {
  const bankTimeMillis = (await store.requireSetting("account")).balance?.readAtMillis ?? 0;
  const range = IDBKeyRange.upperBound(bankTimeMillis - REQUEST_RETENTION_MILLIS);
  const requestIds = await store.database.getAllKeysFromIndex("requests", "storedAt", range);
  if (requestIds.length === 0) return;
  await store.commitChanges({}, (transaction) =>
    requestIds.map((requestId) => transaction.objectStore("requests").delete(requestId)),
  );
}
