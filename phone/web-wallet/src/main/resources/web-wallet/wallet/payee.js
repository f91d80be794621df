/** The payee's side of an offline exchange. */

import {
  findSigningKey,
  mergeKeys,
  verifyBankSignature,
  verifyCertificate,
} from "../protocol/bank-keys.js";
import { ACKNOWLEDGEMENT, ALLOWANCE, PAYMENT } from "../protocol/messages.js";
import { computePaymentId, openReply } from "../protocol/sealing.js";
import { createWalletVerifier, signMessage, verifyMessage } from "../protocol/signatures.js";
import { encodeAllowanceCertificate, verifyTicket } from "../protocol/tickets.js";
import { computeBalanceChanges } from "./balance.js";
import { CLOCK_TOLERANCE_MILLIS } from "./clock.js";
import { isDenied } from "./deny-list.js";
import { sumPayments } from "./money.js";
import {
  applyVerdict,
  deriveRecord,
  isAcceptance,
  isDeclined,
  hasRejection,
  isUnscanned,
} from "./payment-record.js";
import {
  createPacketFacts,
  createPaymentFacts,
  listPaymentsOfRequest,
  listPendingPayments,
} from "./payments.js";
import { listRefunds } from "./refunds.js";
import { computeSaleTime } from "./sale-time.js";
import { WalletError } from "./wallet-error.js";

/** @import { PaymentRecord, RequestRecord } from "../../../types/schema.js" */
/** @import { BankKeys } from "../protocol/bank-keys.js" */
/** @import { Acknowledgement, PaymentProof, PaymentReply, PaymentRequest } from "../protocol/messages.js" */
/** @import { Context, Store } from "./store.js" */

/** @typedef {Acknowledgement["status"]} Status */
/** @typedef {Awaited<ReturnType<typeof acceptPayment>>} Acceptance */

/**
 * Checks a reply and stores the decision, which is final. Only then is there an acknowledgement.
 * The seller delivers only if `result` is `paid`.
 * @param {Store} store
 * @param {PaymentReply} reply
 * @param {string} [saleId] the request that the seller is showing; the latest by default
 */
export function acceptPayment(store, reply, saleId) {
  return store.runExclusive(async () => {
    const known = await store.readContext();
    const addressed = await store.database.get("requests", reply.requestId);
    if (!addressed) {
      throw new WalletError("This payment is for another seller. You have not been paid.");
    }
    const proof = await openReply(known.signer.bankId, addressed.privateReplyKey, reply).catch(
      (cause) => {
        throw new WalletError("This payment code is damaged. You have not been paid.", { cause });
      },
    );
    const certificates =
      "ticket" in proof ? [proof.signingKey] : [proof.signingKey, proof.sealingKey];
    const keys = await mergeKeys(known.bank.keys, { certificates });
    const context = { ...known, bank: { ...known.bank, keys } };
    const paymentId = await computePaymentId(proof.payment);
    let record = await store.database.get("payments", paymentId);
    const countedAtMillis =
      record && isUnscanned(record) ? (record.settledAtMillis ?? record.soldAtMillis) : undefined;
    const status = record
      ? await decideStoredPayment(store, record)
      : await decideNewPayment(store, context, addressed, proof);
    if (
      record
        ? isUnscanned(record) && status !== "already_accepted"
        : await isOwnSale(store, context, proof)
    ) {
      record = await storeDecision(store, context, proof, record, status);
    }
    const body = { requestId: proof.payment.requestId, status };
    const suffix = PAYMENT.body.encode(proof.payment);
    const sale = await store.database.get(
      "requests",
      saleId ?? known.account.currentRequestId ?? "",
    );
    const formerKey = await store.getSetting("formerKey");
    const signer =
      formerKey?.publicKey === addressed.request.payee.payeeKey
        ? { ...context.signer, privateKey: formerKey.privateKey }
        : context.signer;
    return {
      acknowledgement: await signMessage(signer, ACKNOWLEDGEMENT, body, suffix),
      result: evaluateSale(status, record, sale?.request),
      paymentId,
      saleId: sale?.request.requestId,
      scannedAtMillis: context.nowMillis,
      /** When the payment settled, if it was in the totals before its first scan. */
      countedAtMillis,
    };
  });
}

/**
 * @param {Status} status
 * @param {PaymentRecord | undefined} record
 * @param {PaymentRequest | undefined} sale
 * @returns {"declined" | "refused_by_bank" | "repeated_reply" | "paid" | "other_request" | "amount_mismatch"}
 */
function evaluateSale(status, record, sale) {
  if (!record || !isAcceptance(status)) return "declined";
  if (record.verdict && record.state !== "settled") return "refused_by_bank";
  if (status === "already_accepted") return "repeated_reply";
  if (record.payment.requestId === sale?.requestId) return "paid";
  return record.payment.amount === sale?.amount ? "other_request" : "amount_mismatch";
}

/**
 * The reply's request plays no part, so a payer cannot have an accepted payment declined, and then
 * refunded, by sending it as the reply to another request.
 * @param {Store} store
 * @param {PaymentRecord} record
 * @returns {Promise<Status>}
 */
async function decideStoredPayment(store, record) {
  if (record.acknowledgedStatus && isDeclined(record)) return record.acknowledgedStatus;
  const refunds = await listRefunds(store, record.paymentId);
  if (!isUnscanned(record) || refunds.some(({ state }) => state !== "refused")) {
    return "already_accepted";
  }
  return (await hasAcceptedPayment(store, record.payment.requestId))
    ? "request_already_paid"
    : "accepted";
}

/**
 * @param {Store} store
 * @param {Context} context
 * @param {RequestRecord} addressed
 * @param {PaymentProof} proof
 * @returns {Promise<Status>}
 */
async function decideNewPayment(store, context, addressed, proof) {
  if (!matchesRequest(proof, addressed.request)) return "request_mismatch";
  if (addressed.isCancelled) return "request_cancelled";
  if (await hasAcceptedPayment(store, proof.payment.requestId)) return "request_already_paid";
  const status = await checkProof(store, context, proof);
  if (status !== "accepted") return status;
  return (await exceedsPayerLimit(store, proof, context.account.payerLimit))
    ? "payer_limit_exceeded"
    : status;
}

/**
 * Returns `accepted` if the bank should settle the payment, whatever became of its sale.
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentProof} proof
 * @returns {Promise<Status>}
 */
async function checkProof(store, { bank, nowMillis }, proof) {
  if (!(await verifyProof(bank.keys, proof))) return "invalid_signature";
  if (!isWithinAllowance(proof)) return "outside_allowance";
  if (isExpired(proof, nowMillis)) return "expired";
  if (await isDoubleSpend(store, proof)) return "double_spend";
  if (await isDenied(store, bank.keys.bankId, proof.payment.allowanceId)) return "allowance_denied";
  return "accepted";
}

/**
 * @param {Store} store
 * @param {string} requestId
 */
async function hasAcceptedPayment(store, requestId) {
  const records = await listPaymentsOfRequest(store, "received", requestId);
  return records.some((record) => isAcceptance(record.acknowledgedStatus));
}

/**
 * A payment for the request of another device is that device's to accept or refund.
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentProof} proof
 */
async function isOwnSale({ database }, { account }, { payment }) {
  const named = await database.get("requests", payment.requestId);
  return named?.request.amount === payment.amount && payment.payee.startsWith(account.walletId);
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
async function verifyProof(keys, proof) {
  const { payment, allowance, signingKey } = proof;
  /** @type {(key: { notAfterMillis: number } | undefined) => boolean} */
  const coversAllowance = (key) => !!key && key.notAfterMillis >= allowance.uploadDeadlineMillis;
  const isIssuedByBank =
    "ticket" in proof
      ? await verifyTicket(keys, proof)
      : coversAllowance(proof.sealingKey) &&
        (await verifyCertificate(keys, proof.sealingKey)) &&
        (await verifyBankSignature(keys, ALLOWANCE, proof.allowance));
  return (
    isIssuedByBank &&
    (await verifyCertificate(keys, signingKey)) &&
    (await verifyMessage(createWalletVerifier(keys.bankId, payment.payerKey), PAYMENT, payment)) &&
    // The proof's signingKey is the payer's choice, so the allowance's key is looked up by id.
    coversAllowance(findSigningKey(keys, allowance.signingKeyId))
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
  const accepted = (await store.database.getAllFromIndex("payments", "serial", range)).filter(
    (record) => record.state !== "declined",
  );
  return (
    accepted.some((record) => record.payment.serial === payment.serial || hasRejection(record)) ||
    sumPayments(accepted) + payment.amount > allowance.ceiling
  );
}

/**
 * @param {Store} store
 * @param {PaymentProof} proof
 * @param {number | undefined} limit
 */
async function exceedsPayerLimit(store, { payment }, limit) {
  if (limit === undefined) return false;
  const unsettled = [
    ...(await listPendingPayments(store)),
    ...(await store.database.getAllFromIndex("payments", "state", "rejected")),
  ];
  // A payment that reached the bank too late says nothing about its payer.
  const fromPayer = unsettled.filter(
    (record) => record.payment.payer === payment.payer && record.verdict?.outcome !== "expired",
  );
  return sumPayments(fromPayer) + payment.amount > limit;
}

/**
 * @param {Store} store
 * @param {Context} context
 * @param {PaymentProof} proof
 * @param {PaymentRecord | undefined} unscanned the payment's record from the statement
 * @param {Status} status
 */
async function storeDecision(store, context, proof, unscanned, status) {
  const { bank, nowMillis } = context;
  const isUploadable =
    status === "accepted" && (!unscanned || (await verifyProof(bank.keys, proof)));
  // The seller uploads a valid payment that she has declined, in order to refund it.
  const isReturnable =
    !unscanned && status !== "accepted" && (await checkProof(store, context, proof)) === "accepted";
  const soldAtMillis = await computeSaleTime(store, nowMillis);
  const decided = deriveRecord({
    ...(unscanned ?? (await createPaymentFacts("received", proof.payment, soldAtMillis))),
    ...((isUploadable || isReturnable) && (await createPacketFacts(bank.keys.bankId, proof))),
    ...(isUploadable && {
      allowanceCertificate: {
        signingKeyId: proof.allowance.signingKeyId,
        encoded: await encodeAllowanceCertificate(proof),
      },
    }),
    acknowledgedStatus: status,
  });
  // The payer uploads too, so the verdict can arrive before the reply.
  const carried = await store.database.get("verdicts", ["payment", decided.paymentId]);
  const record = carried ? applyVerdict(decided, carried.verdict) : decided;
  const settings = { bank, ...(await computeBalanceChanges(store, [record])) };
  await store.commitChanges(settings, (transaction) => [
    transaction.objectStore("payments").put(record),
  ]);
  return record;
}
