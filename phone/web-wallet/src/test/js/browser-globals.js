/** The browser interfaces that the wallet uses and Node 20 lacks. */

import "fake-indexeddb/auto";

/** @type {Map<string, Promise<unknown>>} */
const lockQueues = new Map();
const locks = {
  /** @type {(name: string, action: () => Promise<unknown>) => Promise<unknown>} */
  request(name, action) {
    const result = (lockQueues.get(name) ?? Promise.resolve()).then(action, action);
    lockQueues.set(name, result);
    return result;
  },
};

/** @type {Map<string, string>} */
const items = new Map();
/** @type {Pick<Storage, "getItem" | "setItem" | "removeItem">} */
const storage = {
  getItem: (key) => items.get(key) ?? null,
  setItem: (key, value) => items.set(key, value),
  removeItem: (key) => items.delete(key),
};

Object.defineProperties(globalThis, {
  navigator: { value: { locks, onLine: true } },
  localStorage: { value: storage },
});
