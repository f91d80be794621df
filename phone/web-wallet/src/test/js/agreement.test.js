/** After any history of sales, cheating and crashes, the phones agree with the bank. */

import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { queueLoad } from "#web-wallet/wallet/loads.js";
import { sumAmounts, sumPayments } from "#web-wallet/wallet/money.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { listRefunds, queueRefund } from "#web-wallet/wallet/refunds.js";
import { EMPTY_BUNDLE, importBundle, listPackets, listVerdicts } from "#web-wallet/wallet/relay.js";
import { cancelRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { Store } from "#web-wallet/wallet/store.js";
import { WalletError } from "#web-wallet/wallet/wallet-error.js";
import { HOUR_MILLIS, OPENING_BALANCE } from "./fake-ledger.js";
import { PROPERTY_OPTIONS, requireValue } from "./fixtures.js";
import {
  computeTotals,
  cloneWallet,
  loadMoney,
  redirectReply,
  RELIABLE_NETWORK,
  Simulation,
} from "./simulation.js";

/** @import { PaymentRecord } from "../../main/types/schema.js" */
/** @import { Acknowledgement, PaymentRequest } from "#web-wallet/protocol/messages.js" */

/**
 * What the people know of a payment, independently of the phones' stores.
 * @typedef {object} Purchase
 * @property {Store} payer
 * @property {Store} seller
 * @property {PaymentRecord} record
 * @property {string[]} results what the seller saw at each scan
 * @property {number} grantedRefund the sum that the seller chose to refund
 * @property {Acknowledgement} [acknowledgement]
 */

/**
 * @typedef {object} Market
 * @property {Simulation} simulation
 * @property {Store[]} sellers
 * @property {Store[]} payers
 * @property {Store} cheater the payer whose wallet is modified
 * @property {{ seller: Store, request: PaymentRequest }[]} sales
 * @property {Purchase[]} purchases
 */

class Crash extends Error {}

/** Recent items are the ones that interact. */
const RECENT_COUNT = 4;

/** @type {<T>(items: T[], choice: number) => T} */
const selectRecent = (items, choice) =>
  requireValue(items.at(-1 - (choice % Math.min(items.length, RECENT_COUNT))));

/** @type {(market: Market, choice: number) => Store} */
const selectPhone = ({ sellers, payers }, choice) =>
  selectRecent(choice % 2 ? sellers : payers, choice >> 1);

/** @satisfies {Record<string, (market: Market, first: number, second: number) => Promise<unknown>>} */
const ACTIONS = {
  async openSale({ sellers, sales }, first, second) {
    const seller = selectRecent(sellers, first);
    sales.push({
      seller,
      request: await requestPayment(seller, selectRecent([35, 350, 350, 700], second)),
    });
  },
  async paySale({ payers, sales, purchases }, first, second) {
    const { seller, request } = selectRecent(sales, first);
    const payer = selectRecent(payers, second);
    const record = await payRequest(payer, request);
    if (purchases.some((purchase) => purchase.record.paymentId === record.paymentId)) return;
    purchases.push({ payer, seller, record, results: [], grantedRefund: 0 });
  },
  async openAndPaySale(market, first, second) {
    await ACTIONS.openSale(market, first, second);
    await ACTIONS.paySale(market, 0, first + second);
  },
  scanReply: ({ purchases }, first) => scanReply(selectRecent(purchases, first)),
  scanLatestReply: ({ purchases }) => scanReply(selectRecent(purchases, 0)),
  scanRedirectedReply({ purchases, sales }, first, second) {
    const purchase = selectRecent(purchases, first);
    return scanReply(
      purchase,
      selectRecent(
        sales.filter(({ seller }) => seller === purchase.seller),
        second,
      ).request,
    );
  },
  async scanAcknowledgement({ purchases }, first) {
    const { payer, acknowledgement } = selectRecent(purchases, first);
    if (acknowledgement) await confirmPayment(payer, acknowledgement);
  },
  cancelSale({ sales }, first) {
    const { seller, request } = selectRecent(sales, first);
    return cancelRequest(seller, request.requestId);
  },
  async grantRefund({ purchases }, first, second) {
    const purchase = selectRecent(purchases, first);
    const { seller, record } = purchase;
    const amount = selectRecent([10, record.payment.amount], second);
    const countRefunds = async () =>
      (await listRefunds(seller, record.paymentId)).filter(({ state }) => state !== "refused")
        .length;
    const earlierCount = await countRefunds();
    await queueRefund(seller, record.paymentId, amount).finally(async () => {
      if ((await countRefunds()) > earlierCount) purchase.grantedRefund += amount;
    });
  },
  setLimit: ({ sellers }, first, second) =>
    selectRecent(sellers, first).updateSetting("account", {
      payerLimit: selectRecent([100, 1000, 9000], second),
    }),
  synchronizeSeller: ({ sellers }, first) => synchronizeWallet(selectRecent(sellers, first)),
  synchronizePayer: ({ payers }, first) => synchronizeWallet(selectRecent(payers, first)),
  deliverPacket: ({ simulation, purchases }, first) =>
    simulation.gateway.decidePacket(requireValue(selectRecent(purchases, first).record.packet)),
  async handOver(market, first, second) {
    const sender = selectPhone(market, first);
    const items = { packets: await listPackets(sender), verdicts: await listVerdicts(sender) };
    await importBundle(selectPhone(market, second), { ...EMPTY_BUNDLE, ...items });
  },
  queueLoad: ({ payers }, first, second) => queueLoad(selectRecent(payers, first), 500 + second),
  unloadMoney: ({ payers }, first) => unloadAllowances(selectRecent(payers, first)),
  forgetSpending: ({ cheater }) => cloneWallet(cheater),
  replaceKey: ({ simulation, sellers }, first) =>
    simulation.replaceKey(selectRecent(sellers, first)),
  advanceTime: async ({ simulation }, first) =>
    simulation.ledger.advanceTime((first % 12) * HOUR_MILLIS),
};

const STEPS = fc.record({
  action: fc.constantFrom(.../** @type {(keyof typeof ACTIONS)[]} */ (Object.keys(ACTIONS))),
  first: fc.nat(239),
  second: fc.nat(239),
  /** The number of commit and network events after which the phone crashes. */
  crashIndex: fc.oneof({ arbitrary: fc.constant(Infinity), weight: 4 }, fc.nat(2), fc.nat(40)),
});

/**
 * @param {Purchase} purchase
 * @param {PaymentRequest} [otherRequest]
 */
async function scanReply(purchase, otherRequest) {
  const reply = requireValue(purchase.record.reply);
  const { acknowledgement, result } = await acceptPayment(
    purchase.seller,
    otherRequest ? await redirectReply(purchase.seller, reply, otherRequest) : reply,
  );
  assert.ok(result !== "paid" || purchase.grantedRefund === 0, "a refunded payment paid a sale");
  purchase.acknowledgement = acknowledgement;
  purchase.results.push(result);
}

/** @returns {Promise<Market>} */
async function createMarket() {
  const simulation = await Simulation.start();
  const sellers = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  const cheater = await simulation.enrolPhone();
  const payers = [await simulation.enrolPhone(), await simulation.enrolPhone(), cheater];
  for (const payer of payers) await loadMoney(payer, 2000);
  const market = { simulation, sellers, payers, cheater, sales: [], purchases: [] };
  await ACTIONS.openAndPaySale(market, 0, 1);
  return market;
}

/**
 * From the crash on, the phone neither commits nor sends nor receives anything.
 * @param {Simulation} simulation
 * @param {number} crashIndex
 * @param {() => Promise<unknown>} action
 */
async function runUntilCrash(simulation, crashIndex, action) {
  let eventCount = 0;
  /** @type {<T>(effect: () => Promise<T>) => Promise<T>} */
  const runEffect = async (effect) => {
    if (eventCount++ >= crashIndex) throw new Crash();
    const result = await effect();
    if (eventCount++ >= crashIndex) throw new Crash();
    return result;
  };
  const { commitChanges } = Store.prototype;
  Store.prototype.commitChanges = function (...parameters) {
    return runEffect(() => commitChanges.apply(this, parameters));
  };
  simulation.network = (_target, _options, forward) => runEffect(forward);
  try {
    await action();
  } catch (error) {
    if (!(error instanceof Crash || error instanceof WalletError)) throw error;
  } finally {
    Store.prototype.commitChanges = commitChanges;
    simulation.network = RELIABLE_NETWORK;
  }
}

/** @param {Market} market */
async function synchronizeAll({ simulation, sellers, payers }) {
  for (const store of [...payers, ...sellers, ...sellers, ...payers]) {
    await synchronizeWallet(store).catch(async (error) => {
      // A crash has interrupted a key replacement, which the user then repeats.
      if (!(await store.requireSetting("account")).isLockedOut) throw error;
      await simulation.replaceKey(store);
      await synchronizeWallet(store);
    });
  }
}

/** @param {Market} market */
async function assertTotalsEqualBank({ simulation, sellers, payers, cheater }) {
  const settled = [...simulation.ledger.decisions.values()].filter(
    ({ outcome, payment }) => outcome === "settled" && !payment.payee.startsWith(payment.payer),
  );
  for (const store of [...sellers, ...payers].filter((phone) => phone !== cheater)) {
    const { walletId, balance } = await store.requireSetting("account");
    const own = settled.filter(
      ({ payment }) => payment.payer === walletId || payment.payee.startsWith(walletId),
    );
    const totals = await computeTotals(store, sellers.includes(store) ? "received" : "sent");
    const refunded = sumAmounts(own, (decision) => decision.refundedAmount);
    assert.deepEqual(totals, {
      ...totals,
      pending: 0,
      refund_due: 0,
      settled: sumPayments(own),
      refunded,
    });
    const change = (sellers.includes(store) ? 1 : -1) * (totals.settled - totals.refunded);
    assert.equal(balance?.amount, OPENING_BALANCE + change - simulation.ledger.getEscrow(walletId));
  }
}

/**
 * Returns a description of the purchase's history.
 * @param {Market} market
 * @param {Purchase} purchase
 */
function assertFairOutcome({ simulation, cheater }, { payer, record, results, grantedRefund }) {
  const { outcome, refundedAmount = 0 } = simulation.ledger.decisions.get(record.paymentId) ?? {};
  if (payer !== cheater) assert.equal(outcome ?? "settled", "settled", "an honest payment failed");
  if (results.includes("declined")) {
    assert.deepEqual(new Set(results), new Set(["declined"]), "a decision has changed");
    assert.equal(
      refundedAmount,
      outcome === "settled" ? record.payment.amount : 0,
      "a declined customer has lost money",
    );
  } else if (results.length > 0) {
    assert.ok(results.filter((result) => result === "paid").length <= 1, "goods were given twice");
    assert.equal(
      refundedAmount,
      outcome === "settled" ? grantedRefund : 0,
      "an accepted payment has other refunds than were granted",
    );
  }
  return `${results[0] ?? "unscanned"}, ${outcome}`;
}

test("synchronizeWallet_afterAnyHistory_agreesWithTheBank", async (context) => {
  /** @type {Record<string, number>} */
  const countsByHistory = {};
  const property = fc.asyncProperty(
    fc.noBias(fc.array(STEPS, { maxLength: 120, size: "max" })),
    async (steps) => {
      const market = await createMarket();
      for (const { action, first, second, crashIndex } of steps) {
        market.simulation.ledger.advanceTime(1000);
        await runUntilCrash(market.simulation, crashIndex, () =>
          ACTIONS[action](market, first, second),
        );
      }
      await synchronizeAll(market);
      await assertTotalsEqualBank(market);
      market.simulation.ledger.advanceTime(200 * HOUR_MILLIS);
      await synchronizeAll(market);
      await assertTotalsEqualBank(market);
      for (const purchase of market.purchases) {
        const history = assertFairOutcome(market, purchase);
        countsByHistory[history] = (countsByHistory[history] ?? 0) + 1;
      }
    },
  );

  await fc.assert(property, {
    ...PROPERTY_OPTIONS,
    numRuns: Number(process.env.OFFPAY_HISTORY_COUNT ?? 30),
  });

  context.diagnostic(JSON.stringify(countsByHistory));
  for (const history of [
    "paid, settled",
    "declined, settled",
    "declined, undefined",
    "unscanned, settled",
    "unscanned, serial_conflict",
  ]) {
    assert.ok(countsByHistory[history], `no purchase had the history "${history}"`);
  }
});
