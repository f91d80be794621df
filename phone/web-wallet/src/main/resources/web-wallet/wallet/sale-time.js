import { CLOCK_TOLERANCE_MILLIS } from "./clock.js";

/**
 * Returns the time by which a new payment or request is sorted: `nowMillis`, or just after the latest
 * stored one, because each synchronization may set the clock back. It ignores stored times beyond
 * the clock tolerance, which a wrong clock has produced. The caller holds the store's lock.
 * @param {import("./store.js").Store} store
 * @param {number} nowMillis
 */
export function computeSaleTime(store, nowMillis) {
  const range = IDBKeyRange.bound(nowMillis, nowMillis + CLOCK_TOLERANCE_MILLIS);
  return store.readDatabase(async (database) => {
    const transaction = database.transaction(["payments", "requests"]);
    const cursors = await Promise.all([
      transaction.objectStore("payments").index("soldAt").openKeyCursor(range, "prev"),
      transaction.objectStore("requests").index("storedAt").openKeyCursor(range, "prev"),
    ]);
    return Math.max(...cursors.map((cursor) => (cursor ? Number(cursor.key) + 1 : nowMillis)));
  });
}
