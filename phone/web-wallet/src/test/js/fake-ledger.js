/** The ledger's rules in memory, for tests that run thousands of operations. */

import { encodeHex, generateBytes } from "#web-wallet/protocol/bytes.js";
import { PAYMENT } from "#web-wallet/protocol/messages.js";

/** @import { StatementEntry } from "../../main/types/api.js" */
/** @import { Allowance, Payment, Verdict } from "#web-wallet/protocol/messages.js" */

/**
 * @typedef {Omit<Allowance, "signature" | "signingKeyId">} Terms
 * @typedef {{ terms: Terms, spentAmount: number, decidedSerials: Set<number>, isReleased: boolean }} Escrow
 * @typedef {{ balance: number, isFrozen?: boolean, transferCount: number, escrows: Escrow[], statement: (StatementEntry & { request_id: string })[] }} Account
 * @typedef {{ payment: Payment, outcome: Verdict["outcome"], decidedAtMillis: number, isPaid: boolean, isDeclined?: boolean, refundedAmount: number }} Decision
 */

export const HOUR_MILLIS = 3_600_000;
export const OPENING_BALANCE = 1_000_000;
export const MAX_PAYMENT_AMOUNT = 5000;
const SERIAL_COUNT = 200;

/** @type {() => Account} */
const createAccount = () => ({
  balance: OPENING_BALANCE,
  transferCount: 0,
  escrows: [],
  statement: [],
});

/** An error document of the API. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} code
   */
  constructor(status, code) {
    super(code);
    this.status = status;
  }
}

export class FakeLedger {
  /** What a daily limit leaves for the next load. */
  maxLoad = Infinity;
  /** @type {Map<string, Account>} */
  accounts = new Map();
  /** @type {Map<string, Decision>} by payment id */
  decisions = new Map();

  /** @type {Map<string, Payment>} by payment id */
  openClaims = new Map();

  isExpiryStopped = false;

  /** @param {number} nowMillis */
  constructor(nowMillis) {
    this.nowMillis = nowMillis;
  }

  openAccount() {
    const walletId = (this.accounts.size + 1).toString(16).padStart(16, "0");
    this.accounts.set(walletId, createAccount());
    return walletId;
  }

  /** @param {string} address a wallet id, or an address that starts with one */
  getAccount(address) {
    const account = this.accounts.get(address.slice(0, 16));
    if (!account) throw new Refusal(404, "unknown_wallet");
    return account;
  }

  /** @param {string} walletId */
  getEscrow(walletId) {
    return this.getAccount(walletId)
      .escrows.filter(({ isReleased }) => !isReleased)
      .reduce((total, { terms, spentAmount }) => total + terms.ceiling - spentAmount, 0);
  }

  /** @param {number} durationMillis */
  advanceTime(durationMillis) {
    this.nowMillis += durationMillis;
    if (this.isExpiryStopped) return;
    for (const account of this.accounts.values()) {
      for (const escrow of account.escrows) {
        if (escrow.isReleased || this.nowMillis <= escrow.terms.uploadDeadlineMillis) continue;
        escrow.isReleased = true;
        account.balance += escrow.terms.ceiling - escrow.spentAmount;
      }
    }
  }

  /**
   * @param {string} walletId
   * @param {string} payerKey
   * @param {number} ceiling
   */
  issueAllowance(walletId, payerKey, ceiling) {
    const account = this.getAccount(walletId);
    if (account.isFrozen) throw new Refusal(403, "wallet_frozen");
    if (ceiling > this.maxLoad) throw new Refusal(422, "policy_violation");
    if (ceiling > account.balance) throw new Refusal(422, "insufficient_funds");
    const terms = {
      walletId,
      allowanceId: encodeHex(generateBytes(16)),
      payerKey,
      ceiling,
      maxPaymentAmount: Math.min(ceiling, MAX_PAYMENT_AMOUNT),
      firstSerial: SERIAL_COUNT * account.escrows.length,
      serialCount: SERIAL_COUNT,
      expiresAtMillis: this.nowMillis + 24 * HOUR_MILLIS,
      uploadDeadlineMillis: this.nowMillis + (24 + 168) * HOUR_MILLIS,
    };
    account.balance -= ceiling;
    account.escrows.push({ terms, spentAmount: 0, decidedSerials: new Set(), isReleased: false });
    return terms;
  }

  /**
   * @param {string} paymentId
   * @param {Payment} payment
   */
  decidePayment(paymentId, payment) {
    const known = this.decisions.get(paymentId);
    if (known) return known;
    const outcome = this.#debitEscrow(payment);
    const decision = {
      payment,
      outcome,
      decidedAtMillis: this.nowMillis,
      refundedAmount: 0,
      isPaid: outcome === "settled",
    };
    this.decisions.set(paymentId, decision);
    if (outcome === "settled") {
      this.getAccount(payment.payee).balance += payment.amount;
      const signed_payment = encodeHex(PAYMENT.encode(payment));
      this.#addEntry(payment, {
        type: "payment",
        amount: payment.amount,
        reference: paymentId,
        signed_payment,
      });
    }
    return decision;
  }

  /**
   * @param {string} walletId
   * @param {{ payment_id: string, refund_id: string, amount: number, repeated?: boolean }} request
   */
  refundPayment(walletId, { payment_id, refund_id, amount, repeated }) {
    const decision = this.decisions.get(payment_id);
    if (!decision?.isPaid || !decision.payment.payee.startsWith(walletId)) {
      throw repeated ? new Refusal(503, "write_open") : new Refusal(422, "payment_not_eligible");
    }
    const { payment } = decision;
    if (decision.refundedAmount + amount > payment.amount) throw new Refusal(422, "limit_exceeded");
    if (amount > this.getAccount(walletId).balance) throw new Refusal(422, "insufficient_funds");
    decision.refundedAmount += amount;
    this.getAccount(walletId).balance -= amount;
    this.getAccount(payment.payer).balance += amount;
    this.#addEntry(payment, { type: "refund", amount, reference: payment_id, refund_id });
    return {
      payment_id,
      amount,
      refunded_total: decision.refundedAmount,
      time_millis: this.nowMillis,
    };
  }

  payClaims() {
    for (const [reference, payment] of this.openClaims) {
      const { payer, payee, amount } = payment;
      const decision = this.decidePayment(reference, payment);
      if (decision.isPaid) continue;
      decision.isPaid = true;
      this.getAccount(payer).balance -= amount;
      this.getAccount(payee).balance += amount;
      this.#addEntry(payment, {
        type: "compensation",
        amount,
        reference,
        counterparty: payer,
        signed_payment: encodeHex(PAYMENT.encode(payment)),
      });
    }
    this.openClaims.clear();
  }

  /** Returns a function that loses everything from now on, except the accounts themselves. */
  createBackup() {
    const backup = structuredClone({ accounts: this.accounts, decisions: this.decisions });
    return () => {
      const { accounts, decisions } = structuredClone(backup);
      this.decisions = decisions;
      this.openClaims.clear();
      for (const id of this.accounts.keys()) {
        this.accounts.set(id, accounts.get(id) ?? createAccount());
      }
    };
  }

  /**
   * @param {Payment} payment
   * @returns {Verdict["outcome"]}
   */
  #debitEscrow({ payer, payee, allowanceId, serial, amount, createdAtMillis }) {
    const escrow = this.getAccount(payer).escrows.find(
      ({ terms }) => terms.allowanceId === allowanceId,
    );
    if (!escrow) return "forged";
    const { ceiling, maxPaymentAmount, expiresAtMillis } = escrow.terms;
    if (escrow.isReleased || createdAtMillis > expiresAtMillis) return "expired";
    if (escrow.decidedSerials.has(serial)) return "serial_conflict";
    escrow.decidedSerials.add(serial);
    const exceedsLimit = amount > maxPaymentAmount && !payee.startsWith(payer);
    if (exceedsLimit || escrow.spentAmount + amount > ceiling) return "overspend";
    escrow.spentAmount += amount;
    return "settled";
  }

  /**
   * @param {Payment} payment
   * @param {Omit<StatementEntry, "time_millis">} entry
   */
  #addEntry({ payer, payee, requestId, serial }, entry) {
    for (const account of new Set([this.getAccount(payer), this.getAccount(payee)])) {
      const isRefunder = entry.type === "refund" && account === this.getAccount(payee);
      account.statement.push({
        ...entry,
        ...(isRefunder && { balance_change: -entry.amount, counterparty: payer, serial }),
        request_id: requestId,
        time_millis: this.nowMillis,
      });
      // As at the bank, a wallet's own payment leaves the version of its statement unchanged.
      if (entry.type !== "payment" || account !== this.getAccount(payer)) account.transferCount++;
    }
  }
}
