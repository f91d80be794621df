/** Signs payments from allowances and stores them. The caller holds the store's lock. */

import { findCurrentSealingKey, findSigningKey } from "../protocol/bank-keys.js";
import { generateBytes } from "../protocol/bytes.js";
import { PAYMENT } from "../protocol/messages.js";
import { signMessage } from "../protocol/signatures.js";
import { createTicketProof } from "../protocol/tickets.js";
import { deriveRecord } from "./payment-record.js";
import { createPacketFacts, createPaymentFacts } from "./payments.js";
import { deleteCounter, matchesCounter, writeCounter } from "./serial-counter.js";
import { findUsableBook } from "./ticket-books.js";
import { WalletError } from "./wallet-error.js";

/** @import { AllowanceRecord, PaymentFacts, Settings } from "../../../types/schema.js" */
/** @import { Payment } from "../protocol/messages.js" */
/** @import { Context, Store, Transaction } from "./store.js" */

/** @typedef {{ source: AllowanceRecord, facts: PaymentFacts }} Spending */

/**
 * @param {Context} context
 * @param {AllowanceRecord} source
 */
export function requireProofKeys({ bank, nowMillis }, source) {
  const signingKey = findSigningKey(bank.keys, source.allowance.signingKeyId);
  const sealingKey = findCurrentSealingKey(bank.keys, nowMillis);
  if (signingKey && sealingKey) return { signingKey, sealingKey };
  throw new WalletError("The bank has replaced its keys. Connect once, then pay.");
}

/**
 * Signs a payment with the next serial of `source`. Show it to nobody before `commitSpendings`.
 * @param {Context} context
 * @param {AllowanceRecord} source
 * @param {"sent" | "unloaded"} direction
 * @param {Pick<Payment, "payee" | "amount" | "requestId">} terms
 */
export async function signPayment(context, source, direction, terms) {
  const { signer, nowMillis } = context;
  const { allowance } = source;
  const payment = await signMessage(signer, PAYMENT, {
    payer: allowance.walletId,
    allowanceId: allowance.allowanceId,
    serial: allowance.firstSerial + source.usedSerialCount,
    payerKey: context.publicKey,
    createdAtMillis: Math.min(nowMillis, allowance.expiresAtMillis),
    nonce: generateBytes(16),
    ...terms,
  });
  const tickets = findUsableBook(context.bank.keys, source);
  const proof = tickets
    ? await createTicketProof(signer.bankId, tickets.book, {
        payment,
        allowance,
        signingKey: tickets.signingKey,
        nonce: generateBytes(12),
      })
    : { payment, allowance, sealSeed: generateBytes(32), ...requireProofKeys(context, source) };
  const facts = {
    ...(await createPaymentFacts(direction, payment, nowMillis)),
    ...(await createPacketFacts(signer.bankId, proof)),
  };
  return { source, facts, proof };
}

/**
 * Stores the payments, their use of the allowances and the other changes in one transaction.
 * @param {Store} store
 * @param {Spending[]} spendings from distinct allowances
 * @param {Partial<Settings>} settings
 * @param {(transaction: Transaction) => Promise<unknown>[]} requestWrites
 */
export async function commitSpendings(store, spendings, settings, requestWrites = () => []) {
  for (const { source } of spendings) {
    // Otherwise the database would catch up with a counter that is ahead.
    if (!matchesCounter(source)) deleteCounter(source);
  }
  const allowances = spendings.map(({ source, facts }) => ({
    ...source,
    usedSerialCount: source.usedSerialCount + 1,
    spentAmount: source.spentAmount + facts.payment.amount,
  }));
  await store.commitChanges(settings, (transaction) => [
    ...spendings.map(({ facts }) => transaction.objectStore("payments").add(deriveRecord(facts))),
    ...allowances.map((record) => transaction.objectStore("allowances").put(record)),
    ...requestWrites(transaction),
  ]);
  allowances.filter(matchesCounter).forEach(writeCounter);
}
