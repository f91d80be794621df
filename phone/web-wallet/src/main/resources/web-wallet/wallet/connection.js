import { openDB } from "idb";
import { SCHEMA_VERSION, upgradeSchema } from "./migrations.js";
import { WalletError } from "./wallet-error.js";

/** @typedef {import("idb").IDBPDatabase<import("../../../types/schema.js").Schema>} Database */

/** What a closed connection throws, and what Safari throws after its storage process has ended. */
const CONNECTION_ERROR_NAMES = ["InvalidStateError", "UnknownError"];

/** A connection to IndexedDB that reopens itself: phones close those of background apps. */
export class Connection {
  #name;
  /** @type {Promise<Database> | undefined} */
  #opened;

  /** @param {string} name */
  constructor(name) {
    this.#name = name;
  }

  /**
   * Runs `action`, and once more on a new connection if the current one is lost.
   * @template T
   * @param {(database: Database) => T | Promise<T>} action must not write
   */
  async runWithRetry(action) {
    try {
      return await this.#runOnce(action);
    } catch (error) {
      if (!isConnectionError(error)) throw error;
      return this.#runOnce(action);
    }
  }

  /**
   * @template T
   * @param {(database: Database) => T | Promise<T>} action
   */
  async #runOnce(action) {
    const opened = (this.#opened ??= this.#openDatabase());
    const database = await opened;
    try {
      return await action(database);
    } catch (error) {
      if (isConnectionError(error) && this.#opened === opened) {
        this.#opened = undefined;
        database.close();
      }
      throw error;
    }
  }

  async #openDatabase() {
    try {
      /** @type {Database} */
      const database = await openDB(this.#name, SCHEMA_VERSION, {
        upgrade: upgradeSchema,
        blocking: () => database.close(),
      });
      return database;
    } catch (cause) {
      this.#opened = undefined;
      if (!(cause instanceof Error && cause.name === "VersionError")) throw cause;
      throw new WalletError(
        "A later version of this app saved the wallet. Connect, close every tab of it, and open it again.",
        { cause },
      );
    }
  }
}

/** @param {unknown} error */
function isConnectionError(error) {
  return error instanceof Error && CONNECTION_ERROR_NAMES.includes(error.name);
}
