/** Reconciles the stored payments with the bank's statement. */

import { decodeHex } from "../protocol/bytes.js";
import { decodeValue } from "../protocol/codec.js";
import { PAYMENT } from "../protocol/messages.js";
import { computeDeviceId, getDeviceId } from "../protocol/request-id.js";
import { UNKNOWN_VERSION } from "../protocol/sync.js";
import { guardSentLoad } from "./allowance-refresh.js";
import { callWallet } from "./gateway.js";
import { deriveRecord } from "./payment-record.js";
import { createPaymentFacts } from "./payments.js";
import { applyRefunds, mayRefund } from "./refunds.js";
import { deleteOldRequests } from "./requests.js";

/** @import { StatementEntry, StatementPage } from "../../../types/api.js" */
/** @import { PaymentFacts, PaymentRecord, RefundRecord } from "../../../types/schema.js" */
/** @import { Store } from "./store.js" */

/**
 * Identifies the statement that a request continues. A restore starts another.
 * @typedef {{ cursor: string, epochCount: number }} StatementPosition
 */

/** @typedef {Record<string, string | undefined>} DeviceNames by device id */

/** Of a device that the bank does not name, such as the phone that this one replaces. */
const UNNAMED_DEVICE_NAME = "Another phone";

/**
 * @param {Store} store
 * @returns {Promise<StatementPosition>}
 */
export async function getStatementPosition(store) {
  // In this order, an epoch that is applied between the two reads invalidates the position.
  const epochCount = (await store.getSetting("appliedEpochs"))?.length ?? 0;
  const { statementCursor = "", isCursorComplete } = (await store.getSetting("account")) ?? {};
  return { cursor: isCursorComplete ? statementCursor : "", epochCount };
}

/**
 * The bank's version follows only money from other wallets that has reached the home shard. A phone
 * that sells, or whose own payment may have settled unknown to it, always reads the statement.
 * @param {Store} store
 */
export async function getStatementVersion(store) {
  const { database } = store;
  const { statementVersion } = await store.requireSetting("account");
  const { cursor } = await getStatementPosition(store);
  if (!cursor || !statementVersion || (await database.count("requests")) > 0) {
    return UNKNOWN_VERSION;
  }
  return (await hasPaymentWithoutOutcome(store)) ? UNKNOWN_VERSION : statementVersion;
}

/**
 * Looks for one that the phone does not upload, and that may settle or have settled.
 * @param {Store} store
 */
export async function hasPaymentWithoutOutcome(store) {
  const { database } = store;
  if ((await store.getSetting("account"))?.releasedSerials) return true;
  const unreleasedIds = await database.getAllKeys("allowances");
  return [
    ...(await database.getAllFromIndex("payments", "state", "declined")),
    ...(await database.getAllFromIndex("payments", "state", "unresolved")),
  ].some(({ payment }) => unreleasedIds.includes(payment.allowanceId));
}

/**
 * Stores the page of a sync response, and returns whether more of the statement is left to read.
 * Storing an entry again changes nothing.
 * @param {Store} store
 * @param {StatementPage} unnamedPage
 * @param {StatementPosition} position that of the request
 * @param {string} version the bank's, which it read before the page
 */
export async function storeStatementPage(store, unnamedPage, position, version) {
  const { account, publicKey } = await store.readContext();
  const deviceNames = {
    ...account.deviceNames,
    [await computeDeviceId(publicKey)]: account.device?.name,
  };
  const page = (await hasPaymentOfUnknownDevice(store, unnamedPage, deviceNames))
    ? await fetchNamedPage(store, position.cursor, unnamedPage.entries.length)
    : unnamedPage;
  for (const { device_id, device_name } of page.entries) {
    if (device_id && device_name !== undefined) deviceNames[device_id] = device_name;
  }
  const hasMore = await store.runExclusive(async () => {
    if ((await getStatementPosition(store)).epochCount !== position.epochCount) return true;
    await applyPage(store, page, page.has_more ? undefined : version, deviceNames);
    return page.has_more;
  });
  if (!hasMore) await deleteOldRequests(store);
  return hasMore;
}

/**
 * A sync response has no names, and only its name proves that a device belongs to the wallet. A
 * purchase of another phone lacks the seller's name.
 * @param {Store} store
 * @param {StatementPage} page
 * @param {DeviceNames} deviceNames
 */
async function hasPaymentOfUnknownDevice(store, { entries }, deviceNames) {
  for (const entry of entries) {
    const found = await decodePayment(store, entry);
    if (found?.direction === "sent") {
      if ((await store.database.count("payments", entry.reference)) === 0) return true;
      continue;
    }
    const requestId = found?.payment.requestId;
    if (!requestId || getDeviceId(requestId) in deviceNames) continue;
    if ((await store.database.count("requests", requestId)) === 0) return true;
  }
  return false;
}

/**
 * @param {Store} store
 * @param {string} cursor
 * @param {number} limit
 */
async function fetchNamedPage(store, cursor, limit) {
  const query = new URLSearchParams({
    signed_payments: "true",
    limit: `${limit}`,
    ...(cursor && { cursor }),
  });
  return /** @type {StatementPage} */ (await callWallet(store, `statement?${query}`));
}

/**
 * @param {Store} store
 * @param {StatementPage} page
 * @param {string | undefined} statementVersion
 * @param {DeviceNames} deviceNames
 */
async function applyPage(
  store,
  { entries, next_cursor: statementCursor, has_more: hasMore },
  statementVersion,
  deviceNames,
) {
  const refunds = await Promise.all(
    entries.filter(({ type }) => type === "refund").map((entry) => convertRefund(store, entry)),
  );
  const stored = await store.requireSetting("account");
  const account = {
    ...stored,
    statementCursor,
    isCursorComplete: true,
    statementVersion,
    deviceNames,
  };
  /** @type {Map<string, PaymentRecord>} */
  const records = new Map();
  for (const entry of entries.filter(({ type }) =>
    ["payment", "refund", "compensation"].includes(type),
  )) {
    const facts =
      records.get(entry.reference) ??
      (await store.database.get("payments", entry.reference)) ??
      (await adoptPayment(store, entry, deviceNames));
    if (!facts) continue;
    // Only a claim is paid from the balance of the payment's own payer.
    const source = (entry.balance_change ?? 0) < 0 ? account.walletId : entry.counterparty;
    if (entry.type === "compensation" && source !== facts.payment.payer) continue;
    // Only a settled payment has refunds, and they may precede it because each shard has its order.
    const record = deriveRecord({
      ...facts,
      isOnStatement: true,
      settledAtMillis: Math.min(facts.settledAtMillis ?? Infinity, entry.time_millis),
    });
    records.set(record.paymentId, await applyRefunds(store, record, refunds));
  }
  const isCopy = await hasUnusedSerial(store, entries, stored.releasedSerials);
  const outdated = isCopy ? await store.database.getAll("allowances") : [];
  if (!hasMore) delete account.releasedSerials;
  const settings = { account: isCopy ? guardSentLoad(account) : account };
  await store.commitChanges(settings, (transaction) => [
    ...outdated.map((record) =>
      transaction.objectStore("allowances").put({ ...record, isSpendable: false }),
    ),
    ...refunds.map((refund) => transaction.objectStore("refunds").put(refund)),
    ...[...records.values()].map((record) => transaction.objectStore("payments").put(record)),
  ]);
}

/**
 * Returns whether `entries` have an unknown payment of this phone's key, with a serial that a
 * spendable allowance has not reached. The status shows only sums, in which a declined payment can
 * hide a forgotten one.
 * @param {Store} store
 * @param {StatementEntry[]} entries
 * @param {Record<string, number>} releasedSerials
 */
async function hasUnusedSerial(store, entries, releasedSerials = {}) {
  const { account, publicKey } = await store.readContext();
  const firstUnusedSerial = Math.min(
    ...Object.values(releasedSerials),
    ...(await store.database.getAll("allowances"))
      .filter(({ isSpendable }) => isSpendable)
      .map(({ allowance, usedSerialCount }) => allowance.firstSerial + usedSerialCount),
  );
  for (const { signed_payment, reference } of entries) {
    if (!signed_payment) continue;
    const { payer, payerKey, serial } = decodeValue(PAYMENT, decodeHex(signed_payment));
    if (payer !== account.walletId || payerKey !== publicKey || serial < firstUnusedSerial)
      continue;
    if ((await store.database.count("payments", reference)) === 0) return true;
  }
  return false;
}

/**
 * @param {Store} store
 * @param {StatementEntry} entry
 * @returns {Promise<RefundRecord>}
 */
async function convertRefund(store, entry) {
  const { refund_id, reference, amount, time_millis, counterparty: payer, serial } = entry;
  // Refunds without an id are sequential requests, so their times differ.
  const refundId = refund_id ?? `${time_millis}/${amount}`;
  const stored = await store.database.get("refunds", [reference, refundId]);
  // The device that made a refund may be lost or revoked by the time that it must be repeated.
  const mayRepeat =
    (entry.balance_change ?? 0) < 0 &&
    refund_id !== undefined &&
    mayRefund({ account: await store.requireSetting("account") });
  return {
    ...stored,
    ...(mayRepeat && payer && serial !== undefined && { isOwn: true, source: { payer, serial } }),
    refundId,
    paymentId: reference,
    amount,
    state: "paid",
    paidAtMillis: time_millis,
  };
}

/**
 * Returns the entry's payment, unless it is an unload.
 * @param {Store} store
 * @param {StatementEntry} entry
 * @returns {Promise<Pick<PaymentFacts, "direction" | "payment"> | undefined>}
 */
async function decodePayment(store, { type, signed_payment }) {
  if (!["payment", "compensation"].includes(type) || !signed_payment) return undefined;
  const payment = decodeValue(PAYMENT, decodeHex(signed_payment));
  const { walletId } = await store.requireSetting("account");
  if (payment.payer !== walletId) return { direction: "received", payment };
  return payment.payee.startsWith(walletId) ? undefined : { direction: "sent", payment };
}

/**
 * Returns the facts of an unknown sale or purchase of this wallet, on whichever device.
 * @param {Store} store
 * @param {StatementEntry} entry
 * @param {DeviceNames} deviceNames
 * @returns {Promise<PaymentFacts | undefined>}
 */
async function adoptPayment(store, entry, deviceNames) {
  const found = await decodePayment(store, entry);
  if (!found) return undefined;
  const { direction, payment } = found;
  const stored = await store.database.get("requests", payment.requestId);
  // The payer chooses createdAtMillis, but no sale is later than its settlement.
  const soldAtMillis = Math.min(Math.max(0, Number(payment.createdAtMillis)), entry.time_millis);
  if (!stored || direction === "sent") {
    const facts = await createPaymentFacts(direction, payment, soldAtMillis);
    return direction === "sent"
      ? { ...facts, deviceName: UNNAMED_DEVICE_NAME, payeeName: entry.counterparty_name }
      : {
          ...facts,
          deviceName: deviceNames[getDeviceId(payment.requestId)] ?? UNNAMED_DEVICE_NAME,
        };
  }
  const facts = await createPaymentFacts(
    "received",
    payment,
    Math.max(soldAtMillis, stored.storedAtMillis),
  );
  if (payment.amount !== stored.request.amount) {
    return { ...facts, acknowledgedStatus: "request_mismatch" };
  }
  return stored.isCancelled || stored.isAbandoned
    ? { ...facts, acknowledgedStatus: "request_cancelled" }
    : facts;
}
