/** Phones and a fake gateway, with a simulated clock and network. One phone acts at a time. */

import { encodeUtf8, generateBytes } from "#web-wallet/protocol/bytes.js";
import { decodeValue } from "#web-wallet/protocol/codec.js";
import { openReply, sealReply } from "#web-wallet/protocol/sealing.js";
import { SYNC_RESPONSE } from "#web-wallet/protocol/sync.js";
import { isUsable, sumUnspentAmounts } from "#web-wallet/wallet/allowances.js";
import { enrolWallet } from "#web-wallet/wallet/enrolment.js";
import { discardLoad, queueLoad } from "#web-wallet/wallet/loads.js";
import { sumAmounts, sumPayments } from "#web-wallet/wallet/money.js";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import { getRefundDue, isPending } from "#web-wallet/wallet/payment-record.js";
import { requestPayment } from "#web-wallet/wallet/requests.js";
import { Store } from "#web-wallet/wallet/store.js";
import { deleteCounter } from "#web-wallet/wallet/serial-counter.js";
import { FakeGateway } from "./fake-gateway.js";
import { KEYS, requireValue } from "./fixtures.js";

/** @import { SyncUpdates } from "../../main/types/api.js" */
/** @import { SyncResponse } from "#web-wallet/protocol/sync.js" */
/** @import { PaymentReply, PaymentRequest } from "#web-wallet/protocol/messages.js" */

/** @typedef {(target: string, options: RequestInit, forward: () => Promise<Response>) => Promise<Response>} Network */

/** @type {Network} */
export const RELIABLE_NETWORK = (_target, _options, forward) => forward();

/**
 * The bank applies each load and refund, and its answer is lost.
 * @type {Network}
 */
export const LOST_WRITE_ANSWERS = async (target, { method }, forward) => {
  const response = await forward();
  if (method === "POST" && target.includes("/wallets/")) throw new TypeError("connection reset");
  return response;
};

/**
 * Returns a network that replaces fields of each sync response, and of its updates.
 * @param {(response: SyncResponse, updates: SyncUpdates) => void} modifyResponse
 * @returns {Network}
 */
export function createModifyingNetwork(modifyResponse) {
  return async (target, _options, forward) => {
    if (target !== "/v1/sync") return forward();
    const body = new Uint8Array(await (await forward()).arrayBuffer());
    const response = decodeValue(SYNC_RESPONSE, body);
    const updates = JSON.parse(new TextDecoder().decode(response.updates) || "{}");
    modifyResponse(response, updates);
    return new Response(
      SYNC_RESPONSE.encode({ ...response, updates: encodeUtf8(JSON.stringify(updates)) }),
    );
  };
}

export class Simulation {
  network = RELIABLE_NETWORK;
  /** Of the phone that is acting. */
  clockErrorMillis = 0;

  /** @param {FakeGateway} gateway */
  constructor(gateway) {
    this.gateway = gateway;
    this.ledger = gateway.ledger;
  }

  /** Replaces `fetch` and `Date.now` for the rest of the process, or until the next call. */
  static async start() {
    const simulation = new Simulation(await FakeGateway.create());
    Date.now = () => simulation.ledger.nowMillis + simulation.clockErrorMillis;
    globalThis.fetch = (target, options = {}) =>
      simulation.network(`${target}`, options, () =>
        simulation.gateway.answerRequest(`${target}`, options),
      );
    return simulation;
  }

  /** @param {Partial<import("./fake-gateway.js").Grant>} grant for a new wallet by default */
  async enrolPhone({ walletId = this.ledger.openAccount(), displayName = "Shop", device } = {}) {
    const store = await Store.open(crypto.randomUUID(), () => {});
    await enrolWallet(store, this.gateway.createCode({ walletId, displayName, device }));
    return store;
  }

  /** @param {Store} store */
  async replaceKey(store) {
    const { walletId, certificate } = await store.requireSetting("account");
    await enrolWallet(
      store,
      this.gateway.createCode({ walletId, displayName: certificate.displayName }),
    );
  }

  /** @param {Store} store */
  async getBankAccount(store) {
    return this.ledger.getAccount((await store.requireSetting("account")).walletId);
  }
}

/** Returns a seller, and a payer who has loaded 1000. */
export async function startMarket() {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await loadMoney(payer, 1000);
  return { simulation, payer, payee };
}

/**
 * Loads as the screen does: it waits for the outcome, and the user dismisses that.
 * @param {Store} store
 * @param {number} amount
 */
export async function loadMoney(store, amount) {
  await queueLoad(store, amount);
  await synchronizeWallet(store);
  await discardLoad(store, "loaded");
}

/**
 * @param {Store} payer
 * @param {Store} payee
 * @param {number} amount
 */
export async function runSale(payer, payee, amount) {
  const { reply } = await payRequest(payer, await requestPayment(payee, amount));
  return acceptPayment(payee, requireValue(reply));
}

/**
 * Returns the proof in `reply`, encrypted to another request, as its payer could.
 * @param {Store} payee
 * @param {PaymentReply} reply
 * @param {PaymentRequest} request
 */
export async function redirectReply(payee, reply, request) {
  const { privateReplyKey } = requireValue(await payee.database.get("requests", reply.requestId));
  return sealReply(
    request,
    await openReply(KEYS.bankId, privateReplyKey, reply),
    generateBytes(32),
  );
}

/**
 * Makes the database forget its sent payments, as a restored copy does.
 * @param {Store} store
 */
export async function forgetSpending(store) {
  const allowances = await store.database.getAll("allowances");
  const paymentIds = await store.database.getAllKeysFromIndex("payments", "ownSerial");
  await store.commitChanges({}, (transaction) => [
    ...paymentIds.map((paymentId) => transaction.objectStore("payments").delete(paymentId)),
    ...allowances.map((record) =>
      transaction.objectStore("allowances").put({ ...record, usedSerialCount: 0, spentAmount: 0 }),
    ),
  ]);
}

/**
 * Also deletes the serial counters, as a modified wallet can.
 * @param {Store} store
 */
export async function cloneWallet(store) {
  await forgetSpending(store);
  (await store.database.getAll("allowances")).forEach(deleteCounter);
}

/** @param {Store} store */
export async function getSpendableAmount(store) {
  const { bank, nowMillis } = await store.readContext();
  const records = await store.database.getAll("allowances");
  return sumUnspentAmounts(records.filter((record) => isUsable(record, bank, nowMillis)));
}

/**
 * @param {Store} store
 * @param {string} direction
 */
export async function computeTotals({ database }, direction) {
  const records = (await database.getAll("payments")).filter(
    (record) => record.direction === direction,
  );
  const sumState = (/** @type {string} */ state) =>
    sumPayments(records.filter((record) => record.state === state));
  return {
    pending: sumPayments(records.filter(isPending)),
    settled: sumState("settled"),
    rejected: sumState("rejected"),
    declined: sumState("declined"),
    refunded: sumAmounts(records, (record) => record.refundedAmount),
    refund_due: sumAmounts(records, getRefundDue),
  };
}
