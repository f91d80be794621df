/** Keeps the sealing tickets of the wallet's allowances current. */

import { findCurrentSealingKey, findSigningKey, isRevoked } from "../protocol/bank-keys.js";
import { decodeBase64Url } from "../protocol/bytes.js";
import { decodeTicketBook } from "../protocol/tickets.js";
import { isUsable } from "./allowances.js";
import { callWallet, isNotFound } from "./gateway.js";

/** @import * as api from "../../../types/api.js" */
/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { BankKeys } from "../protocol/bank-keys.js" */
/** @import { Store } from "./store.js" */

/**
 * Returns the allowance's tickets with their signing key, unless one of their keys is revoked.
 * @param {BankKeys} keys
 * @param {AllowanceRecord} record
 */
export function findUsableBook(keys, { ticketBook: book }) {
  if (!book || isRevoked(keys, { purpose: "sealing", keyId: book.sealingKeyId })) return undefined;
  const signingKey = findSigningKey(keys, book.signingKeyId);
  return signingKey && { book, signingKey };
}

/**
 * Returns `record` with the tickets of `issued`, or with none.
 * @param {Store} store
 * @param {AllowanceRecord} record
 * @param {api.IssuedAllowance} [issued]
 * @returns {Promise<AllowanceRecord>}
 */
export async function replaceTicketBook(store, record, issued) {
  const { keys } = await store.requireSetting("bank");
  const updated = { ...record };
  delete updated.ticketBook;
  const ticketBook =
    issued?.ticket_book &&
    (await decodeTicketBook(keys, record.allowance, decodeBase64Url(issued.ticket_book)));
  return ticketBook ? { ...updated, ticketBook } : updated;
}

/**
 * Fetches the missing and outdated books, and deletes those that no payment will use.
 * @param {Store} store
 */
export async function refreshTicketBooks(store) {
  const { bank, nowMillis } = await store.readContext();
  const currentKeyId = findCurrentSealingKey(bank.keys, nowMillis)?.keyId ?? 0;
  for (const record of await store.database.getAll("allowances")) {
    const { allowanceId, firstSerial } = record.allowance;
    if (!bank.hasSealingTickets || !isUsable(record, bank, nowMillis)) {
      if (record.ticketBook) await storeTicketBook(store, allowanceId);
    } else if ((findUsableBook(bank.keys, record)?.book.sealingKeyId ?? -1) < currentKeyId) {
      const issued = await callWallet(store, `allowances/${firstSerial}`).catch((error) => {
        // The allowance is for another key, or a restore has lost it.
        if (!isNotFound(error)) throw error;
      });
      if (issued)
        await storeTicketBook(store, allowanceId, /** @type {api.IssuedAllowance} */ (issued));
    }
  }
}

/**
 * Reads the record again, because a payment may have changed it during the call to the bank.
 * @param {Store} store
 * @param {string} allowanceId
 * @param {api.IssuedAllowance} [issued]
 */
function storeTicketBook(store, allowanceId, issued) {
  return store.runExclusive(async () => {
    const stored = await store.database.get("allowances", allowanceId);
    if (!stored) return;
    const record = await replaceTicketBook(store, stored, issued);
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("allowances").put(record),
    ]);
  });
}
