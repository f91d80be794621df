/** Claims to payments that a restore of the bank's ledger has lost. */

import { findSigningKey } from "../protocol/bank-keys.js";
import { encodeHex } from "../protocol/bytes.js";
import { KEY_CERTIFICATE, PAYMENT, VERDICT } from "../protocol/messages.js";
import { callJson, GatewayError } from "./gateway.js";
import { getClaimState } from "./payment-record.js";

/** @import { PaymentRecord } from "../../../types/schema.js" */
/** @import { Verdict } from "../protocol/messages.js" */
/** @import { Store } from "./store.js" */

/**
 * Keeps relayed receipts that the bank may have lost as evidence. The caller holds the store's lock.
 * @param {Store} store
 * @param {Verdict[]} verdicts verified
 */
export async function keepDoubtfulReceipts(store, verdicts) {
  for (const formerReceipt of verdicts.filter(({ outcome }) => outcome === "settled")) {
    const record = await store.database.get("payments", formerReceipt.subject);
    if (!record || record.state === "settled" || record.formerReceipt) continue;
    // A receipt gives precedence, and can succeed where the allowance alone was refused.
    await putPayment(store, { ...record, formerReceipt, claimAnswer: undefined });
  }
}

/**
 * Files the claims whose payments the bank has refused to settle. It needs no credential, so it
 * works even if the restore has lost the wallet.
 * @param {Store} store
 */
export async function fileClaims(store) {
  const refused = [
    ...(await store.database.getAllFromIndex("payments", "state", "rejected")),
    ...(await store.database.getAllFromIndex("payments", "state", "unresolved")),
  ];
  for (const record of refused) {
    const isDue = getClaimState(record) === "unfiled";
    if (!isDue && !record.hasUnfiledRejection) continue;
    const claimAnswer = await sendClaim(store, record);
    await store.runExclusive(async () => {
      const current = await store.database.get("payments", record.paymentId);
      if (current)
        await putPayment(store, {
          ...current,
          ...(isDue && { claimAnswer }),
          hasUnfiledRejection: undefined,
        });
    });
  }
}

/**
 * @param {Store} store
 * @param {PaymentRecord} record
 * @returns {Promise<PaymentRecord["claimAnswer"]>}
 */
async function sendClaim(store, record) {
  const { payment, formerReceipt, allowanceCertificate } = record;
  const rejection = !formerReceipt && record.hasUnfiledRejection ? record.verdict : undefined;
  const { keys } = await store.requireSetting("bank");
  const key = findSigningKey(
    keys,
    (formerReceipt ?? rejection ?? allowanceCertificate)?.signingKeyId ?? 0,
  );
  const request = {
    signed_payment: encodeHex(PAYMENT.encode(payment)),
    key_certificate: key && encodeHex(KEY_CERTIFICATE.encode(key)),
    rejection: rejection && encodeHex(VERDICT.encode(rejection)),
    ...(formerReceipt
      ? { receipt: encodeHex(VERDICT.encode(formerReceipt)) }
      : { allowance: allowanceCertificate && encodeHex(allowanceCertificate.encoded) }),
  };
  try {
    const claim = /** @type {{ standing?: string }} */ (
      await callJson("/v1/claims", JSON.stringify(request))
    );
    return claim.standing === "rejected" ? "refused" : "filed";
  } catch (error) {
    const code = error instanceof GatewayError ? error.problem.code : undefined;
    if (code === "payment_not_eligible") return "refused";
    throw error;
  }
}

/**
 * @param {Store} store
 * @param {PaymentRecord} record
 */
function putPayment(store, record) {
  return store.commitChanges({}, (transaction) => [
    transaction.objectStore("payments").put(record),
  ]);
}
