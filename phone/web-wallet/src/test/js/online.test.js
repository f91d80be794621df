import assert from "node:assert/strict";
import { test } from "node:test";
import { enrolWallet, removeWallet } from "#web-wallet/wallet/enrolment.js";
import { queueLoad } from "#web-wallet/wallet/loads.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import { listRefunds, queueRefund } from "#web-wallet/wallet/refunds.js";
import { listPackets } from "#web-wallet/wallet/relay.js";
import { cancelRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { SyncScheduler } from "#web-wallet/wallet/sync-scheduler.js";
import { HOUR_MILLIS, OPENING_BALANCE } from "./fake-ledger.js";
import { requireValue } from "./fixtures.js";
import {
  computeTotals,
  createModifyingNetwork,
  forgetSpending,
  getSpendableAmount,
  loadMoney,
  LOST_WRITE_ANSWERS,
  RELIABLE_NETWORK,
  runSale,
  Simulation,
  startMarket,
} from "./simulation.js";

test("synchronizeWallet_indefiniteAnswersToALoad_issuesOneAllowance", async () => {
  const simulation = await Simulation.start();
  const payer = await simulation.enrolPhone();
  /** @type {[Response, RegExp][]} */
  const failures = [
    [new Response("<html>A proxy's page</html>", { status: 408 }), /cannot be reached/],
    [new Response("<html>Sign in</html>"), /sign in/],
    [Response.json({ code: "overloaded" }, { status: 429 }), /busy/],
    [Response.json({ code: "unavailable" }, { status: 503 }), /unavailable/],
  ];

  for (const [failure, message] of failures) {
    simulation.network = (target, _options, forward) =>
      forward().then((response) => (target.endsWith("/allowances") ? failure : response));
    await assert.rejects(loadMoney(payer, 10_000), message);
  }
  simulation.network = RELIABLE_NETWORK;
  await loadMoney(payer, 10_000);

  assert.equal((await simulation.getBankAccount(payer)).escrows.length, 1);
  assert.equal(await getSpendableAmount(payer), 10_000);
});

test("synchronizeWallet_loginPageInPlaceOfVerdicts_keepsThePackets", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runSale(payer, payee, 100);
  simulation.network = async (target, _, forward) =>
    target === "/v1/sync" ? new Response("<html>Sign in</html>") : forward();
  await assert.rejects(synchronizeWallet(payee), /sign in/);
  assert.equal((await listPackets(payee)).length, 1);
});

for (const byteLimit of [50_000, 15_000]) {
  test(`synchronizeWallet_connectionsCutAfter${byteLimit}Bytes_settles200Sales`, async (context) => {
    const { simulation, payer, payee } = await startMarket();
    const otherPayer = await simulation.enrolPhone();
    await loadMoney(otherPayer, 1000);
    for (let index = 0; index < 200; index++)
      await runSale(index % 2 ? payer : otherPayer, payee, 5);
    let byteCount = 0;
    simulation.network = async (_, { body }, forward) => {
      byteCount += (await new Response(body).blob()).size;
      if (byteCount > byteLimit) throw new TypeError("connection reset");
      const response = await forward();
      byteCount += (await response.clone().blob()).size;
      if (byteCount > byteLimit) throw new TypeError("connection reset");
      return response;
    };

    let attemptCount = 0;
    for (let isComplete = false; !isComplete; attemptCount++) {
      let hasProgressed = false;
      byteCount = 0;
      isComplete = await synchronizeWallet(payee, () => (hasProgressed = true)).then(
        () => true,
        () => false,
      );
      assert.ok(isComplete || hasProgressed, `attempt ${attemptCount} made no progress`);
    }

    context.diagnostic(`${attemptCount} attempts`);
    assert.equal((await computeTotals(payee, "received")).settled, 1000);
  });
}

test("synchronizeWallet_bankHasSeenMorePayments_stopsSpending", async () => {
  const { payer, payee } = await startMarket();
  await runSale(payer, payee, 5);
  await synchronizeWallet(payee);
  await forgetSpending(payer);
  await synchronizeWallet(payer);
  await assert.rejects(runSale(payer, payee, 1), /Load money/);
});

test("synchronizeWallet_anotherRootKey_throws", async () => {
  const { simulation, payer } = await startMarket();
  simulation.network = createModifyingNetwork((_response, updates) => {
    Object.assign(updates, { bank: { key_set: `01${"07".repeat(32)}00000000` } });
  });
  await assert.rejects(synchronizeWallet(payer), /another bank/);
});

test("synchronizeWallet_statementReadAgainInReverse_changesNothing", async () => {
  const { simulation, payer, payee } = await startMarket();
  await queueRefund(payee, (await runSale(payer, payee, 300)).paymentId, 100);
  await synchronizeWallet(payee);
  await synchronizeWallet(payee);
  const expected = await payee.database.getAll("payments");
  await payee.updateSetting("account", { statementCursor: undefined });
  simulation.network = createModifyingNetwork((_response, { statement }) =>
    statement?.entries.reverse(),
  );

  await synchronizeWallet(payee);

  assert.equal(expected[0]?.refundedAmount, 100);
  assert.deepEqual(await payee.database.getAll("payments"), expected);
});

test("synchronizeWallet_dueRefundIsRefused_repeatsItUnderANewId", async () => {
  const { simulation, payer, payee } = await startMarket();
  await payee.updateSetting("account", { payerLimit: 1 });
  const { paymentId } = await runSale(payer, payee, 300);
  await synchronizeWallet(payer);
  const account = await simulation.getBankAccount(payee);
  const states = [];
  for (const balance of [299, 300]) {
    account.balance = balance;
    await synchronizeWallet(payee);
    states.push(...(await listRefunds(payee, paymentId)).map((refund) => refund.state));
  }
  assert.deepEqual([states, account.balance], [["refused", "paid"], 0]);
});

test("queueRefund_moreThanIsLeftAfterQueuedRefunds_throws", async () => {
  const { payer, payee } = await startMarket();
  const { paymentId } = await runSale(payer, payee, 300);
  await queueRefund(payee, paymentId, 200);
  await assert.rejects(queueRefund(payee, paymentId, 101), /at most €1.00/);
});

for (const constraint of ["balance", "escrowCap"]) {
  test(`queueLoad_${constraint}BelowTheMergedCeiling_unloadsFirst`, async () => {
    const { simulation, payer, payee } = await startMarket();
    if (constraint === "balance") (await simulation.getBankAccount(payer)).balance = 300;
    else simulation.gateway.maxEscrow = 1300;
    await loadMoney(payer, 300);
    assert.equal((await runSale(payer, payee, 1300)).result, "paid");
  });
}

test("queueLoad_dailyLimitRefusesTheMerge_loadsOnlyTheAddedAmount", async () => {
  const { simulation, payer } = await startMarket();
  (await simulation.getBankAccount(payer)).balance = 300;
  simulation.gateway.ledger.maxLoad = 300;
  await loadMoney(payer, 300);
  assert.equal(await getSpendableAmount(payer), 1300);
});

test("queueLoad_refused_keepsTheLoadedMoney", async () => {
  const { simulation, payer } = await startMarket();
  (await simulation.getBankAccount(payer)).balance = 299;
  await queueLoad(payer, 300);
  await synchronizeWallet(payer);
  assert.equal((await payer.requireSetting("account")).load?.state, "refused");
  assert.equal(await getSpendableAmount(payer), 1000);
});

test("synchronizeWallet_databaseRestoredWithASentLoad_reusesNoSerial", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  const account = await payer.requireSetting("account");
  await synchronizeWallet(payer);
  await runSale(payer, payee, 100);

  await forgetSpending(payer);
  await payer.commitChanges({ account }, (transaction) => [
    transaction.objectStore("allowances").clear(),
  ]);
  await synchronizeWallet(payer);

  assert.equal(await getSpendableAmount(payer), 0);
});

test("synchronizeWallet_sentMergeInABrowserWithoutItsCounters_signsNothing", async (context) => {
  const { simulation, payer } = await startMarket();
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  const items = new Map();
  context.mock.method(
    localStorage,
    "getItem",
    (/** @type {string} */ key) => items.get(key) ?? null,
  );
  context.mock.method(localStorage, "setItem", items.set.bind(items));

  await synchronizeWallet(payer);

  assert.equal(await payer.database.count("payments"), 0);
});

for (const spentAmount of [100, 1000]) {
  test(`synchronizeWallet_sentMergeRestoredWithItsCounters_signsNothing: ${spentAmount}`, async (context) => {
    const { simulation, payer, payee } = await startMarket();
    simulation.network = LOST_WRITE_ANSWERS;
    await assert.rejects(loadMoney(payer, 500));
    simulation.network = RELIABLE_NETWORK;
    await runSale(payer, payee, spentAmount);
    const account = await payer.requireSetting("account");
    const allowances = await payer.database.getAll("allowances");
    const payments = await payer.database.getAll("payments");
    // The counters stay as they are now.
    const setItem = context.mock.method(localStorage, "setItem", () => {});
    const getItem = localStorage.getItem.bind(localStorage);
    const oldId = requireValue(allowances[0]).allowance.allowanceId;
    const readCounter = context.mock.method(localStorage, "getItem", (/** @type {string} */ key) =>
      key.includes("used-serials") && !key.endsWith(oldId) ? "0" : getItem(key),
    );
    await synchronizeWallet(payer);
    [setItem, readCounter].forEach(({ mock }) => mock.restore());

    await payer.commitChanges({ account }, (transaction) => [
      transaction.objectStore("allowances").clear(),
      transaction.objectStore("payments").clear(),
      ...allowances.map((record) => transaction.objectStore("allowances").put(record)),
      ...payments.map((record) => transaction.objectStore("payments").put(record)),
    ]);
    await synchronizeWallet(payer);

    assert.equal(await payer.database.count("payments"), 1);
  });
}

test("synchronizeWallet_databaseRestoredAfterARelease_listsTheForgottenPurchase", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await synchronizeWallet(payer);
  const account = await payer.requireSetting("account");
  await loadMoney(payer, 500);
  await runSale(payer, payee, 100);
  await synchronizeWallet(payee);
  simulation.ledger.advanceTime(9 * 24 * HOUR_MILLIS);

  await payer.commitChanges({ account }, (transaction) => [
    transaction.objectStore("allowances").clear(),
    transaction.objectStore("payments").clear(),
  ]);
  await synchronizeWallet(payer);

  assert.equal((await computeTotals(payer, "sent")).settled, 100);
});

test("synchronizeWallet_databaseRestoredWithAQueuedLoad_doesNotRepeatIt", async () => {
  const { simulation, payer } = await startMarket();
  await queueLoad(payer, 500);
  const account = await payer.requireSetting("account");
  await synchronizeWallet(payer);

  await payer.commitChanges({ account });
  await synchronizeWallet(payer);

  assert.equal((await payer.requireSetting("account")).load?.state, "interrupted");
  assert.equal((await simulation.getBankAccount(payer)).balance, OPENING_BALANCE - 1500);
});

test("unloadAllowances_expiredMoney_returnsIt", async () => {
  const { simulation, payer } = await startMarket();
  simulation.ledger.advanceTime(25 * HOUR_MILLIS);
  await unloadAllowances(payer);
  await synchronizeWallet(payer);
  assert.equal((await simulation.getBankAccount(payer)).balance, OPENING_BALANCE);
});

test("payRequest_counterCannotBeWritten_returnsTheReply", async (context) => {
  const { payer, payee } = await startMarket();
  context.mock.method(localStorage, "setItem", () => {
    throw new Error("quota exceeded");
  });
  await assert.doesNotReject(runSale(payer, payee, 300));
});

test("unloadAllowances_restoredDatabase_throwsAndCannotCatchUp", async () => {
  const { payer, payee } = await startMarket();
  await runSale(payer, payee, 300);
  await forgetSpending(payer);
  await assert.rejects(unloadAllowances(payer), /no money that it can unload/);
  await assert.rejects(runSale(payer, payee, 1));
  await assert.rejects(unloadAllowances(payer), /no money that it can unload/);
});

test("enrolWallet_afterFailures_reusesAKeyOnlyForItsCode", async () => {
  const { simulation, payer } = await startMarket();
  const { walletId } = await payer.requireSetting("account");
  const createCode = () => simulation.gateway.createCode({ walletId, displayName: "Ann" });
  const [first, second] = [createCode(), createCode()];
  /** @type {string[]} */
  const keys = [];
  simulation.network = async (target, { body }, forward) => {
    if (target !== "/v1/enrolments") return forward();
    keys.push((await new Response(body).json()).public_key);
    return Response.json({ code: "unavailable" }, { status: 503 });
  };

  for (const code of [first, second, first]) await assert.rejects(enrolWallet(payer, code));

  assert.equal(new Set(keys).size, 2);
  assert.equal(keys.at(-1), keys[0]);
});

test("enrolWallet_tillAfterARestore_refundsItsCancelledSale", async () => {
  const { simulation, payer, payee } = await startMarket();
  const { walletId } = await payee.requireSetting("account");
  const grant = { walletId, displayName: "Shop", device: { name: "Till", may_refund: true } };
  const restoreBackup = simulation.gateway.createBackup();
  const till = await simulation.enrolPhone(grant);
  const request = await requestPayment(till, 800);
  await payRequest(payer, request);
  await cancelRequest(till, request.requestId);

  await restoreBackup();
  await enrolWallet(till, simulation.gateway.createCode(grant));
  for (const phone of [payer, till]) await synchronizeWallet(phone);

  assert.equal((await computeTotals(till, "received")).refunded, 800);
});

test("queueRefund_unscannedSaleThatBecomesAClaim_waitsAndIsPaid", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  const restoreBackup = simulation.gateway.createBackup();
  await loadMoney(payer, 1000);
  const { paymentId } = await payRequest(payer, await requestPayment(payee, 800));
  for (const phone of [payer, payee]) await synchronizeWallet(phone);
  await queueRefund(payee, paymentId, 800);

  await restoreBackup();
  for (const phone of [payer, payee]) await synchronizeWallet(phone);
  simulation.ledger.payClaims();
  await synchronizeWallet(payee);

  assert.equal((await simulation.getBankAccount(payer)).balance, OPENING_BALANCE);
});

test("removeWallet_pendingPaymentOrRefund_throws", async () => {
  const { payer, payee } = await startMarket();
  const { paymentId } = await runSale(payer, payee, 1);
  await synchronizeWallet(payee);
  await queueRefund(payee, paymentId, 1);
  await assert.rejects(removeWallet(payer), /still pending/);
  await assert.rejects(removeWallet(payee), /refunds are not paid/);
});

test("requestSync_duringRetryAfter_sendsNothing", async (context) => {
  const { simulation, payer } = await startMarket();
  context.mock.method(globalThis, "setTimeout", () => 0);
  simulation.network = async () =>
    Response.json({ code: "overloaded" }, { status: 429, headers: { "Retry-After": "3600" } });
  /** @type {SyncScheduler} */
  const failed = await new Promise((resolve) => {
    const scheduler = new SyncScheduler(
      payer,
      () => true,
      () => {
        if (scheduler.lastError) resolve(scheduler);
      },
    );
    scheduler.requestSync();
  });

  failed.requestSync();

  assert.equal(failed.getStatus(), "outdated");
});

test("synchronizeWallet_restoreLosesRefundOfTillsClaim_ownerRepeatsItWithoutTheTill", async () => {
  const simulation = await Simulation.start();
  const [payer, owner] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  const { walletId } = await owner.requireSetting("account");
  const till = await simulation.enrolPhone({
    walletId,
    device: { name: "Till", may_refund: true },
  });
  const restoreBackup = simulation.gateway.createBackup();
  await loadMoney(payer, 1000);
  const { paymentId } = await runSale(payer, till, 350);
  await queueRefund(till, paymentId, 50);
  for (const phone of [till, owner, payer]) await synchronizeWallet(phone);

  await restoreBackup();
  for (const phone of [owner, payer]) await synchronizeWallet(phone);
  simulation.ledger.payClaims();
  await synchronizeWallet(owner);

  assert.equal((await simulation.getBankAccount(owner)).balance, OPENING_BALANCE + 300);
});

test("synchronizeWallet_unknownSaleIsPaidAsClaim_storesIt", async () => {
  const simulation = await Simulation.start();
  const [payer, owner] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  const { walletId } = await owner.requireSetting("account");
  const device = { name: "Gate", may_refund: false };
  const gate = await simulation.enrolPhone({ walletId, device });
  const restoreBackup = simulation.gateway.createBackup();
  await loadMoney(payer, 1000);
  const { paymentId } = await runSale(payer, gate, 350);
  await synchronizeWallet(payer);

  await restoreBackup();
  await synchronizeWallet(payer);
  simulation.ledger.payClaims();
  await synchronizeWallet(owner);

  assert.equal((await owner.database.get("payments", paymentId))?.state, "settled");
});

test("synchronizeWallet_lockedOutAfterRestore_repeatsOnlyItsLostRefunds", async () => {
  const { simulation, payer, payee } = await startMarket();
  const restoreBackup = simulation.gateway.createBackup();
  const { paymentId } = await runSale(payer, payee, 350);
  await queueRefund(payee, paymentId, 50);
  await synchronizeWallet(payee);
  await queueRefund(payee, paymentId, 7);
  await restoreBackup();
  await simulation.enrolPhone({ walletId: (await payee.requireSetting("account")).walletId });
  /** @type {string[]} */
  const refundBodies = [];
  simulation.network = async (target, { body }, forward) => {
    if (!target.endsWith("/refunds")) return forward();
    refundBodies.push(await new Response(body).text());
    return Response.json({ code: "write_open" }, { status: 503 });
  };

  await assert.rejects(synchronizeWallet(payee), { status: 401 });

  assert.equal(refundBodies.length, 1);
  assert.match(refundBodies.join(), /"amount":50,.*"repeated":true/);
});
