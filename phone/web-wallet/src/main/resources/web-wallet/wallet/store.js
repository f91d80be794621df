/** The wallet's IndexedDB database, which all tabs share. */

import { openDB } from "idb";
import { WalletError } from "./wallet-error.js";

/** @import { IDBPDatabase, IDBPTransaction, StoreNames } from "idb" */
/** @import { Schema, Settings } from "../../../types/schema.js" */

/** @typedef {IDBPTransaction<Schema, StoreNames<Schema>[], "readwrite">} Transaction */
/** @typedef {Awaited<ReturnType<Store["readContext"]>>} Context */

const SCHEMA_VERSION = 1;

/**
 * An IndexedDB transaction ends as soon as it awaits WebCrypto, so it cannot cover "read the serial,
 * sign, write". `runExclusive` isolates such a sequence with a Web Lock, and its one `commitChanges`
 * makes it atomic and durable.
 */
export class Store {
  #onChange;

  /**
   * @param {IDBPDatabase<Schema>} database
   * @param {() => void} onChange
   */
  constructor(database, onChange) {
    /** For reads only. */
    this.database = database;
    this.#onChange = onChange;
  }

  /**
   * @param {string} name
   * @param {() => void} onChange called after each commit
   */
  static async open(name, onChange) {
    try {
      return new Store(await openDB(name, SCHEMA_VERSION, { upgrade: createSchema }), onChange);
    } catch (cause) {
      if (!(cause instanceof Error && cause.name === "VersionError")) throw cause;
      throw new WalletError(
        "A later version of this app saved the wallet. Connect, close every tab of it, and open it again.",
        { cause },
      );
    }
  }

  /**
   * @template {keyof Settings} K
   * @param {K} name
   */
  getSetting(name) {
    return /** @type {Promise<Settings[K] | undefined>} */ (this.database.get("settings", name));
  }

  /**
   * @template {keyof Settings} K
   * @param {K} name
   */
  async requireSetting(name) {
    const value = await this.getSetting(name);
    if (value) return value;
    throw new WalletError(
      name === "bank"
        ? "This phone must reach the bank once before it works offline."
        : "This phone has no wallet yet. Open the enrolment link from your bank.",
    );
  }

  /**
   * Not reentrant. `action` must not wait for the network or the user.
   * @template T
   * @param {() => Promise<T>} action
   * @returns {Promise<T>}
   */
  async runExclusive(action) {
    return navigator.locks.request(this.database.name, action);
  }

  /**
   * Writes everything or nothing, and resolves once it is on disk.
   * @param {Partial<Settings>} settings
   * @param {(transaction: Transaction) => Promise<unknown>[]} requestWrites
   */
  async commitChanges(settings, requestWrites = () => []) {
    const storeNames = [...this.database.objectStoreNames];
    const transaction = this.database.transaction(storeNames, "readwrite", {
      durability: "strict",
    });
    /** @type {Promise<unknown>[]} */
    const results = [transaction.done];
    try {
      for (const [name, value] of Object.entries(settings)) {
        results.push(transaction.objectStore("settings").put(value, name));
      }
      results.push(...requestWrites(transaction));
    } catch (error) {
      // Only an asynchronous failure aborts a transaction by itself.
      results.push(Promise.reject(error));
      transaction.abort();
    }
    await Promise.all(results);
    this.#onChange();
  }

  /**
   * @template {"bank" | "account"} K
   * @param {K} name
   * @param {Partial<Settings[K]>} fields
   * @param {(transaction: Transaction) => Promise<unknown>[]} [requestWrites]
   */
  updateSetting(name, fields, requestWrites) {
    return this.runExclusive(async () => {
      const value = { ...(await this.requireSetting(name)), ...fields };
      await this.commitChanges({ [name]: value }, requestWrites);
    });
  }

  /** Returns what an enrolled wallet needs to sign and verify. */
  async readContext() {
    const account = await this.requireSetting("account");
    const bank = await this.requireSetting("bank");
    const { privateKey, publicKey } = await this.requireSetting("walletKey");
    const signer = { bankId: bank.keys.bankId, privateKey };
    return { account, bank, publicKey, signer, nowMillis: estimateBankTime(bank) };
  }
}

/** @param {Settings["bank"]} bank */
export function estimateBankTime(bank) {
  return Date.now() + bank.clockOffsetMillis;
}

/** @param {IDBPDatabase<Schema>} database */
function createSchema(database) {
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
  // The database itself refuses a second use of a serial.
  payments.createIndex("serial", ["payment.allowanceId", "payment.serial"], { unique: true });
  payments.createIndex("request", ["direction", "payment.requestId"], { unique: true });
  payments.createIndex("packetDigest", "packetDigest");
  payments.createIndex("state", "state");
  payments.createIndex("storedAt", "storedAtMillis");
  payments.createIndex("decidedAt", "verdict.decidedAtMillis");
}
