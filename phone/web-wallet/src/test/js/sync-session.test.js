/** The number of requests, and the balance that a phone shows. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { GatewayError } from "#web-wallet/wallet/gateway.js";
import { fetchHedged } from "#web-wallet/wallet/hedged-fetch.js";
import { queueLoad } from "#web-wallet/wallet/loads.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import { queueRefund } from "#web-wallet/wallet/refunds.js";
import { EMPTY_BUNDLE, importBundle, listPackets, listVerdicts } from "#web-wallet/wallet/relay.js";
import { requestPayment } from "#web-wallet/wallet/requests.js";
import { Store } from "#web-wallet/wallet/store.js";
import { OPENING_BALANCE } from "./fake-ledger.js";
import { requireValue } from "./fixtures.js";
import {
  computeTotals,
  createModifyingNetwork,
  getSpendableAmount,
  loadMoney,
  LOST_WRITE_ANSWERS,
  RELIABLE_NETWORK,
  runSale,
  Simulation,
  startMarket,
} from "./simulation.js";

/**
 * Synchronizes, and returns the last path segment of each request.
 * @param {Simulation} simulation
 * @param {Store} store
 */
async function listSyncRequests(simulation, store) {
  /** @type {(string | undefined)[]} */
  const names = [];
  simulation.network = (target, _options, forward) => {
    names.push(target.split("?")[0]?.split("/").at(-1));
    return forward();
  };
  await synchronizeWallet(store);
  simulation.network = RELIABLE_NETWORK;
  return names;
}

/**
 * Returns the stored balance less the opening one, and whether it is a lower bound.
 * @param {Store} store
 */
async function getBalanceChange(store) {
  const { amount, isLowerBound } = requireValue((await store.requireSetting("account")).balance);
  return [amount - OPENING_BALANCE, isLowerBound];
}

/**
 * @param {Store} sender
 * @param {Store} receiver
 */
async function relayVerdicts(sender, receiver) {
  await importBundle(receiver, { ...EMPTY_BUNDLE, verdicts: await listVerdicts(sender) });
}

test("synchronizeWallet_buyerAndSeller_sendOneRequestEach", async () => {
  const { simulation, payer, payee } = await startMarket();
  for (const amount of [100, 200, 300]) await runSale(payer, payee, amount);

  assert.deepEqual(await listSyncRequests(simulation, payee), ["sync"]);
  assert.deepEqual(await listSyncRequests(simulation, payer), ["sync"]);

  assert.deepEqual(await getBalanceChange(payee), [600, false]);
  assert.equal((await computeTotals(payee, "received")).settled, 600);
  assert.equal((await computeTotals(payer, "sent")).settled, 600);
});

test("synchronizeWallet_buyer_getsUpdatesOnlyAfterARefund", async () => {
  const { simulation, payer, payee } = await startMarket();
  const { paymentId } = await runSale(payer, payee, 100);
  /** @type {string[][]} */
  const updateNames = [];
  const recorder = createModifyingNetwork((_, updates) => updateNames.push(Object.keys(updates)));
  simulation.network = recorder;
  await synchronizeWallet(payer);
  await queueRefund(payee, paymentId, 40);
  assert.deepEqual(await listSyncRequests(simulation, payee), ["sync", "refunds", "sync"]);

  simulation.network = recorder;
  await synchronizeWallet(payer);

  assert.deepEqual(updateNames, [[], ["statement"]]);
  assert.deepEqual(await getBalanceChange(payee), [60, false]);
  assert.equal((await computeTotals(payer, "sent")).refunded, 40);
});

test("synchronizeWallet_load_sendsTwoRequestsAndAThirdToMerge", async () => {
  const simulation = await Simulation.start();
  const payer = await simulation.enrolPhone();
  await queueLoad(payer, 1000);
  assert.deepEqual(await listSyncRequests(simulation, payer), ["sync", "allowances"]);
  assert.deepEqual(await getBalanceChange(payer), [-1000, false]);

  await queueLoad(payer, 500);
  assert.deepEqual(await listSyncRequests(simulation, payer), ["sync", "allowances", "sync"]);
  assert.deepEqual(await getBalanceChange(payer), [-1500, false]);
});

test("synchronizeWallet_99Sales_needsThreeRequestsAtFirstAndThenOne", async () => {
  const { simulation, payer, payee } = await startMarket();
  for (const expected of [["sync", "sync", "sync"], ["sync"]]) {
    for (let index = 0; index < 99; index++) await runSale(payer, payee, 1);
    assert.deepEqual(await listSyncRequests(simulation, payee), expected);
  }
  assert.deepEqual(await getBalanceChange(payee), [198, false]);
});

test("synchronizeWallet_salesOfAnAddedDevice_fetchesItsNameOnce", async () => {
  const { simulation, payer, payee } = await startMarket();
  const { walletId } = await payee.requireSetting("account");
  const till = await simulation.enrolPhone({
    walletId,
    device: { name: "till", may_refund: false },
  });
  for (const expected of [
    ["sync", "statement", "declines"],
    ["sync", "declines"],
  ]) {
    const { paymentId } = await runSale(payer, till, 5);
    assert.deepEqual(await listSyncRequests(simulation, till), ["sync"]);
    assert.deepEqual(await listSyncRequests(simulation, payee), expected);
    assert.equal((await payee.database.get("payments", paymentId))?.deviceName, "till");
  }
});

test("synchronizeWallet_newCarrier_getsTheKeysAndUploadsInOneRequestEach", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runSale(payer, payee, 5);
  const carrier = await Store.open("carrier", () => {});
  assert.deepEqual(await listSyncRequests(simulation, carrier), ["sync"]);
  await importBundle(carrier, { ...EMPTY_BUNDLE, packets: await listPackets(payer) });
  assert.deepEqual(await listSyncRequests(simulation, carrier), ["sync"]);
  assert.equal((await listVerdicts(carrier)).length, 1);
});

test("synchronizeWallet_receiptWithoutABalance_makesTheStoredOneALowerBound", async () => {
  const { simulation, payer, payee } = await startMarket();
  await synchronizeWallet(payee);
  await runSale(payer, payee, 100);
  simulation.gateway.unavailablePart = "section";

  await assert.rejects(synchronizeWallet(payee), /unavailable/);

  assert.equal((await computeTotals(payee, "received")).settled, 100);
  assert.deepEqual(await getBalanceChange(payee), [0, true]);
  simulation.gateway.unavailablePart = undefined;
  await synchronizeWallet(payee);
  assert.deepEqual(await getBalanceChange(payee), [100, false]);
});

for (const arrival of ["beforeTheScan", "afterTheScan", "duringARequest"]) {
  test(`importBundle_receipt_${arrival}_makesTheBalanceALowerBound`, async () => {
    const { simulation, payer, payee } = await startMarket();
    await synchronizeWallet(payee);
    const request = await requestPayment(payee, 100);
    const sell = async () => {
      const { reply, packet } = await payRequest(payer, request);
      const verdicts = [await simulation.gateway.decidePacket(requireValue(packet))];
      await importBundle(payer, { ...EMPTY_BUNDLE, verdicts });
      if (arrival === "beforeTheScan") await relayVerdicts(payer, payee);
      await acceptPayment(payee, requireValue(reply));
      if (arrival !== "beforeTheScan") await relayVerdicts(payer, payee);
    };
    simulation.network = (_target, _options, forward) => forward().finally(sell);

    await (arrival === "duringARequest" ? synchronizeWallet(payee) : sell());

    assert.deepEqual(await getBalanceChange(payee), [0, true]);
    assert.deepEqual(await getBalanceChange(payer), [-1000, false]);
  });
}

test("synchronizeWallet_statementUnavailable_stillLoadsAndUnloads", async () => {
  const simulation = await Simulation.start();
  const payer = await simulation.enrolPhone();
  simulation.gateway.unavailablePart = "statement";

  await assert.rejects(loadMoney(payer, 1000), /unavailable/);

  assert.equal(await getSpendableAmount(payer), 1000);
  assert.deepEqual(await getBalanceChange(payer), [-1000, false]);
  await unloadAllowances(payer);
  assert.equal(await getSpendableAmount(payer), 0);
});

test("synchronizeWallet_resumedLoadWhoseAllowanceACopyHasUsed_doesNotSpendIt", async () => {
  const simulation = await Simulation.start();
  const payer = await simulation.enrolPhone();
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 1000), /cannot be reached/);
  requireValue((await simulation.getBankAccount(payer)).escrows[0]).decidedSerials.add(0);

  assert.deepEqual(await listSyncRequests(simulation, payer), [
    "sync",
    "allowances",
    "sync",
    "sync",
  ]);

  assert.equal(await getSpendableAmount(payer), 0);
  assert.deepEqual(await getBalanceChange(payer), [-1000, false]);
});

test("synchronizeWallet_retryAfterBesideVerdicts_storesThemAndStops", async () => {
  const { simulation, payer, payee } = await startMarket();
  for (let index = 0; index < 9; index++) await runSale(payer, payee, 1);
  simulation.network = createModifyingNetwork((response) => (response.retryAfterSeconds = 5));
  await assert.rejects(synchronizeWallet(payee), { retryAfterMillis: 5000 });
  assert.equal((await listPackets(payee)).length, 1);
});

test("synchronizeWallet_gatewayOfRelease050_isATransientFailure", async () => {
  const { simulation, payer } = await startMarket();
  simulation.network = async () => Response.json({ code: "not_found" }, { status: 404 });
  await assert.rejects(
    synchronizeWallet(payer),
    (error) => error instanceof GatewayError && !error.isDefinite,
  );
});

test("synchronizeWallet_gatewaysThatAlternateTheirTerms_givesUp", async () => {
  const { simulation, payee } = await startMarket();
  simulation.network = (_target, _options, forward) => {
    simulation.gateway.issuesTickets = !simulation.gateway.issuesTickets;
    return forward();
  };
  await assert.rejects(synchronizeWallet(payee), /unavailable/);
});

test("fetchHedged_silentAttempts_takesTheFirstResponseAndAbortsTheOthers", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const expected = new Response();
  /** @type {AbortSignal[]} */
  const signals = [];
  /** @type {typeof fetch} */
  const answerThirdAttempt = (_target, options) => {
    signals.push(requireValue(options?.signal ?? undefined));
    return signals.length === 3 ? Promise.resolve(expected) : new Promise(() => {});
  };
  context.mock.method(globalThis, "fetch", answerThirdAttempt);

  const response = fetchHedged("/v1/sync", { signal: new AbortController().signal });
  const attemptCounts = [1999, 1, 3999, 1].map((durationMillis) => {
    context.mock.timers.tick(durationMillis);
    return signals.length;
  });

  assert.equal(await response, expected);
  context.mock.timers.tick(60_000);
  assert.deepEqual(attemptCounts, [1, 2, 2, 3]);
  assert.deepEqual(
    signals.map((signal) => signal.aborted),
    [true, true, false],
  );
});
