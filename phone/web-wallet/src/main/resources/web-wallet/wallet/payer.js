/** The payer's side of an offline exchange. */

import { mergeKeys, verifyBankSignature, verifyCertificate } from "../protocol/bank-keys.js";
import { generateBytes } from "../protocol/bytes.js";
import {
  ACKNOWLEDGEMENT,
  PAYEE_CERTIFICATE,
  PAYMENT,
  PAYMENT_REQUEST,
} from "../protocol/messages.js";
import { matchesCurrency } from "../protocol/request-id.js";
import { sealReply } from "../protocol/sealing.js";
import { createWalletVerifier, verifyMessage } from "../protocol/signatures.js";
import { couldPay, isUsable, selectAllowance } from "./allowances.js";
import { deriveRecord, isAcceptance, isDeclined } from "./payment-record.js";
import { listPaymentsOfRequest } from "./payments.js";
import { computeSaleTime } from "./sale-time.js";
import { commitSpendings, requireProofKeys, signPayment } from "./spending.js";
import { WalletError } from "./wallet-error.js";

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
  if (!stored) requireProofKeys(context, await selectFunds(store, context, request));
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
    return (await findStoredPayment(store, request)) ?? createPayment(store, context, request);
  });
}

/**
 * @param {Store} store
 * @param {Acknowledgement} acknowledgement
 */
export function confirmPayment(store, acknowledgement) {
  return store.runExclusive(async () => {
    const { requestId, status } = acknowledgement;
    const [record] = await listPaymentsOfRequest(store, "sent", requestId);
    if (!record?.payee) throw new WalletError("This confirmation is for another phone's payment.");
    const { keys } = await store.requireSetting("bank");
    const verifier = createWalletVerifier(keys.bankId, record.payee.payeeKey);
    const body = PAYMENT.body.encode(record.payment);
    if (!(await verifyMessage(verifier, ACKNOWLEDGEMENT, acknowledgement, body))) {
      throw new WalletError("The seller did not sign this confirmation for your payment.");
    }
    // A seller on release 0.4.0 can accept a payment after declining it, but never the reverse.
    if (isAcceptance(record.acknowledgedStatus)) return record;
    const confirmed = deriveRecord({ ...record, acknowledgedStatus: status });
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("payments").put(confirmed),
    ]);
    return confirmed;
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
  if (
    keys.revocations.some(
      ({ purpose, keyId }) => purpose === "signing" && keyId === signingKey.keyId,
    )
  ) {
    throw new WalletError(
      "The bank has replaced the key of this code. Do not pay it. The seller must connect once and make a new code.",
    );
  }
  const isAuthentic =
    (await verifyCertificate(keys, signingKey)) &&
    (await verifyBankSignature(keys, PAYEE_CERTIFICATE, payee)) &&
    (await verifyMessage(createWalletVerifier(bankId, payee.payeeKey), PAYMENT_REQUEST, request));
  if (!isAuthentic) throw new WalletError("This code has an invalid signature. Do not pay it.");
  if (payee.address.startsWith(context.account.walletId)) {
    throw new WalletError("This is your own code. The customer scans it.");
  }
  if (context.account.device) throw new WalletError("This phone only sells. It cannot pay.");
  if (!(await matchesCurrency(request, context.bank.currency))) {
    throw new WalletError(
      "The two phones have different currencies. Connect both once, then ask for a new code.",
    );
  }
  return { ...context, bank: { ...context.bank, keys } };
}

/**
 * @param {Store} store
 * @param {PaymentRequest} request
 */
async function findStoredPayment(store, { requestId, payee, amount }) {
  const [stored] = await listPaymentsOfRequest(store, "sent", requestId);
  if (stored && (stored.payment.payee !== payee.address || stored.payment.amount !== amount)) {
    throw new WalletError(
      "You have paid this code with another seller or price. Ask for a new one.",
    );
  }
  if (stored?.deviceName) throw new WalletError("You have paid this code on another phone.");
  if (stored && isDeclined(stored)) {
    throw new WalletError("The seller has declined your payment of this code. Ask for a new one.");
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
  const covering = records.filter((record) => couldPay(record, nowMillis, request.amount));
  if (covering.length > 0 && !covering.some((record) => usableNow.includes(record))) {
    throw new WalletError("The bank has replaced its keys. Connect once, then pay.");
  }
  const usable = usableNow.filter((record) => isUsable(record, bank, request.createdAtMillis));
  if (usable.length === 0 && usableNow.length > 0) {
    throw new WalletError(
      "By the seller's clock your money has expired. Check the date on both phones.",
    );
  }
  return selectAllowance(usable, bank.currency, request.amount);
}

/**
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentRequest} request
 */
async function createPayment(store, context, request) {
  const { payee, amount, requestId } = request;
  const source = await selectFunds(store, context, request);
  const signed = await signPayment(context, source, "sent", {
    payee: payee.address,
    amount,
    requestId,
  });
  const reply = await sealReply(request, signed.proof, generateBytes(32));
  const soldAtMillis = await computeSaleTime(store, context.nowMillis);
  const facts = { ...signed.facts, soldAtMillis, payee, reply };
  await commitSpendings(store, [{ source, facts }], { bank: context.bank });
  return deriveRecord(facts);
}
