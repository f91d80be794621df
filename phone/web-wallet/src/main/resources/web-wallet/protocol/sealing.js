/** The two encrypted messages: the packet for the bank and the reply for the payee. */

import { concatBytes } from "./bytes.js";
import { decodeValue } from "./codec.js";
import { openCiphertext, sealPlaintext } from "./hpke.js";
import {
  PACKET_HEADER,
  PACKET_HEADER_LENGTH,
  PAYMENT,
  PAYMENT_PROOF,
  REPLY_HEADER,
} from "./messages.js";
import { computeDigest, encodeDomain } from "./signatures.js";

/** @import { Bytes } from "./bytes.js" */
/** @import { Payment, PaymentProof, PaymentReply, PaymentRequest } from "./messages.js" */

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
 * @param {PaymentProof} proof
 */
export async function sealPacket(bankId, { payment, allowance, sealSeed, sealingKey }) {
  const header = PACKET_HEADER.encode({
    sealingKeyId: sealingKey.keyId,
    paymentId: await computePaymentId(payment),
    dropDay: Math.min(Math.ceil(allowance.uploadDeadlineMillis / DAY_MILLIS), MAX_DROP_DAY),
  });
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
  const parameters = {
    recipientKey: replyKey,
    seed,
    info: encodeDomain(REPLY_LABEL, bankId),
    aad: REPLY_HEADER.encode({ requestId }),
  };
  return { requestId, sealedProof: await sealPlaintext(parameters, PAYMENT_PROOF.encode(proof)) };
}

/**
 * @param {string} bankId
 * @param {Bytes} privateKey the request's private reply key
 * @param {PaymentReply} reply
 */
export async function openReply(bankId, privateKey, reply) {
  const info = encodeDomain(REPLY_LABEL, bankId);
  const parameters = { privateKey, info, aad: REPLY_HEADER.encode(reply) };
  return decodeValue(PAYMENT_PROOF, await openCiphertext(parameters, reply.sealedProof));
}
