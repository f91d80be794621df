/** The steps from an empty database to the current schema. */

import { deriveRecord } from "./payment-record.js";

/** @import { IDBPDatabase, IDBPTransaction, StoreNames } from "idb" */
/** @import { PaymentRecord, Schema, Settings } from "../../../types/schema.js" */
/** @import { Database } from "./connection.js" */

/** @typedef {IDBPTransaction<Schema, StoreNames<Schema>[], "versionchange">} Upgrade */

export const SCHEMA_VERSION = 2;

/**
 * @param {Database} database
 * @param {number} oldVersion
 * @param {number | null} _newVersion
 * @param {Upgrade} transaction
 */
export function upgradeSchema(database, oldVersion, _newVersion, transaction) {
  if (oldVersion < 1)
    createVersion1(/** @type {IDBPDatabase} */ (/** @type {unknown} */ (database)));
  if (oldVersion < 2) {
    migrateToVersion2(transaction).catch((error) => {
      // Otherwise the new version would be committed over old records.
      transaction.abort();
      throw error;
    });
  }
}

/** @param {IDBPDatabase} database */
function createVersion1(database) {
  database.createObjectStore("settings");
  database.createObjectStore("allowances", { keyPath: "allowance.allowanceId" });
  database.createObjectStore("packets", { keyPath: "packetDigest" });
  database
    .createObjectStore("requests", { keyPath: "request.requestId" })
    .createIndex("storedAt", "storedAtMillis");
  database
    .createObjectStore("verdicts", { keyPath: ["verdict.subjectType", "verdict.subject"] })
    .createIndex("storedAt", "storedAtMillis");

  const payments = database.createObjectStore("payments", { keyPath: "paymentId" });
  payments.createIndex("serial", ["payment.allowanceId", "payment.serial"], { unique: true });
  payments.createIndex("request", ["direction", "payment.requestId"], { unique: true });
  payments.createIndex("packetDigest", "packetDigest");
  payments.createIndex("state", "state");
  payments.createIndex("storedAt", "storedAtMillis");
  payments.createIndex("decidedAt", "verdict.decidedAtMillis");
}

/** @param {Upgrade} transaction */
async function migrateToVersion2(transaction) {
  // Each payee chooses its refund ids, so only the pair is unique.
  const refunds = transaction.db.createObjectStore("refunds", {
    keyPath: ["paymentId", "refundId"],
  });
  refunds.createIndex("payment", "paymentId");
  refunds.createIndex("state", "state");
  transaction.objectStore("verdicts").createIndex("signingKey", "verdict.signingKeyId");

  const payments = transaction.objectStore("payments");
  for (const name of ["serial", "request", "storedAt", "decidedAt"]) payments.deleteIndex(name);
  payments.createIndex("serial", ["payment.allowanceId", "payment.serial"]);
  payments.createIndex("request", ["direction", "payment.requestId"]);
  payments.createIndex("soldAt", "soldAtMillis");
  payments.createIndex("signingKey", "verdict.signingKeyId");
  payments.createIndex("upload", "indexKeys.upload");
  payments.createIndex("refundDue", "indexKeys.refundDue");
  // The database itself refuses a second use of a serial.
  payments.createIndex("ownSerial", "indexKeys.ownSerial", { unique: true });

  const records = /** @type {(PaymentRecord & { storedAtMillis: number })[]} */ (
    await payments.getAll()
  );
  await Promise.all(
    records.map(({ storedAtMillis, ...facts }) => {
      // Version 1 stored a received payment only if it was accepted.
      if (facts.direction === "received") facts.acknowledgedStatus = "accepted";
      return payments.put(
        deriveRecord({ ...facts, soldAtMillis: storedAtMillis, refundedAmount: 0 }),
      );
    }),
  );
  await migrateSettings(transaction);
}

/** @param {Upgrade} transaction */
async function migrateSettings(transaction) {
  const settings = transaction.objectStore("settings");
  const bank = /** @type {Settings["bank"] | undefined} */ (await settings.get("bank"));
  const stored = /** @type {(Settings["account"] & { pendingLoad?: string }) | undefined} */ (
    await settings.get("account")
  );
  if (!bank) return;
  if (stored?.balance) stored.balance.readAtMillis += bank.clockOffsetMillis;
  const latestBankTimeMillis = stored?.balance?.readAtMillis ?? 0;
  await settings.put({ ...bank, latestBankTimeMillis, maxPaymentAmount: bank.maxCeiling }, "bank");
  if (!stored) {
    const walletKey = await settings.get("walletKey");
    if (walletKey) await settings.put(walletKey, "enrolmentKey");
    return;
  }
  const { pendingLoad, ...account } = stored;
  if (pendingLoad) {
    const { requestSequence } = account;
    const { ceiling } = JSON.parse(pendingLoad);
    account.load = { state: "sent", amount: ceiling, ceiling, requestSequence, mergedIds: [] };
  }
  const latest = await transaction
    .objectStore("requests")
    .index("storedAt")
    .openKeyCursor(null, "prev");
  if (latest) account.currentRequestId = latest.primaryKey;
  await settings.put(account, "account");
}
