/** The wallet API over a `FakeLedger`, with real bank signatures and sealed packets. */

import {
  concatBytes,
  decodeBase64Url,
  decodeHex,
  encodeBase64Url,
  encodeHex,
  encodeUtf8,
  generateBytes,
} from "#web-wallet/protocol/bytes.js";
import { decodeValue, I64 } from "#web-wallet/protocol/codec.js";
import { derivePublicKey, openCiphertext } from "#web-wallet/protocol/hpke.js";
import * as messages from "#web-wallet/protocol/messages.js";
import { computeDeviceId, getDeviceId } from "#web-wallet/protocol/request-id.js";
import { EPOCH_KEY_ID_OFFSET } from "#web-wallet/protocol/restore-epoch.js";
import { computePaymentId, decodePacketHeader } from "#web-wallet/protocol/sealing.js";
import { computeDigest, encodeDomain } from "#web-wallet/protocol/signatures.js";
import * as sync from "#web-wallet/protocol/sync.js";
import { TICKET_FLAG } from "#web-wallet/protocol/tickets.js";
import { FakeLedger, MAX_PAYMENT_AMOUNT, Refusal } from "./fake-ledger.js";
import { issueTicketBook, openTicketPacket } from "./fake-tickets.js";
import { createSecret, KEYS, NOW_MILLIS, requireValue, signAsBank } from "./fixtures.js";

/** @import { SyncUpdates } from "../../main/types/api.js" */
/** @import { Bytes } from "#web-wallet/protocol/bytes.js" */
/** @import { SignedCodec } from "#web-wallet/protocol/codec.js" */
/** @import { KeyCertificate, KeyRevocation } from "#web-wallet/protocol/messages.js" */

/**
 * @typedef {{ walletId: string, displayName: string, device?: { name: string, may_refund: boolean } }} Grant
 * @typedef {Grant & { publicKey: string, deviceId: string }} Enrolment
 */

const SEALING_SECRET = createSecret(3);

/** @param {Enrolment} enrolment */
function describePayee({ walletId, publicKey, displayName }) {
  return { address: walletId.padEnd(52, "0"), payeeKey: publicKey, displayName };
}

export class FakeGateway {
  ledger = new FakeLedger(NOW_MILLIS);
  currency = { code: "EUR", minor_unit_digits: 2 };
  /** @type {number | undefined} */
  maxEscrow;
  issuesTickets = true;
  expiryMarginMillis = 0;
  opensTickets = true;
  /** @type {"section" | "statement" | undefined} what fails for lack of a shard */
  unavailablePart;
  /** @type {Bytes | undefined} */
  denyList;
  /** @type {KeyCertificate[]} */
  certificates = [];
  /** @type {KeyRevocation[]} */
  revocations = [];

  #keyIds = { signing: 0, sealing: 0 };
  /** @type {Map<string, Grant>} by code */
  #grants = new Map();
  /** @type {Enrolment[]} */
  #enrolments = [];
  /** @type {Map<string, number>} by wallet id */
  #sequences = new Map();
  /** @type {Map<string, Promise<unknown>>} by wallet id and sequence, or by refund id */
  #answers = new Map();
  rejectionCount = 0;

  static async create() {
    const gateway = new FakeGateway();
    await gateway.#issueKey("signing");
    await gateway.#issueKey("sealing");
    return gateway;
  }

  /** @param {KeyCertificate["purpose"]} purpose */
  async revokeKey(purpose) {
    this.revocations.push(
      await signAsBank(messages.KEY_REVOCATION, { purpose, keyId: this.#keyIds[purpose] }),
    );
    await this.#issueKey(purpose);
  }

  /** Returns a function that restores the backup. */
  createBackup() {
    const restoreLedger = this.ledger.createBackup();
    const answers = [...this.#answers];
    // As if another shard's log had ended earlier, so that surviving receipts are in doubt too.
    const notAfterMillis = this.ledger.nowMillis - 60_000;
    return async () => {
      restoreLedger();
      this.#answers = new Map(answers);
      await this.#issueKey("signing");
      await this.#issueKey("sealing");
      const keyId = EPOCH_KEY_ID_OFFSET + this.#keyIds.signing;
      this.certificates.push(
        await signAsBank(messages.KEY_CERTIFICATE, {
          purpose: "signing",
          keyId,
          publicKey: KEYS.rootKey,
          notBeforeMillis: Number.MAX_SAFE_INTEGER,
          notAfterMillis,
        }),
      );
    };
  }

  /** @param {Grant} grant */
  createCode(grant) {
    const code = encodeBase64Url(concatBytes([1], decodeHex(grant.walletId), generateBytes(28)));
    this.#grants.set(code, grant);
    return code;
  }

  /** @param {Bytes} packet */
  async decidePacket(packet) {
    const hasTicket = decodePacketHeader(packet).sealingKeyId >= TICKET_FLAG;
    if (hasTicket && !this.opensTickets) {
      return signAsBank(messages.VERDICT, {
        subjectType: "packet",
        subject: await computeDigest(packet),
        outcome: "tampered",
        decidedAtMillis: 0,
        signingKeyId: this.#keyIds.signing,
      });
    }
    const aad = packet.slice(0, messages.PACKET_HEADER_LENGTH);
    const parameters = {
      privateKey: SEALING_SECRET,
      info: encodeDomain("packet", KEYS.bankId),
      aad,
    };
    const payment = decodeValue(
      messages.PAYMENT,
      hasTicket
        ? await openTicketPacket(packet)
        : await openCiphertext(parameters, packet.slice(aad.length)),
    );
    const subject = decodePacketHeader(packet).paymentId;
    const { outcome, decidedAtMillis } = this.ledger.decidePayment(subject, payment);
    return signAsBank(messages.VERDICT, {
      subjectType: "payment",
      subject,
      outcome,
      decidedAtMillis,
      signingKeyId: this.#keyIds.signing,
    });
  }

  /**
   * @param {string} target
   * @param {RequestInit} options
   */
  async answerRequest(target, { method, headers, body }) {
    try {
      const answer = await this.#routeRequest(
        new Request(new URL(target, "https://bank.invalid"), { method, headers, body }),
      );
      return answer instanceof Response ? answer : Response.json(answer);
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      return Response.json(this.#describeProblem(error), { status: error.status });
    }
  }

  /** @param {Request} request */
  async #routeRequest(request) {
    const url = new URL(request.url);
    const route = `${request.method} ${url.pathname.split("/").at(-1)}`;
    if (route === "GET keys") return this.#describeBank();
    if (route === "POST sync") return this.#answerSync(new Uint8Array(await request.arrayBuffer()));
    if (route === "POST claims") return this.#fileClaim(await request.json());
    if (route === "POST enrolments") return this.#enrolKey(await request.json());
    const token = request.headers.get("Authorization")?.replace("Offpay ", "") ?? "";
    const claims = decodeValue(messages.REQUEST_CLAIMS, decodeBase64Url(token));
    const caller = this.#authenticateCaller(claims);
    if (route === "GET statement") return this.#readNamedStatement(caller, url.searchParams);
    if (route === "POST refunds") return this.#refundPayment(caller, await request.json());
    if (route === "POST declines") return this.#recordDecline(caller, await request.json());
    if (route === "GET declines") return this.#listDeclines(caller);
    const { isFrozen, escrows } = this.ledger.getAccount(caller.walletId);
    if (route === "GET balance") return { frozen: isFrozen };
    const escrow = escrows.find(({ terms }) => route === `GET ${terms.firstSerial}`);
    if (escrow) return this.#signWithTickets(escrow.terms);
    return this.#issueAllowance(caller, claims.requestSequence, (await request.json()).ceiling);
  }

  /**
   * @param {Enrolment} caller
   * @param {{ payment_id: string }} request
   */
  #recordDecline({ device }, { payment_id }) {
    const decision = this.ledger.decisions.get(payment_id);
    if (!device || !decision?.isPaid) throw new Refusal(422, "payment_not_eligible");
    decision.isDeclined = true;
    return { payment_id };
  }

  /** @param {Enrolment} caller */
  #listDeclines({ walletId }) {
    const open = [...this.ledger.decisions].filter(
      ([, { isDeclined, payment, refundedAmount }]) =>
        isDeclined && payment.payee.startsWith(walletId) && refundedAmount < payment.amount,
    );
    return { declines: open.map(([payment_id]) => ({ payment_id })) };
  }

  /** @param {Refusal} refusal */
  #describeProblem({ status, message: code }) {
    const bank_time_millis = code === "request_expired" ? this.ledger.nowMillis : undefined;
    return { status, code, detail: code, bank_time_millis };
  }

  /** @param {{ walletKey: string, expiresAtMillis: number }} claims */
  #authenticateCaller({ walletKey, expiresAtMillis }) {
    if (Math.abs(expiresAtMillis - this.ledger.nowMillis) > 15 * 60_000) {
      throw new Refusal(401, "request_expired");
    }
    const caller = this.#enrolments.find(({ publicKey }) => publicKey === walletKey);
    if (!caller) throw new Refusal(401, "unauthenticated");
    return caller;
  }

  /** @param {{ signed_payment: string, receipt?: string, allowance?: string, rejection?: string }} request */
  async #fileClaim({ signed_payment, receipt, allowance, rejection }) {
    if (rejection) {
      this.rejectionCount++;
      return { standing: "rejected" };
    }
    if (!receipt === !allowance) throw new Refusal(400, "invalid_request");
    const payment = decodeValue(messages.PAYMENT, decodeHex(signed_payment));
    this.ledger.openClaims.set(await computePaymentId(payment), payment);
    return {};
  }

  async #describeBank() {
    const { certificates, revocations } = this;
    const terms = {
      key_set: encodeHex(
        messages.KEY_SET.encode({ rootKey: KEYS.rootKey, certificates, revocations }),
      ),
      currency: this.currency,
      allowance_limits: {
        max_ceiling: 1_000_000,
        max_payment_amount: MAX_PAYMENT_AMOUNT,
        max_escrow: this.maxEscrow,
      },
      sealing_tickets: this.issuesTickets,
      expiry_margin_millis: this.expiryMarginMillis || undefined,
    };
    const digest = await computeDigest(encodeUtf8(JSON.stringify(terms)));
    return { ...terms, version: parseInt(digest.slice(0, 12), 16) };
  }

  /** @param {Bytes} body */
  async #answerSync(body) {
    const request = decodeValue(sync.SYNC_REQUEST, body);
    const holdings = requireValue(request.holdings);
    const bank = await this.#describeBank();
    /** @type {SyncUpdates} */
    const updates = holdings.bankVersion === bank.version ? {} : { bank };
    const results = [];
    for (const packet of request.packets) results.push(await this.decidePacket(packet));
    let status, balance, refusal;
    try {
      if (request.section) {
        if (this.unavailablePart === "section") throw new Refusal(503, "unavailable");
        const caller = this.#authenticateCaller(request.section.claims);
        status = await this.#readStatus(caller);
        balance = this.#readBalance(caller);
        await this.#addUpdates(updates, caller, holdings, status);
      }
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      updates.problem = this.#describeProblem(error);
      const code = /** @type {NonNullable<sync.SyncResponse["refusal"]>["code"]} */ (error.message);
      refusal = { code, bankTimeMillis: updates.problem.bank_time_millis ?? 0 };
    }
    return new Response(
      sync.SYNC_RESPONSE.encode({
        bankVersion: bank.version,
        retryAfterSeconds: 0,
        results,
        tokens: [],
        refusal,
        status,
        balance,
        updates: encodeUtf8(Object.keys(updates).length > 0 ? JSON.stringify(updates) : ""),
      }),
    );
  }

  /** @param {Enrolment} caller */
  async #readStatus(caller) {
    const escrows = this.#listEscrows(caller).filter(({ isReleased }) => !isReleased);
    const signingKeyId = this.#keyIds.signing;
    const fingerprints = this.denyList
      ? decodeValue(messages.DENY_LIST, this.denyList).fingerprints
      : [];
    const versions = {
      denyList: Number(fingerprints.reduce((sum, hex) => sum ^ BigInt(`0x${hex}`), 0n)),
      identity: await sync.computeIdentityVersion({ ...describePayee(caller), signingKeyId }),
      allowances: await sync.computeAllowancesVersion(
        escrows.map(({ terms }) => ({ ...terms, signingKeyId })),
      ),
      statement: encodeHex(I64.encode(this.ledger.getAccount(caller.walletId).transferCount)),
    };
    const usages = escrows.map(({ terms, spentAmount, decidedSerials }) => ({
      firstSerial: terms.firstSerial,
      unspentAmount: terms.ceiling - spentAmount,
      decidedCount: decidedSerials.size,
    }));
    return { bankTimeMillis: this.ledger.nowMillis, versions, usages };
  }

  /**
   * @param {SyncUpdates} updates
   * @param {Enrolment} caller
   * @param {sync.Holdings} holdings
   * @param {sync.SyncStatus} status
   */
  async #addUpdates(
    updates,
    caller,
    { versions: held, statementCursor, statementLimit },
    { versions },
  ) {
    if (this.denyList && held.denyList !== versions.denyList) {
      updates.deny_list = encodeBase64Url(this.denyList);
    }
    if (held.identity !== versions.identity) updates.identity = await this.#certifyPayee(caller);
    if (held.allowances !== versions.allowances) {
      updates.allowances = await this.#listAllowances(caller);
    }
    if (held.statement === versions.statement || updates.bank) return;
    if (this.unavailablePart === "statement") throw new Refusal(503, "unavailable");
    updates.statement = this.#readStatement(caller, Number(statementCursor), statementLimit);
  }

  /** @param {{ code: string, public_key: string }} request */
  async #enrolKey({ code, public_key: publicKey }) {
    const grant = this.#grants.get(code);
    if (!grant) throw new Refusal(403, "invalid_enrolment_code");
    const enrolment = { ...grant, publicKey, deviceId: await computeDeviceId(publicKey) };
    const others = this.#enrolments.filter(
      ({ walletId, device }) => walletId !== grant.walletId || device?.name !== grant.device?.name,
    );
    this.#enrolments = [...others, enrolment];
    return this.#certifyPayee(enrolment);
  }

  /** @param {Enrolment} caller */
  async #certifyPayee(caller) {
    const certificate = await this.#signAsHex(messages.PAYEE_CERTIFICATE, describePayee(caller));
    return { wallet: caller.walletId, certificate, device: caller.device };
  }

  /** @param {Enrolment} caller */
  #readBalance({ walletId }) {
    return {
      bankTimeMillis: this.ledger.nowMillis,
      amount: this.ledger.getAccount(walletId).balance,
      escrow: this.ledger.getEscrow(walletId),
      requestSequence: this.#sequences.get(walletId) ?? 0,
      isLowerBound: false,
    };
  }

  /** @param {Enrolment} caller */
  #listEscrows({ walletId, device }) {
    return device ? [] : this.ledger.getAccount(walletId).escrows;
  }

  /** @param {Enrolment} caller */
  async #listAllowances(caller) {
    const allowances = this.#listEscrows(caller).map(
      async ({ terms, isReleased, decidedSerials }) => ({
        decided_count: decidedSerials.size,
        allowance: { signed_allowance: await this.#signAsHex(messages.ALLOWANCE, terms) },
        released: isReleased,
      }),
    );
    return { allowances: await Promise.all(allowances) };
  }

  /**
   * @param {Enrolment} caller
   * @param {number} startIndex
   * @param {number} limit
   */
  #readStatement(caller, startIndex, limit) {
    const { statement } = this.ledger.getAccount(caller.walletId);
    const endIndex = Math.min(statement.length, startIndex + limit);
    const entries = statement
      .slice(startIndex, endIndex)
      .filter((entry) => !caller.device || entry.request_id.startsWith(caller.deviceId));
    return { entries, next_cursor: `${endIndex}`, has_more: endIndex < statement.length };
  }

  /**
   * @param {Enrolment} caller
   * @param {URLSearchParams} query
   */
  #readNamedStatement(caller, query) {
    const page = this.#readStatement(
      caller,
      Number(query.get("cursor")),
      Number(query.get("limit")),
    );
    const devices = this.#enrolments.filter(({ walletId }) => walletId === caller.walletId);
    const entries = page.entries.map((entry) => {
      const seller = devices.find(({ deviceId }) => deviceId === getDeviceId(entry.request_id));
      return { ...entry, device_id: seller?.deviceId, device_name: seller?.device?.name };
    });
    return { ...page, entries };
  }

  /**
   * @param {Enrolment} caller
   * @param {{ payment_id: string, refund_id: string, amount: number }} request
   */
  #refundPayment({ walletId, device }, request) {
    if (device && !device.may_refund) throw new Refusal(403, "forbidden");
    const id = request.refund_id;
    const answer = this.#applyOnce(id, async () => this.ledger.refundPayment(walletId, request));
    return Promise.resolve(answer).catch((error) => {
      if (error.status === 503) this.#answers.delete(id);
      throw error;
    });
  }

  /**
   * @param {Enrolment} caller
   * @param {number} sequence
   * @param {number} ceiling
   */
  #issueAllowance({ walletId, publicKey }, sequence, ceiling) {
    if (sequence < (this.#sequences.get(walletId) ?? 0))
      throw new Refusal(409, "stale_request_sequence");
    this.#sequences.set(walletId, sequence);
    return this.#applyOnce(`${walletId}/${sequence}`, async () => {
      if (this.ledger.getEscrow(walletId) + ceiling > (this.maxEscrow ?? Infinity)) {
        throw new Refusal(422, "limit_exceeded");
      }
      const terms = this.ledger.issueAllowance(walletId, publicKey, ceiling);
      return this.#signWithTickets(terms);
    });
  }

  /** @param {Omit<messages.Allowance, "signingKeyId" | "signature">} terms */
  async #signWithTickets(terms) {
    const book = await issueTicketBook(
      { ...terms, signingKeyId: this.#keyIds.signing },
      this.#keyIds.sealing,
    );
    return {
      signed_allowance: await this.#signAsHex(messages.ALLOWANCE, terms),
      ticket_book: this.issuesTickets ? encodeBase64Url(book) : undefined,
    };
  }

  /**
   * @param {string} key
   * @param {() => Promise<unknown>} write
   */
  #applyOnce(key, write) {
    if (!this.#answers.has(key)) this.#answers.set(key, write());
    return this.#answers.get(key);
  }

  /**
   * @template T
   * @param {SignedCodec<T & { signingKeyId: number }>} codec
   * @param {T} body
   */
  async #signAsHex(codec, body) {
    return encodeHex(
      codec.encode(await signAsBank(codec, { ...body, signingKeyId: this.#keyIds.signing })),
    );
  }

  /**
   * Phones tell keys apart by id, so all keys of a purpose share one secret.
   * @param {KeyCertificate["purpose"]} purpose
   */
  async #issueKey(purpose) {
    const signingKey = KEYS.certificates.find((key) => key.purpose === "signing")?.publicKey;
    const publicKey =
      (purpose === "signing" && signingKey) || (await derivePublicKey(SEALING_SECRET));
    const body = {
      purpose,
      keyId: ++this.#keyIds[purpose],
      publicKey,
      notBeforeMillis: 0,
      notAfterMillis: 2 * NOW_MILLIS,
    };
    this.certificates.push(await signAsBank(messages.KEY_CERTIFICATE, body));
  }
}
