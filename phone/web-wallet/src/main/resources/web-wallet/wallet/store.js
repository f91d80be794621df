/** The wallet's IndexedDB database, which all tabs share. */

import { estimateBankTime } from "./clock.js";
import { Connection } from "./connection.js";
import { WalletError } from "./wallet-error.js";

/** @import { IDBPTransaction, StoreNames } from "idb" */
/** @import { Schema, Settings } from "../../../types/schema.js" */
/** @import { Database } from "./connection.js" */

/** @typedef {IDBPTransaction<Schema, StoreNames<Schema>[], "readwrite">} Transaction */
/** @typedef {Awaited<ReturnType<Store["readContext"]>>} Context */

const QUERY_NAMES = /** @type {const} */ ([
  "count",
  "countFromIndex",
  "get",
  "getAll",
  "getAllFromIndex",
  "getAllKeys",
  "getAllKeysFromIndex",
  "getFromIndex",
]);

/**
 * An IndexedDB transaction ends as soon as it awaits WebCrypto, so it cannot cover "read the serial,
 * sign, write". `runExclusive` isolates such a sequence with a Web Lock, and its one `commitChanges`
 * makes it atomic and durable.
 */
export class Store {
  #connection;
  #onChange;

  /**
   * @param {string} name
   * @param {() => void} onChange
   */
  constructor(name, onChange) {
    this.name = name;
    this.#connection = new Connection(name);
    this.#onChange = onChange;
    const queries = QUERY_NAMES.map((query) => [
      query,
      (/** @type {unknown[]} */ ...parameters) =>
        this.readDatabase((database) => Reflect.apply(database[query], database, parameters)),
    ]);
    /** @type {Pick<Database, (typeof QUERY_NAMES)[number]>} */
    this.database = Object.fromEntries(queries);
  }

  /**
   * @param {string} name
   * @param {() => void} onChange called after each commit
   */
  static async open(name, onChange) {
    const store = new Store(name, onChange);
    await store.readDatabase(() => {});
    return store;
  }

  /**
   * @template T
   * @param {(database: Database) => T | Promise<T>} query
   */
  readDatabase(query) {
    return this.#connection.runWithRetry(query);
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
    return navigator.locks.request(this.name, action);
  }

  /**
   * Writes everything or nothing, and resolves once it is on disk.
   * @param {Partial<Settings>} settings
   * @param {(transaction: Transaction) => Promise<unknown>[]} requestWrites
   */
  async commitChanges(settings, requestWrites = () => []) {
    // Only the start is repeated: a commit that fails later may have been applied.
    const transaction = await this.#connection.runWithRetry((database) =>
      database.transaction([...database.objectStoreNames], "readwrite", { durability: "strict" }),
    );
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
