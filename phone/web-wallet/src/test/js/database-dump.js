/** Converts an IndexedDB database, with its key paths and indexes, to JSON and back. */

import { randomUUID } from "node:crypto";
import { openDB } from "idb";
import { decodeHex, encodeHex } from "#web-wallet/protocol/bytes.js";

/**
 * @typedef {{ name: string, keyPath: string | string[], unique: boolean }} IndexDump
 * @typedef {{ key: IDBValidKey, value: unknown }} RowDump
 * @typedef {{ name: string, keyPath: string | string[] | null, indexes: IndexDump[], rows: RowDump[] }} StoreDump
 * @typedef {{ version: number, stores: StoreDump[] }} DatabaseDump
 */

/**
 * @param {string} databaseName
 * @returns {Promise<DatabaseDump>}
 */
export async function dumpDatabase(databaseName) {
  const database = await openDB(databaseName);
  const stores = [];
  for (const name of database.objectStoreNames) {
    const { store } = database.transaction(name);
    const indexes = [...store.indexNames]
      .map((indexName) => store.index(indexName))
      .map((index) => ({ name: index.name, keyPath: index.keyPath, unique: index.unique }));
    const rows = [];
    for (let cursor = await store.openCursor(); cursor; cursor = await cursor.continue()) {
      rows.push({ key: cursor.key, value: cursor.value });
    }
    stores.push({ name, keyPath: store.keyPath, indexes, rows });
  }
  database.close();
  return { version: database.version, stores };
}

/**
 * Creates a database without the wallet's code, and returns its name.
 * @param {DatabaseDump} dump
 */
export async function restoreDatabase({ version, stores }) {
  const database = await openDB(randomUUID(), version, {
    upgrade(created) {
      for (const { name, keyPath, indexes, rows } of stores) {
        const store = created.createObjectStore(name, { keyPath });
        for (const index of indexes) store.createIndex(index.name, index.keyPath, index);
        for (const { key, value } of rows) store.add(value, keyPath ? undefined : key);
      }
    },
  });
  database.close();
  return database.name;
}

/**
 * A private key is not extractable, so it becomes a placeholder.
 * @param {DatabaseDump} dump
 */
export function formatDump(dump) {
  return JSON.stringify(
    dump,
    (_, value) => {
      if (value instanceof Uint8Array) return { $bytes: encodeHex(new Uint8Array(value)) };
      return value instanceof CryptoKey ? { $privateKey: value.algorithm.name } : value;
    },
    2,
  );
}

/**
 * @param {string} text
 * @param {CryptoKey} privateKey replaces the placeholder
 * @returns {DatabaseDump}
 */
export function parseDump(text, privateKey) {
  return JSON.parse(text, (_, value) => {
    if (value?.$bytes !== undefined) return decodeHex(value.$bytes);
    return value?.$privateKey ? privateKey : value;
  });
}
