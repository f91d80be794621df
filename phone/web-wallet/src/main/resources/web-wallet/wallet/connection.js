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
      return await requestConnection(this.#name);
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

/**
 * @param {string} name
 * @returns {Promise<Database>}
 */
function requestConnection(name) {
  return new Promise((resolve, reject) => {
    /** @type {Promise<Database>} */
    const request = openDB(name, SCHEMA_VERSION, {
      upgrade: upgradeSchema,
      blocking: () => void request.then((database) => database.close()),
      // Tabs of release 0.4.0 keep their connection open when a later release needs to migrate.
      blocked: () => reject(new WalletError("Close the other tabs of this wallet, then reload.")),
    });
    request.then(resolve, reject);
  });
}

/** @param {unknown} error */
function isConnectionError(error) {
  return error instanceof Error && CONNECTION_ERROR_NAMES.includes(error.name);
}
