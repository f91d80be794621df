/** The bank's side of sealing tickets, without the wallet's code for opening them. */

import { concatBytes, decodeHex } from "#web-wallet/protocol/bytes.js";
import { I64 } from "#web-wallet/protocol/codec.js";
import { encodeDomain } from "#web-wallet/protocol/signatures.js";
import { computeTree } from "#web-wallet/protocol/ticket-tree.js";
import { TICKET_BOOK, TICKET_CERTIFICATE } from "#web-wallet/protocol/tickets.js";
import { createSecret, KEYS, signAsBank } from "./fixtures.js";

/** @import { Bytes } from "#web-wallet/protocol/bytes.js" */

const BLOCK_LENGTH = 16;

/** @param {string} label */
async function createBlockCipher(label) {
  const secret = await crypto.subtle.importKey("raw", createSecret(3), "HKDF", false, [
    "deriveKey",
  ]);
  const info = encodeDomain(label, KEYS.bankId);
  const hkdf = { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info };
  const name = "AES-CBC";
  const key = await crypto.subtle.deriveKey(hkdf, secret, { name, length: 256 }, false, [
    "encrypt",
  ]);
  // WebCrypto has no ECB mode, which equals the first block of CBC with a zero IV.
  const algorithm = { name, iv: new Uint8Array(BLOCK_LENGTH) };
  return async (/** @type {Bytes} */ block) =>
    new Uint8Array(await crypto.subtle.encrypt(algorithm, key, block)).slice(0, BLOCK_LENGTH);
}

const deriveTicketId = await createBlockCipher("ticket-id-key");
const deriveTicketKey = await createBlockCipher("ticket-derivation-key");

/**
 * @param {import("#web-wallet/protocol/tickets.js").AllowanceTerms} allowance
 * @param {number} sealingKeyId
 */
export async function issueTicketBook(allowance, sealingKeyId) {
  const entries = Array.from({ length: allowance.serialCount }, async (_, index) => {
    const id = await deriveTicketId(
      concatBytes(decodeHex(allowance.walletId), I64.encode(allowance.firstSerial + index)),
    );
    return concatBytes(id, await deriveTicketKey(id));
  });
  const tickets = concatBytes(...(await Promise.all(entries)));
  const root = (await computeTree(allowance, tickets)).slice(16, 32);
  const { signature } = await signAsBank(TICKET_CERTIFICATE, { allowance, sealingKeyId, root });
  return TICKET_BOOK.encode({
    sealingKeyId,
    tickets,
    signingKeyId: allowance.signingKeyId,
    signature,
  });
}

/**
 * Returns the encoded payment.
 * @param {Bytes} packet
 */
export async function openTicketPacket(packet) {
  const name = "AES-GCM";
  const keyBytes = await deriveTicketKey(packet.slice(39, 55));
  const key = await crypto.subtle.importKey("raw", keyBytes, name, false, ["decrypt"]);
  const algorithm = { name, iv: packet.slice(55, 67), additionalData: packet.slice(0, 55) };
  return new Uint8Array(await crypto.subtle.decrypt(algorithm, key, packet.slice(67))).slice(0, -4);
}
