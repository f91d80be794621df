/**
 * Runs web wallets against the gateway in the first argument, for RandomPhonesTest. Each line of
 * standard input is a JSON array of a phone's name, an action and its arguments.
 */

import "./browser-globals.js";
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import * as messages from "#web-wallet/protocol/messages.js";
import { formatMessage, parseMessage } from "#web-wallet/protocol/peer-text.js";
import { getUnspentAmount } from "#web-wallet/wallet/allowances.js";
import { enrolWallet } from "#web-wallet/wallet/enrolment.js";
import { GatewayError } from "#web-wallet/wallet/gateway.js";
import { discardLoad, isLoadUnfinished, queueLoad } from "#web-wallet/wallet/loads.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { isDeclined } from "#web-wallet/wallet/payment-record.js";
import { getRefundableAmount, listRefunds, queueRefund } from "#web-wallet/wallet/refunds.js";
import { cancelRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { Store } from "#web-wallet/wallet/store.js";
import { WalletError } from "#web-wallet/wallet/wallet-error.js";
import { dumpDatabase, restoreDatabase } from "./database-dump.js";
import { requireValue } from "./fixtures.js";

/** @typedef {{ store: Store, databaseName: string, backup?: import("./database-dump.js").DatabaseDump }} Phone */
/** @typedef {string | { status: string, text: string } | void} Result */

const fetchUrl = globalThis.fetch;
globalThis.fetch = (target, options) => fetchUrl(new URL(`${target}`, process.argv[2]), options);

/** @param {string} databaseName */
const openStore = async (databaseName = randomUUID()) => ({
  store: await Store.open(databaseName, () => {}),
  databaseName,
});

/** @type {Record<string, (phone: Phone, ...parameters: never[]) => Promise<Result>>} */
const ACTIONS = {
  async enrolKey(phone, code, replacesStore) {
    if (replacesStore) Object.assign(phone, await openStore());
    await enrolWallet(phone.store, code);
  },
  async loadAmount({ store }, amount, isRetry) {
    const readLoad = async () => (await store.requireSetting("account")).load;
    if ((await readLoad())?.amount !== amount || !isRetry) {
      // A restored database may hold an earlier load.
      if (isLoadUnfinished(await readLoad())) await synchronizeWallet(store);
      await queueLoad(store, amount);
    }
    await synchronizeWallet(store);
    const load = requireValue(await readLoad());
    if (load.state === "queued" || load.state === "sent") return { status: "FAILED", text: "" };
    await discardLoad(store, load.state);
    if (load.state === "refused") throw new WalletError(load.reason);
    return load.state === "loaded" ? "" : { status: "OUTCOME_UNKNOWN", text: "" };
  },
  unloadAllowances: ({ store }) => unloadAllowances(store),
  requestPayment: async ({ store }, amount) =>
    formatMessage(messages.PAYMENT_REQUEST, await requestPayment(store, amount)),
  cancelRequest: ({ store }, text) =>
    cancelRequest(store, requireValue(parseMessage(text).request).requestId),
  async payRequest({ store }, text) {
    const { reply } = await payRequest(store, requireValue(parseMessage(text).request));
    return formatMessage(messages.PAYMENT_REPLY, requireValue(reply));
  },
  async acceptPayment({ store }, text) {
    const { acknowledgement } = await acceptPayment(store, requireValue(parseMessage(text).reply));
    return formatMessage(messages.ACKNOWLEDGEMENT, acknowledgement);
  },
  async confirmPayment({ store }, text) {
    await confirmPayment(store, requireValue(parseMessage(text).acknowledgement));
  },
  async refundPayment({ store }, paymentId, amount, isRetry) {
    if (!isRetry) await queueRefund(store, paymentId, amount);
    await synchronizeWallet(store);
    const refund = (await listRefunds(store, paymentId)).find((found) => found.amount === amount);
    if (!refund || refund.state === "refused") throw new WalletError(refund?.reason);
    return refund.state === "paid" ? "" : { status: "FAILED", text: "queued" };
  },
  synchronizeWallet: ({ store }) => synchronizeWallet(store),
  async refundDeviceDeclines({ store }) {
    await synchronizeWallet(store);
    for (const record of await store.database.getAllFromIndex("payments", "refundDue")) {
      const amount = await getRefundableAmount(store, record);
      if (record.deviceName && amount > 0) await queueRefund(store, record.paymentId, amount);
    }
    await synchronizeWallet(store);
  },
  async saveBackup(phone) {
    phone.backup = await dumpDatabase(phone.databaseName);
  },
  async restoreBackup(phone) {
    Object.assign(phone, await openStore(await restoreDatabase(requireValue(phone.backup))));
  },
  async readHoldings({ store: { database } }) {
    const entries = (await database.getAll("payments"))
      .filter(({ direction }) => direction !== "unloaded")
      .map((record) => ({
        paymentId: record.paymentId,
        allowanceId: record.payment.allowanceId,
        isReceived: record.direction === "received",
        amount: record.payment.amount,
        state: record.state,
        refundedAmount: record.refundedAmount,
        isDeclined: isDeclined(record),
      }));
    const unspent = (await database.getAll("allowances")).map((record) => [
      record.allowance.allowanceId,
      getUnspentAmount(record),
    ]);
    return JSON.stringify({ entries, unspentByAllowance: Object.fromEntries(unspent) });
  },
};

/**
 * @param {Phone} phone
 * @param {string} action
 * @param {never[]} parameters
 */
async function runAction(phone, action, parameters) {
  try {
    const result = await requireValue(ACTIONS[action])(phone, ...parameters);
    return typeof result === "object" ? result : { status: "DONE", text: result ?? "" };
  } catch (error) {
    if (!(error instanceof WalletError)) throw error;
    const isFailure = error instanceof GatewayError && !error.isDefinite;
    return { status: isFailure ? "FAILED" : "REFUSED", text: error.message };
  }
}

/** @type {Record<string, Phone>} */
const phones = {};
for await (const line of createInterface(process.stdin)) {
  const [name, action, parameters] = JSON.parse(line);
  phones[name] ??= await openStore();
  process.stdout.write(`${JSON.stringify(await runAction(phones[name], action, parameters))}\n`);
}
