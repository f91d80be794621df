/** The two encrypted messages: the packet for the bank and the reply for the payee. */

import { concatBytes } from "./bytes.js";
import { decodeValue } from "./codec.js";
import { openCiphertext, sealPlaintext } from "./hpke.js";
import {
  HPKE_PROOF,
  PACKET_HEADER,
  PACKET_HEADER_LENGTH,
  PAYMENT,
  PAYMENT_REPLY,
} from "./messages.js";
import { computeDigest, encodeDomain } from "./signatures.js";
import { sealWithTicket, TICKET_FLAG, TICKET_PROOF } from "./tickets.js";

/** @import { Bytes } from "./bytes.js" */
/** @import { HpkeProof, Payment, PaymentProof, PaymentReply, PaymentRequest } from "./messages.js" */
/** @import { TicketProof } from "./tickets.js" */

/**
 * @typedef {TicketProof | (Pick<HpkeProof, "payment" | "sealSeed" | "sealingKey"> &
 *   { allowance: { uploadDeadlineMillis: number } })} PacketSource
 */

export const DAY_MILLIS = 86_400_000;
const MAX_DROP_DAY = 2 ** 31 - 1;
const REPLY_LABEL = "payment-reply";

/** @param {Payment} payment */
export function computePaymentId(payment) {
  return computeDigest(PAYMENT.body.encode(payment));
}

/**
 * Payer and payee compute the same bytes.
 * @param {string} bankId
 * @param {PacketSource} source
 */
export async function sealPacket(bankId, source) {
  const { payment, allowance } = source;
  const header = PACKET_HEADER.encode({
    sealingKeyId: "ticket" in source ? source.sealingKeyId | TICKET_FLAG : source.sealingKey.keyId,
    paymentId: await computePaymentId(payment),
    dropDay: Math.min(Math.ceil(allowance.uploadDeadlineMillis / DAY_MILLIS), MAX_DROP_DAY),
  });
  if ("ticket" in source) return sealWithTicket(header, source);
  const { sealingKey, sealSeed } = source;
  const info = encodeDomain("packet", bankId);
  const parameters = { recipientKey: sealingKey.publicKey, seed: sealSeed, info, aad: header };
  return concatBytes(header, await sealPlaintext(parameters, PAYMENT.encode(payment)));
}

/** @param {Bytes} packet */
export function decodePacketHeader(packet) {
  return decodeValue(PACKET_HEADER, packet.slice(0, PACKET_HEADER_LENGTH));
}

/**
 * @param {PaymentRequest} request
 * @param {PaymentProof} proof
 * @param {Bytes} seed
 * @returns {Promise<PaymentReply>}
 */
export async function sealReply({ bankId, requestId, replyKey }, proof, seed) {
  const header = { requestId, ...("ticket" in proof && { pathLength: proof.path.length }) };
  const plaintext = "ticket" in proof ? TICKET_PROOF.encode(proof) : HPKE_PROOF.encode(proof);
  const parameters = {
    recipientKey: replyKey,
    seed,
    info: encodeDomain(REPLY_LABEL, bankId),
    aad: encodeReplyHeader(header),
  };
  return { ...header, sealedProof: await sealPlaintext(parameters, plaintext) };
}

/**
 * @param {string} bankId
 * @param {Bytes} privateKey the request's private reply key
 * @param {PaymentReply} reply
 * @returns {Promise<PaymentProof>}
 */
export async function openReply(bankId, privateKey, reply) {
  const info = encodeDomain(REPLY_LABEL, bankId);
  const parameters = { privateKey, info, aad: encodeReplyHeader(reply) };
  const plaintext = await openCiphertext(parameters, reply.sealedProof);
  return reply.pathLength === undefined
    ? decodeValue(HPKE_PROOF, plaintext)
    : decodeValue(TICKET_PROOF, plaintext);
}

/** @param {Omit<PaymentReply, "sealedProof">} header */
function encodeReplyHeader(header) {
  return PAYMENT_REPLY.encode({ ...header, sealedProof: new Uint8Array() });
}
