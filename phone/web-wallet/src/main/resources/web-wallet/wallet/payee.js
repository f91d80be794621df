/** The payee's side of an offline exchange. */

import {
  findSigningKey,
  mergeKeys,
  verifyBankSignature,
  verifyCertificate,
} from "../protocol/bank-keys.js";
import { encodeHex, generateBytes } from "../protocol/bytes.js";
import { derivePublicKey } from "../protocol/hpke.js";
import { ACKNOWLEDGEMENT, ALLOWANCE, PAYMENT, PAYMENT_REQUEST } from "../protocol/messages.js";
import { computePaymentId, DAY_MILLIS, openReply } from "../protocol/sealing.js";
import { createWalletVerifier, signMessage, verifyMessage } from "../protocol/signatures.js";
import { sumPayments } from "./money.js";
import { applyVerdict, createPaymentRecord, listPendingPayments } from "./payments.js";
import { WalletError } from "./wallet-error.js";

/** @import { BankKeys } from "../protocol/bank-keys.js" */
/** @import { Acknowledgement, PaymentProof, PaymentReply, PaymentRequest } from "../protocol/messages.js" */
/** @import { Context, Store } from "./store.js" */

const CLOCK_TOLERANCE_MILLIS = 15 * 60_000;
const REQUEST_RETENTION_MILLIS = 60 * DAY_MILLIS;

/**
 * @param {Store} store
 * @param {number} amount
 */
export function requestPayment(store, amount) {
  return store.runExclusive(async () => {
    const { account, bank, signer, nowMillis } = await store.readContext();
    const signingKey = findSigningKey(bank.keys, account.certificate.signingKeyId);
    if (!signingKey)
      throw new WalletError("The bank has replaced its keys. Connect once, then sell.");
    const privateReplyKey = generateBytes(32);
    const request = await signMessage(signer, PAYMENT_REQUEST, {
      bankId: signer.bankId,
      requestId: encodeHex(generateBytes(16)),
      amount,
      createdAtMillis: nowMillis,
      replyKey: await derivePublicKey(privateReplyKey),
      payee: account.certificate,
      signingKey,
    });
    const storedAtMillis = Date.now();
    const expiredRange = IDBKeyRange.upperBound(storedAtMillis - REQUEST_RETENTION_MILLIS);
    const expiredIds = await store.database.getAllKeysFromIndex(
      "requests",
      "storedAt",
      expiredRange,
    );
    await store.commitChanges({}, (transaction) => [
      ...expiredIds.map((id) => transaction.objectStore("requests").delete(id)),
      transaction.objectStore("requests").add({ request, privateReplyKey, storedAtMillis }),
    ]);
    return request;
  });
}

/**
 * Returns the latest request if it is unpaid and was stored at or after `startMillis`.
 * @param {Store} store
 * @param {number} startMillis
 */
export async function findOpenRequest(store, startMillis) {
  const index = store.database.transaction("requests").store.index("storedAt");
  const request = (await index.openCursor(IDBKeyRange.lowerBound(startMillis), "prev"))?.value
    .request;
  return request && !(await findReceivedPayment(store, request.requestId)) ? request : undefined;
}

/**
 * @param {Store} store
 * @param {string} requestId
 */
export function findReceivedPayment(store, requestId) {
  return store.database.getFromIndex("payments", "request", ["received", requestId]);
}

/**
 * Checks a reply and stores its payment if it is accepted. Only then is there an acknowledgement.
 * @param {Store} store
 * @param {PaymentReply} reply
 * @returns {Promise<Acknowledgement>}
 */
export function acceptPayment(store, reply) {
  return store.runExclusive(async () => {
    const context = await store.readContext();
    const stored = await store.database.get("requests", reply.requestId);
    if (!stored)
      throw new WalletError("This payment is for another seller. You have not been paid.");
    const proof = await openReply(context.signer.bankId, stored.privateReplyKey, reply).catch(
      (cause) => {
        throw new WalletError("This payment code is damaged. You have not been paid.", { cause });
      },
    );
    const certificates = [proof.signingKey, proof.sealingKey];
    const bank = { ...context.bank, keys: await mergeKeys(context.bank.keys, { certificates }) };
    const status = await decideStatus(store, { ...context, bank }, stored.request, proof);
    if (status === "accepted") await storePayment(store, bank, proof);
    const body = { requestId: proof.payment.requestId, status };
    return signMessage(context.signer, ACKNOWLEDGEMENT, body, PAYMENT.body.encode(proof.payment));
  });
}

/**
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentRequest} request
 * @param {PaymentProof} proof
 * @returns {Promise<Acknowledgement["status"]>}
 */
async function decideStatus(store, { account, bank, nowMillis }, request, proof) {
  if (!matchesRequest(proof, request)) return "request_mismatch";
  const earlier = await findReceivedPayment(store, request.requestId);
  if (earlier?.paymentId === (await computePaymentId(proof.payment))) return "already_accepted";
  if (earlier) return "request_already_paid";
  if (!(await verifyProof(bank.keys, proof))) return "invalid_signature";
  if (!isWithinAllowance(proof)) return "outside_allowance";
  if (isExpired(proof, nowMillis)) return "expired";
  if (await isDoubleSpend(store, proof)) return "double_spend";
  if (await exceedsPayerLimit(store, proof, account.payerLimit)) return "payer_limit_exceeded";
  return "accepted";
}

/**
 * @param {PaymentProof} proof
 * @param {PaymentRequest} request
 */
function matchesRequest({ payment }, request) {
  return (
    payment.requestId === request.requestId &&
    payment.payee === request.payee.address &&
    payment.amount === request.amount
  );
}

/**
 * @param {BankKeys} keys
 * @param {PaymentProof} proof
 */
async function verifyProof(keys, { payment, allowance, signingKey, sealingKey }) {
  return (
    (await verifyCertificate(keys, signingKey)) &&
    (await verifyCertificate(keys, sealingKey)) &&
    (await verifyBankSignature(keys, ALLOWANCE, allowance)) &&
    (await verifyMessage(createWalletVerifier(keys.bankId, payment.payerKey), PAYMENT, payment)) &&
    // The proof's signingKey is the payer's choice, so the allowance's key is looked up by id.
    [findSigningKey(keys, allowance.signingKeyId), sealingKey].every(
      (key) => key && key.notAfterMillis >= allowance.uploadDeadlineMillis,
    )
  );
}

/** @param {PaymentProof} proof */
function isWithinAllowance({ payment, allowance }) {
  const serialIndex = payment.serial - allowance.firstSerial;
  return (
    payment.payer === allowance.walletId &&
    payment.allowanceId === allowance.allowanceId &&
    payment.payerKey === allowance.payerKey &&
    serialIndex >= 0 &&
    serialIndex < allowance.serialCount &&
    payment.amount <= Math.min(allowance.maxPaymentAmount, allowance.ceiling)
  );
}

/**
 * @param {PaymentProof} proof
 * @param {number} nowMillis
 */
function isExpired({ payment, allowance }, nowMillis) {
  return (
    payment.createdAtMillis > allowance.expiresAtMillis ||
    nowMillis > allowance.expiresAtMillis + CLOCK_TOLERANCE_MILLIS ||
    nowMillis > allowance.uploadDeadlineMillis
  );
}

/**
 * @param {Store} store
 * @param {PaymentProof} proof
 */
async function isDoubleSpend(store, { payment, allowance }) {
  const range = IDBKeyRange.bound([allowance.allowanceId, 0], [allowance.allowanceId, Infinity]);
  const accepted = await store.database.getAllFromIndex("payments", "serial", range);
  return (
    accepted.some(
      (record) => record.payment.serial === payment.serial || record.state === "rejected",
    ) || sumPayments(accepted) + payment.amount > allowance.ceiling
  );
}

/**
 * @param {Store} store
 * @param {PaymentProof} proof
 * @param {number | undefined} limit
 */
async function exceedsPayerLimit(store, { payment }, limit) {
  if (limit === undefined) return false;
  const pending = await listPendingPayments(store);
  const fromPayer = pending.filter((record) => record.payment.payer === payment.payer);
  return sumPayments(fromPayer) + payment.amount > limit;
}

/**
 * @param {Store} store
 * @param {Context["bank"]} bank
 * @param {PaymentProof} proof
 */
async function storePayment(store, bank, proof) {
  const record = await createPaymentRecord(bank.keys.bankId, "received", proof);
  // The payer uploads too, so the verdict can arrive before the reply.
  const carried = await store.database.get("verdicts", ["payment", record.paymentId]);
  await store.commitChanges({ bank }, (transaction) => [
    transaction
      .objectStore("payments")
      .add(carried ? applyVerdict(record, carried.verdict) : record),
  ]);
}
