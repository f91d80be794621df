/** The payer's side of an offline exchange. */

import {
  findCurrentSealingKey,
  findSigningKey,
  mergeKeys,
  verifyBankSignature,
  verifyCertificate,
} from "../protocol/bank-keys.js";
import { generateBytes } from "../protocol/bytes.js";
import {
  ACKNOWLEDGEMENT,
  PAYEE_CERTIFICATE,
  PAYMENT,
  PAYMENT_REQUEST,
} from "../protocol/messages.js";
import { sealReply } from "../protocol/sealing.js";
import { createWalletVerifier, signMessage, verifyMessage } from "../protocol/signatures.js";
import { isUsable, selectAllowance } from "./allowances.js";
import { createPaymentRecord, isAcceptance } from "./payments.js";
import { WalletError } from "./wallet-error.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { Acknowledgement, PaymentRequest } from "../protocol/messages.js" */
/** @import { Context, Store } from "./store.js" */

/**
 * Throws unless `request` can be paid. Returns the stored payment if it is paid already.
 * @param {Store} store
 * @param {PaymentRequest} request
 */
export async function checkRequest(store, request) {
  const context = await verifyRequest(store, request);
  const stored = await findStoredPayment(store, request);
  if (!stored) await selectFunds(store, context, request);
  return stored;
}

/**
 * Creates and stores the one payment for `request`, or returns it if it exists.
 * @param {Store} store
 * @param {PaymentRequest} request
 */
export function payRequest(store, request) {
  return store.runExclusive(async () => {
    const context = await verifyRequest(store, request);
    const stored = await findStoredPayment(store, request);
    if (!stored) return createPayment(store, context, request);
    if (stored.state !== "declined") return stored;
    return savePayment(store, { ...stored, state: "unconfirmed", acknowledgedStatus: undefined });
  });
}

/**
 * @param {Store} store
 * @param {Acknowledgement} acknowledgement
 */
export function confirmPayment(store, acknowledgement) {
  return store.runExclusive(async () => {
    const { requestId, status } = acknowledgement;
    const record = await store.database.getFromIndex("payments", "request", ["sent", requestId]);
    if (!record?.payee) throw new WalletError("This confirmation is for another phone's payment.");
    const { keys } = await store.requireSetting("bank");
    const verifier = createWalletVerifier(keys.bankId, record.payee.payeeKey);
    const body = PAYMENT.body.encode(record.payment);
    if (!(await verifyMessage(verifier, ACKNOWLEDGEMENT, acknowledgement, body))) {
      throw new WalletError("The seller did not sign this confirmation for your payment.");
    }
    const isAccepted = isAcceptance(status);
    const changesState =
      record.state === "unconfirmed" || (record.state === "declined" && isAccepted);
    if (!changesState) return record;
    const state = isAccepted ? "accepted" : "declined";
    return savePayment(store, { ...record, state, acknowledgedStatus: status });
  });
}

/**
 * Returns the wallet's context, with the request's signing key among the bank's keys.
 * @param {Store} store
 * @param {PaymentRequest} request
 */
async function verifyRequest(store, request) {
  const context = await store.readContext();
  const { bankId, payee, signingKey } = request;
  if (bankId !== context.signer.bankId) throw new WalletError("This seller uses another bank.");
  const keys = await mergeKeys(context.bank.keys, { certificates: [signingKey] });
  const isAuthentic =
    (await verifyCertificate(keys, signingKey)) &&
    (await verifyBankSignature(keys, PAYEE_CERTIFICATE, payee)) &&
    (await verifyMessage(createWalletVerifier(bankId, payee.payeeKey), PAYMENT_REQUEST, request));
  if (!isAuthentic) throw new WalletError("This code has an invalid signature. Do not pay it.");
  if (payee.address.startsWith(context.account.walletId)) {
    throw new WalletError("This is your own code. The customer scans it.");
  }
  return { ...context, bank: { ...context.bank, keys } };
}

/**
 * @param {Store} store
 * @param {PaymentRequest} request
 */
async function findStoredPayment(store, { requestId, payee, amount }) {
  const stored = await store.database.getFromIndex("payments", "request", ["sent", requestId]);
  if (stored && (stored.payment.payee !== payee.address || stored.payment.amount !== amount)) {
    throw new WalletError(
      "You have paid this code with another seller or price. Ask for a new one.",
    );
  }
  return stored;
}

/**
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentRequest} request
 */
async function selectFunds(store, { bank, nowMillis }, request) {
  const records = await store.database.getAll("allowances");
  const usableNow = records.filter((record) => isUsable(record, bank, nowMillis));
  const usable = usableNow.filter((record) => isUsable(record, bank, request.createdAtMillis));
  if (usable.length === 0 && usableNow.length > 0) {
    throw new WalletError(
      "By the seller's clock your money has expired. Check the date on both phones.",
    );
  }
  const source = selectAllowance(usable, bank.currency, request.amount);
  const signingKey = findSigningKey(bank.keys, source.allowance.signingKeyId);
  const sealingKey = findCurrentSealingKey(bank.keys, nowMillis);
  if (!signingKey || !sealingKey) {
    throw new WalletError("The bank has replaced its keys. Connect once, then pay.");
  }
  return { source, signingKey, sealingKey };
}

/**
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentRequest} request
 */
async function createPayment(store, context, request) {
  const { source, signingKey, sealingKey } = await selectFunds(store, context, request);
  const { allowance, usedSerialCount, spentAmount } = source;
  const payment = await signMessage(context.signer, PAYMENT, {
    payer: allowance.walletId,
    allowanceId: allowance.allowanceId,
    serial: allowance.firstSerial + usedSerialCount,
    payerKey: context.publicKey,
    payee: request.payee.address,
    amount: request.amount,
    createdAtMillis: context.nowMillis,
    requestId: request.requestId,
    nonce: generateBytes(16),
  });
  const proof = { payment, allowance, sealSeed: generateBytes(32), signingKey, sealingKey };
  /** @type {PaymentRecord} */
  const record = {
    ...(await createPaymentRecord(request.bankId, "sent", proof)),
    payee: request.payee,
    reply: await sealReply(request, proof, generateBytes(32)),
  };
  await store.commitChanges({ bank: context.bank }, (transaction) => [
    transaction.objectStore("payments").add(record),
    transaction.objectStore("allowances").put({
      ...source,
      usedSerialCount: usedSerialCount + 1,
      spentAmount: spentAmount + request.amount,
    }),
  ]);
  return record;
}

/**
 * @param {Store} store
 * @param {PaymentRecord} record
 */
async function savePayment(store, record) {
  await store.commitChanges({}, (transaction) => [transaction.objectStore("payments").put(record)]);
  return record;
}
