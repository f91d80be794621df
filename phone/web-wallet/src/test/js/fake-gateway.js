/** The wallet API over a `FakeLedger`, with real bank signatures and sealed packets. */

import {
  concatBytes,
  decodeHex,
  encodeBase64Url,
  encodeHex,
  generateBytes,
} from "#web-wallet/protocol/bytes.js";
import { decodeValue } from "#web-wallet/protocol/codec.js";
import { derivePublicKey, openCiphertext } from "#web-wallet/protocol/hpke.js";
import * as messages from "#web-wallet/protocol/messages.js";
import { computeDeviceId } from "#web-wallet/protocol/request-id.js";
import { EPOCH_KEY_ID_OFFSET } from "#web-wallet/protocol/restore-epoch.js";
import { computePaymentId, decodePacketHeader } from "#web-wallet/protocol/sealing.js";
import { computeDigest, encodeDomain } from "#web-wallet/protocol/signatures.js";
import { TICKET_FLAG } from "#web-wallet/protocol/tickets.js";
import { FakeLedger, MAX_PAYMENT_AMOUNT, Refusal } from "./fake-ledger.js";
import { issueTicketBook, openTicketPacket } from "./fake-tickets.js";
import { createSecret, KEYS, NOW_MILLIS, signAsBank } from "./fixtures.js";

/** @import { Bytes } from "#web-wallet/protocol/bytes.js" */
/** @import { SignedCodec } from "#web-wallet/protocol/codec.js" */
/** @import { KeyCertificate, KeyRevocation } from "#web-wallet/protocol/messages.js" */

/**
 * @typedef {{ walletId: string, displayName: string, device?: { name: string, may_refund: boolean } }} Grant
 * @typedef {Grant & { publicKey: string, deviceId: string }} Enrolment
 */

const SEALING_SECRET = createSecret(3);

export class FakeGateway {
  ledger = new FakeLedger(NOW_MILLIS);
  currency = { code: "EUR", minor_unit_digits: 2 };
  /** @type {number | undefined} */
  maxEscrow;
  issuesTickets = true;
  opensTickets = true;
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
        ? openTicketPacket(packet)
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
      return Response.json(
        { code: error.message, detail: error.message },
        { status: error.status },
      );
    }
  }

  /** @param {Request} request */
  async #routeRequest(request) {
    const url = new URL(request.url);
    const route = `${request.method} ${url.pathname.split("/").at(-1)}`;
    if (route === "GET keys") return this.#describeBank();
    if (route === "GET deny-list")
      return { deny_list: this.denyList && encodeBase64Url(this.denyList) };
    if (route === "POST packets")
      return this.#uploadPackets(new Uint8Array(await request.arrayBuffer()));
    if (route === "POST claims") return this.#fileClaim(await request.json());
    if (route === "POST enrolments") return this.#enrolKey(await request.json());
    const token = request.headers.get("Authorization")?.replace("Offpay ", "") ?? "";
    const claims = decodeValue(
      messages.REQUEST_CLAIMS,
      Uint8Array.from(Buffer.from(token, "base64url")),
    );
    if (Math.abs(claims.expiresAtMillis - this.ledger.nowMillis) > 15 * 60_000) {
      return Response.json(
        { code: "request_expired", bank_time_millis: this.ledger.nowMillis },
        { status: 401 },
      );
    }
    const caller = this.#enrolments.find(({ publicKey }) => publicKey === claims.walletKey);
    if (!caller) throw new Refusal(401, "unauthenticated");
    if (route === "GET balance") return this.#readBalance(caller);
    if (route === "GET payee-certificate") return this.#certifyPayee(caller);
    if (route === "GET allowances") return this.#listAllowances(caller);
    if (route === "GET statement") return this.#readStatement(caller, url.searchParams);
    if (route === "POST refunds") return this.#refundPayment(caller, await request.json());
    const escrow = this.ledger
      .getAccount(caller.walletId)
      .escrows.find(({ terms }) => route === `GET ${terms.firstSerial}`);
    if (escrow) return this.#signWithTickets(escrow.terms);
    return this.#issueAllowance(caller, claims.requestSequence, (await request.json()).ceiling);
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

  #describeBank() {
    const { certificates, revocations } = this;
    return {
      key_set: encodeHex(
        messages.KEY_SET.encode({ rootKey: KEYS.rootKey, certificates, revocations }),
      ),
      currency: this.currency,
      allowance_limits: {
        max_ceiling: 1_000_000,
        max_payment_amount: MAX_PAYMENT_AMOUNT,
        max_escrow: this.maxEscrow,
      },
      refund_ids: true,
      sealing_tickets: this.issuesTickets,
    };
  }

  /** @param {Bytes} body */
  async #uploadPackets(body) {
    const results = [];
    for (const packet of decodeValue(messages.UPLOAD_REQUEST, body).packets) {
      results.push(await this.decidePacket(packet));
    }
    return new Response(messages.UPLOAD_RESPONSE.encode({ results }));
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
  async #certifyPayee({ walletId, publicKey, displayName, device }) {
    const body = { address: walletId.padEnd(52, "0"), payeeKey: publicKey, displayName };
    return {
      wallet: walletId,
      certificate: await this.#signAsHex(messages.PAYEE_CERTIFICATE, body),
      device,
    };
  }

  /** @param {Enrolment} caller */
  #readBalance({ walletId }) {
    return {
      balance: this.ledger.getAccount(walletId).balance,
      escrow: this.ledger.getEscrow(walletId),
      lower_bound: false,
      may_unload: true,
      request_sequence: this.#sequences.get(walletId) ?? 0,
      bank_time_millis: this.ledger.nowMillis,
    };
  }

  /** @param {Enrolment} caller */
  async #listAllowances({ walletId, device }) {
    const allowances = (device ? [] : this.ledger.getAccount(walletId).escrows).map(
      async (escrow) => ({
        allowance: { signed_allowance: await this.#signAsHex(messages.ALLOWANCE, escrow.terms) },
        spent: escrow.spentAmount,
        decided_count: escrow.decidedSerials.size,
        released: escrow.isReleased,
      }),
    );
    return { allowances: await Promise.all(allowances) };
  }

  /**
   * @param {Enrolment} caller
   * @param {URLSearchParams} query
   */
  #readStatement(caller, query) {
    const { statement } = this.ledger.getAccount(caller.walletId);
    const devices = this.#enrolments.filter(({ walletId }) => walletId === caller.walletId);
    const startIndex = Number(query.get("cursor"));
    const endIndex = Math.min(statement.length, startIndex + Number(query.get("limit")));
    const entries = statement
      .slice(startIndex, endIndex)
      .filter((entry) => !caller.device || entry.request_id.startsWith(caller.deviceId))
      .map((entry) => ({
        ...entry,
        device_name: devices.find(({ deviceId }) => entry.request_id.startsWith(deviceId))?.device
          ?.name,
      }));
    return { entries, next_cursor: `${endIndex}`, has_more: endIndex < statement.length };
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
