/** Sealing tickets: their formats, their proofs and their packets. */

import { findSigningKey } from "./bank-keys.js";
import { concatBytes } from "./bytes.js";
import {
  decodeValue,
  defineBytes,
  defineMessage,
  defineSigned,
  restrictCodec,
  restrictRange,
  U16,
  U32,
  U8,
  VERSION,
} from "./codec.js";
import { ALLOWANCE, ALLOWANCE_LIMITS, KEY_CERTIFICATE, PAYMENT } from "./messages.js";
import { computeMessageHint, createBankVerifier, verifyMessage } from "./signatures.js";
import {
  computeDepth,
  computeRoot,
  computeTree,
  getElement,
  getPath,
  HASH_LENGTH,
  TICKET_LENGTH,
} from "./ticket-tree.js";

/** @import { BankKeys } from "./bank-keys.js" */
/** @import { Bytes } from "./bytes.js" */
/** @import { Codec, Decoded } from "./codec.js" */
/** @import { KeyCertificate, Payment } from "./messages.js" */

/** @typedef {Decoded<typeof ALLOWANCE.body>} AllowanceTerms */
/** @typedef {Decoded<typeof TICKET_BOOK> & { tree: Bytes }} TicketBook */
/**
 * @typedef {Decoded<typeof PROOF_END> & { payment: Payment, allowance: AllowanceTerms,
 *   sealingKeyId: number, ticket: Bytes, path: Bytes[] }} TicketProof
 */

/** The bit of a packet's sealing key id that distinguishes a ticket from HPKE. */
export const TICKET_FLAG = 0x8000;

const TICKET_ID_LENGTH = 16;
const SEALING_KEY_ID = restrictRange(U16, 0, TICKET_FLAG - 1);
const SIGNATURE = defineBytes(64);

/** @type {Codec<Bytes>} */
const TICKETS = {
  read: (takeBytes) => takeBytes(U16.read(takeBytes) * TICKET_LENGTH),
  encode: (tickets) => concatBytes(U16.encode(tickets.length / TICKET_LENGTH), tickets),
};

export const TICKET_BOOK = defineMessage([VERSION], {
  sealingKeyId: SEALING_KEY_ID,
  tickets: TICKETS,
  signingKeyId: U16,
  signature: SIGNATURE,
});

export const TICKET_CERTIFICATE = defineSigned(
  "ticket-certificate",
  defineMessage([], {
    allowance: ALLOWANCE.body,
    sealingKeyId: U16,
    root: defineBytes(HASH_LENGTH),
  }),
);

const PROOF_START = defineMessage([], {
  payment: PAYMENT,
  limits: defineMessage([], ALLOWANCE_LIMITS),
  sealingKeyId: SEALING_KEY_ID,
  ticket: defineBytes(TICKET_LENGTH),
});

const PROOF_END = defineMessage([], {
  signature: SIGNATURE,
  signingKey: KEY_CERTIFICATE,
  hint: restrictCodec(U8, "a hint", (hint) => [0, 2, 3].includes(hint)),
  nonce: defineBytes(12),
});

/** @type {Codec<TicketProof>} */
export const TICKET_PROOF = {
  read(takeBytes) {
    const { limits, ...start } = PROOF_START.read(takeBytes);
    const path = Array.from({ length: computeDepth(limits.serialCount) }, () =>
      takeBytes(HASH_LENGTH),
    );
    const end = PROOF_END.read(takeBytes);
    const { payer: walletId, allowanceId, payerKey } = start.payment;
    const terms = {
      walletId,
      allowanceId,
      payerKey,
      ...limits,
      signingKeyId: end.signingKey.keyId,
    };
    // The round trip applies the allowance's own checks.
    const allowance = decodeValue(ALLOWANCE.body, ALLOWANCE.body.encode(terms));
    return { ...start, allowance, path, ...end };
  },
  encode: (proof) =>
    concatBytes(
      PROOF_START.encode({ ...proof, limits: proof.allowance }),
      ...proof.path,
      PROOF_END.encode(proof),
    ),
};

/**
 * Returns the book with its tree, unless payees would refuse it.
 * @param {BankKeys} keys
 * @param {AllowanceTerms} terms
 * @param {Bytes} encoded
 * @returns {Promise<TicketBook | undefined>}
 */
export async function decodeTicketBook(keys, terms, encoded) {
  const book = decodeValue(TICKET_BOOK, encoded);
  const tree = await computeTree(terms, book.tickets);
  const allowance = { ...terms, signingKeyId: book.signingKeyId };
  const isValid = await verifyRoot(keys, { ...book, allowance }, getElement(tree, 1, HASH_LENGTH));
  return isValid ? { ...book, tree } : undefined;
}

/**
 * @param {string} bankId
 * @param {TicketBook} book
 * @param {{ payment: Payment, allowance: AllowanceTerms, signingKey: KeyCertificate, nonce: Bytes }} parts
 * @returns {Promise<TicketProof>}
 */
export async function createTicketProof(bankId, { sealingKeyId, tickets, tree, signature }, parts) {
  const { payment, allowance } = parts;
  const index = payment.serial - allowance.firstSerial;
  return {
    ...parts,
    sealingKeyId,
    ticket: getElement(tickets, index, TICKET_LENGTH),
    path: getPath(tree, index),
    signature,
    hint: await computeMessageHint({ bankId, walletKey: payment.payerKey }, PAYMENT, payment),
  };
}

/**
 * Returns whether the bank issued the allowance, and the ticket for the payment's serial.
 * @param {BankKeys} keys
 * @param {TicketProof} proof
 */
export async function verifyTicket(keys, proof) {
  const { payment, allowance, ticket, path } = proof;
  const index = payment.serial - allowance.firstSerial;
  if (index < 0 || index >= allowance.serialCount) return false;
  return verifyRoot(keys, proof, await computeRoot(allowance, index, ticket, path));
}

/**
 * Returns the packet.
 * @param {Bytes} header
 * @param {TicketProof} proof
 */
export async function sealWithTicket(header, { payment, ticket, hint, nonce }) {
  const additionalData = concatBytes(header, ticket.slice(0, TICKET_ID_LENGTH));
  const key = await crypto.subtle.importKey(
    "raw",
    ticket.slice(TICKET_ID_LENGTH),
    "AES-GCM",
    false,
    ["encrypt"],
  );
  const plaintext = concatBytes(PAYMENT.encode(payment), U32.encode(hint));
  const ciphertext = await crypto.subtle.encrypt(
    { name: "AES-GCM", iv: nonce, additionalData },
    key,
    plaintext,
  );
  return concatBytes(additionalData, nonce, new Uint8Array(ciphertext));
}

/**
 * @param {BankKeys} keys
 * @param {Pick<TicketProof, "allowance" | "sealingKeyId" | "signature">} parts
 * @param {Bytes} root
 */
async function verifyRoot(keys, parts, root) {
  const key = findSigningKey(keys, parts.allowance.signingKeyId);
  return (
    !!key &&
    verifyMessage(createBankVerifier(keys.bankId, key.publicKey), TICKET_CERTIFICATE, {
      ...parts,
      root,
    })
  );
}

/**
 * Returns the bank's signature on a verified proof's allowance, with all that it covers.
 * @param {import("./messages.js").PaymentProof} proof
 */
export async function encodeAllowanceCertificate(proof) {
  if (!("ticket" in proof)) return ALLOWANCE.encode(proof.allowance);
  const { payment, allowance, ticket, path } = proof;
  const root = await computeRoot(allowance, payment.serial - allowance.firstSerial, ticket, path);
  return TICKET_CERTIFICATE.encode({ ...proof, root });
}
