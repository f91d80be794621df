/** The bank's side of sealing tickets, on Node's own cryptography. */

import { createCipheriv, createDecipheriv, hkdfSync } from "node:crypto";
import { concatBytes, decodeHex } from "#web-wallet/protocol/bytes.js";
import { I64 } from "#web-wallet/protocol/codec.js";
import { encodeDomain } from "#web-wallet/protocol/signatures.js";
import { computeTree } from "#web-wallet/protocol/ticket-tree.js";
import { TICKET_BOOK, TICKET_CERTIFICATE } from "#web-wallet/protocol/tickets.js";
import { createSecret, KEYS, signAsBank } from "./fixtures.js";

/** @import { Bytes } from "#web-wallet/protocol/bytes.js" */

/** @param {string} label */
function createBlockCipher(label) {
  const key = hkdfSync("sha256", createSecret(3), "", encodeDomain(label, KEYS.bankId), 32);
  return createCipheriv("aes-256-ecb", new Uint8Array(key), null);
}

const idCipher = createBlockCipher("ticket-id-key");
const keyCipher = createBlockCipher("ticket-derivation-key");

/**
 * @param {import("#web-wallet/protocol/tickets.js").AllowanceTerms} allowance
 * @param {number} sealingKeyId
 */
export async function issueTicketBook(allowance, sealingKeyId) {
  const ids = Array.from({ length: allowance.serialCount }, (_, index) =>
    idCipher.update(
      concatBytes(decodeHex(allowance.walletId), I64.encode(allowance.firstSerial + index)),
    ),
  );
  const tickets = concatBytes(...ids.flatMap((id) => [id, keyCipher.update(id)]));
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
export function openTicketPacket(packet) {
  const cipher = createDecipheriv(
    "aes-128-gcm",
    keyCipher.update(packet.slice(39, 55)),
    packet.slice(55, 67),
  );
  cipher.setAAD(packet.slice(0, 55)).setAuthTag(packet.slice(-16));
  return concatBytes(cipher.update(packet.slice(67, -16)), cipher.final()).slice(0, -4);
}
