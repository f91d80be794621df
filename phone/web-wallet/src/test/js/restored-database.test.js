import assert from "node:assert/strict";
import { test } from "node:test";
import { DENY_LIST } from "#web-wallet/protocol/messages.js";
import { EPOCH_KEY_ID_OFFSET } from "#web-wallet/protocol/restore-epoch.js";
import { removeWallet } from "#web-wallet/wallet/enrolment.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { queueRefund } from "#web-wallet/wallet/refunds.js";
import { cancelRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { EMPTY_BUNDLE, importBundle, listPackets } from "#web-wallet/wallet/relay.js";
import { deleteCounter, writeCounter } from "#web-wallet/wallet/serial-counter.js";
import { requireValue, signAsBank } from "./fixtures.js";
import { Store } from "#web-wallet/wallet/store.js";
import { HOUR_MILLIS, OPENING_BALANCE } from "./fake-ledger.js";
import {
  createModifyingNetwork,
  forgetSpending,
  getSpendableAmount,
  loadMoney,
  LOST_WRITE_ANSWERS,
  RELIABLE_NETWORK,
  runSale,
  startMarket,
} from "./simulation.js";

/**
 * @param {Store} payer
 * @param {Store} payee
 */
async function runDeclinedSale(payer, payee) {
  const request = await requestPayment(payee, 100);
  const { reply } = await payRequest(payer, request);
  await cancelRequest(payee, request.requestId);
  await confirmPayment(payer, (await acceptPayment(payee, requireValue(reply))).acknowledgement);
}

test("synchronizeWallet_restoredMergeWhoseAllowanceHasPaid_doesNotUnloadTheReplacedOne", async () => {
  const { simulation, payer, payee } = await startMarket();
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  const account = await payer.requireSetting("account");
  const replaced = requireValue((await payer.database.getAll("allowances"))[0]);
  // The original takes the answer and pays, but its unload does not reach the bank.
  simulation.network = async (_target, _options, forward) => {
    if ((await payer.database.count("payments")) > 0) throw new TypeError("connection reset");
    return forward();
  };
  await assert.rejects(synchronizeWallet(payer));
  simulation.network = RELIABLE_NETWORK;
  await runSale(payer, payee, 100);
  await synchronizeWallet(payee);

  await payer.commitChanges({ account }, (transaction) => [
    transaction.objectStore("allowances").clear(),
    transaction.objectStore("payments").clear(),
    transaction.objectStore("allowances").put(replaced),
  ]);
  writeCounter(replaced);
  await synchronizeWallet(payer);

  const records = await payer.database.getAll("payments");
  assert.deepEqual(
    records.map(({ direction }) => direction),
    ["sent"],
  );
  assert.equal(await getSpendableAmount(payer), 0);
});

test("synchronizeWallet_restoresOfDatabaseAndBankLoseAPayment_showsTheBanksEscrow", async () => {
  const { simulation, payer, payee } = await startMarket();
  const restoreBank = simulation.gateway.createBackup();
  await runSale(payer, payee, 100);
  await synchronizeWallet(payee);
  await forgetSpending(payer);
  await synchronizeWallet(payer);
  // As if the phone had stored the status, but not the statement.
  await payer.commitChanges({}, (transaction) => [transaction.objectStore("payments").clear()]);
  const readSpentAmount = async () => (await payer.database.getAll("allowances"))[0]?.spentAmount;
  assert.equal(await readSpentAmount(), 100);

  await restoreBank();
  await synchronizeWallet(payer);

  assert.equal(await readSpentAmount(), 0);
});

test("synchronizeWallet_restoredWithItsCounterAndADeclinedPayment_stopsSpending", async () => {
  const { payer, payee } = await startMarket();
  await runDeclinedSale(payer, payee);
  const allowance = requireValue((await payer.database.getAll("allowances"))[0]);
  const { paymentId } = await payRequest(payer, await requestPayment(payee, 40));
  await synchronizeWallet(payer);
  const account = { ...(await payer.requireSetting("account")), statementCursor: undefined };

  await payer.commitChanges({ account }, (transaction) => [
    transaction.objectStore("allowances").put(allowance),
    transaction.objectStore("payments").delete(paymentId),
  ]);
  writeCounter(allowance);
  await synchronizeWallet(payer);

  assert.equal(await getSpendableAmount(payer), 0);
});

for (const elapsedHours of [0, 174]) {
  test(`synchronizeWallet_originalHasUnloadedTheReplacedAllowance_neitherSignsNorSpends: ${elapsedHours}`, async () => {
    const { simulation, payer, payee } = await startMarket();
    simulation.ledger.advanceTime(20 * HOUR_MILLIS);
    simulation.network = LOST_WRITE_ANSWERS;
    await assert.rejects(loadMoney(payer, 500));
    simulation.network = RELIABLE_NETWORK;
    const account = await payer.requireSetting("account");
    const replaced = requireValue((await payer.database.getAll("allowances"))[0]);
    await synchronizeWallet(payer);
    await runSale(payer, payee, 100);
    simulation.ledger.advanceTime(elapsedHours * HOUR_MILLIS);

    (await payer.database.getAll("allowances")).forEach(deleteCounter);
    await payer.commitChanges({ account }, (transaction) => [
      transaction.objectStore("allowances").clear(),
      transaction.objectStore("payments").clear(),
      transaction.objectStore("allowances").put(replaced),
    ]);
    writeCounter(replaced);
    await synchronizeWallet(payer);

    assert.equal(await getSpendableAmount(payer), 0);
    assert.equal(await payer.database.count("payments"), 0);
  });
}

test("synchronizeWallet_statusPrecedesItsOwnForgottenPacket_stopsSpending", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runSale(payer, payee, 100);
  await forgetSpending(payer);
  (await payer.database.getAll("allowances")).forEach(writeCounter);
  await importBundle(payer, { ...EMPTY_BUNDLE, packets: await listPackets(payee) });
  simulation.network = createModifyingNetwork(({ results, status }) => {
    for (const usage of results.length > 0 ? (status?.usages ?? []) : []) {
      Object.assign(usage, { decidedCount: 0, unspentAmount: usage.unspentAmount + 100 });
    }
  });

  await synchronizeWallet(payer);

  assert.equal(await getSpendableAmount(payer), 0);
});

test("unloadAllowances_forgottenPaymentOnALaterPage_signsNothing", async () => {
  const { payer, payee } = await startMarket();
  await runDeclinedSale(payer, payee);
  for (let count = 0; count < 9; count++) await runSale(payer, payee, 1);
  await synchronizeWallet(payee);
  const account = await payer.requireSetting("account");
  const allowance = requireValue((await payer.database.getAll("allowances"))[0]);
  const { paymentId } = await payRequest(payer, await requestPayment(payee, 40));
  await synchronizeWallet(payer);

  await payer.commitChanges({ account }, (transaction) => [
    transaction.objectStore("allowances").put(allowance),
    transaction.objectStore("payments").delete(paymentId),
  ]);
  writeCounter(allowance);

  // A newly opened page starts with a short page of the statement.
  const reopened = await Store.open(payer.name, () => {});
  await assert.rejects(unloadAllowances(reopened), /no money that it can unload/);
});

test("synchronizeWallet_mergeOfAnEarlierRelease_takesOnlyItsAmount", async () => {
  const { simulation, payer, payee } = await startMarket();
  const spendableAmount = await getSpendableAmount(payer);
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  const { load } = await payer.requireSetting("account");
  assert.equal(load?.state, "sent");
  await payer.updateSetting("account", { load: { ...load, mergedAmount: undefined } });
  await runSale(payer, payee, 150);

  await synchronizeWallet(payer);

  assert.equal(await getSpendableAmount(payer), spendableAmount + 350);
});

test("synchronizeWallet_restoreLosesADeclinedPaymentAndItsRefund_repeatsNoRefund", async () => {
  const { simulation, payer, payee } = await startMarket();
  const restoreBank = simulation.gateway.createBackup();
  const request = await requestPayment(payee, 100);
  await payRequest(payer, request);
  await cancelRequest(payee, request.requestId);
  await synchronizeWallet(payer);
  await synchronizeWallet(payee);
  await restoreBank();
  /** @type {string[]} */
  const targets = [];
  simulation.network = (target, _options, forward) => {
    targets.push(target);
    return forward();
  };

  await synchronizeWallet(payee);

  assert.ok(!targets.some((target) => target.endsWith("/refunds")));
  const { paymentId, refundId } = requireValue((await payee.database.getAll("refunds"))[0]);
  assert.equal(refundId.slice(0, 8), paymentId.slice(0, 8));
  await assert.doesNotReject(removeWallet(payee));
});

test("synchronizeWallet_declineOffsetsAPaymentOfAReleasedAllowance_neitherSignsNorSpends", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runDeclinedSale(payer, payee);
  simulation.ledger.advanceTime(20 * HOUR_MILLIS);
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  const account = await payer.requireSetting("account");
  const replaced = requireValue((await payer.database.getAll("allowances"))[0]);
  const declined = requireValue((await payer.database.getAll("payments"))[0]);
  // The unload of the replaced allowance is the forgotten payment.
  await synchronizeWallet(payer);
  await runSale(payer, payee, 40);
  simulation.ledger.advanceTime(174 * HOUR_MILLIS);

  (await payer.database.getAll("allowances")).forEach(deleteCounter);
  await payer.commitChanges({ account }, (transaction) => [
    transaction.objectStore("allowances").clear(),
    transaction.objectStore("payments").clear(),
    transaction.objectStore("allowances").put(replaced),
    transaction.objectStore("payments").put(declined),
  ]);
  writeCounter(replaced);
  await synchronizeWallet(payer);

  assert.equal(await payer.database.count("payments"), 1);
  assert.ok((await payer.database.getAll("allowances")).every((record) => !record.isSpendable));
});

test("synchronizeWallet_declineAndUnavailableStatement_loadsAndSignsNothing", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runDeclinedSale(payer, payee);
  simulation.gateway.unavailablePart = "statement";

  await assert.rejects(loadMoney(payer, 500), /unavailable/);

  assert.equal(await getSpendableAmount(payer), 1400);
  await assert.rejects(unloadAllowances(payer), /unavailable/);
  assert.equal(await payer.database.count("payments"), 1);
});

test("synchronizeWallet_sentMergeAndUnavailableStatement_waitsForIt", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runDeclinedSale(payer, payee);
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  simulation.gateway.unavailablePart = "statement";

  await assert.rejects(synchronizeWallet(payer), /unavailable/);

  assert.equal(await getSpendableAmount(payer), 900);
  simulation.gateway.unavailablePart = undefined;
  await synchronizeWallet(payer);
  assert.equal(await getSpendableAmount(payer), 1400);
});

for (const source of ["status", "statement"]) {
  test(`synchronizeWallet_forgottenLoadHasPaid_stopsSpendingTheEarlierAllowance: ${source}`, async () => {
    const { simulation, payer, payee } = await startMarket();
    const account = await payer.requireSetting("account");
    const earlier = requireValue((await payer.database.getAll("allowances"))[0]);
    // Without its counter, the allowance is not merged.
    deleteCounter(earlier);
    await loadMoney(payer, 2000);
    await runSale(payer, payee, 1500);
    await synchronizeWallet(payee);
    if (source === "status") simulation.gateway.unavailablePart = "statement";
    else simulation.network = createModifyingNetwork(({ status }) => status?.usages.splice(0));

    await payer.commitChanges({ account }, (transaction) => [
      transaction.objectStore("allowances").clear(),
      transaction.objectStore("payments").clear(),
      transaction.objectStore("allowances").put(earlier),
    ]);
    await Promise.allSettled([synchronizeWallet(payer)]);

    assert.ok((await payer.database.getAll("allowances")).every((record) => !record.isSpendable));
    simulation.gateway.unavailablePart = undefined;
    await loadMoney(payer, 70);
    await synchronizeWallet(payer);
    assert.equal(await getSpendableAmount(payer), 70);
  });
}

test("synchronizeWallet_copyWhoseLoadHasNotReachedTheBank_doesNotSendIt", async () => {
  const { simulation, payer, payee } = await startMarket();
  simulation.network = (target, _options, forward) =>
    target.endsWith("/allowances") ? Promise.reject(new TypeError("connection reset")) : forward();
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  await runSale(payer, payee, 100);
  await synchronizeWallet(payee);
  await forgetSpending(payer);

  await synchronizeWallet(payer);

  assert.equal((await payer.requireSetting("account")).load?.state, "interrupted");
  assert.equal((await simulation.getBankAccount(payer)).balance, OPENING_BALANCE - 1000);
});

test("synchronizeWallet_restoredBankWithAnEarlierDate_replacesTheDenyList", async () => {
  const { simulation, payee } = await startMarket();
  const restoreBank = simulation.gateway.createBackup();
  const publishList = async (/** @type {number} */ issuedAtMillis, /** @type {string} */ entry) => {
    const keyIds = simulation.gateway.certificates
      .filter(({ purpose, keyId }) => purpose === "signing" && keyId < EPOCH_KEY_ID_OFFSET)
      .map(({ keyId }) => keyId);
    const body = { issuedAtMillis, fingerprints: [entry], signingKeyId: Math.max(...keyIds) };
    simulation.gateway.denyList = DENY_LIST.encode(await signAsBank(DENY_LIST, body));
    await synchronizeWallet(payee);
    assert.deepEqual((await payee.getSetting("denyList"))?.fingerprints, [entry]);
  };
  await publishList(9, "0000000001");

  await restoreBank();

  await publishList(2, "0000000002");
});

test("synchronizeWallet_sentMergeAndStatusBeforeAPendingPayment_signsNothing", async () => {
  const { simulation, payer, payee } = await startMarket();
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(loadMoney(payer, 500));
  simulation.network = RELIABLE_NETWORK;
  await payRequest(payer, await requestPayment(payee, 200));
  const allowance = requireValue((await payer.database.getAll("allowances"))[0]);
  const { paymentId } = await runSale(payer, payee, 40);
  await synchronizeWallet(payee);
  await payer.commitChanges({}, (transaction) => [
    transaction.objectStore("allowances").put(allowance),
    transaction.objectStore("payments").delete(paymentId),
  ]);
  writeCounter(allowance);
  simulation.network = createModifyingNetwork(({ results, status }, updates) => {
    const usage = status?.usages[0];
    if (results.length === 0 || !usage) return;
    Object.assign(usage, { decidedCount: 1, unspentAmount: 960 });
    delete updates.statement;
  });

  await synchronizeWallet(payer);

  const records = await payer.database.getAll("payments");
  assert.ok(records.every(({ direction }) => direction === "sent"));
});

test("queueRefund_declinedPaymentOfAnyDevice_marksTheIdForRestores", async () => {
  const { payer, payee } = await startMarket();
  const { paymentId } = await runSale(payer, payee, 100);
  await synchronizeWallet(payee);
  const record = requireValue(await payee.database.get("payments", paymentId));
  await payee.commitChanges({}, (transaction) => [
    transaction
      .objectStore("payments")
      .put({ ...record, deviceName: "Till", acknowledgedStatus: "request_cancelled" }),
  ]);

  await queueRefund(payee, paymentId, 100);

  const { refundId } = requireValue((await payee.database.getAll("refunds"))[0]);
  assert.equal(refundId.slice(0, 8), paymentId.slice(0, 8));
});

test("synchronizeWallet_unavailableStatementAndOnePayer_paysTheOtherRefund", async () => {
  const { simulation, payer, payee } = await startMarket();
  const sales = [await runSale(payer, payee, 100), await runSale(payer, payee, 100)];
  await synchronizeWallet(payee);
  for (const { paymentId } of sales) await queueRefund(payee, paymentId, 100);
  simulation.gateway.unavailablePart = "statement";
  let refundCount = 0;
  simulation.network = async (target, _options, forward) =>
    target.endsWith("/refunds") && ++refundCount === 1
      ? Response.json({ code: "unavailable" }, { status: 503 })
      : forward();

  await assert.rejects(synchronizeWallet(payee), /unavailable/);

  assert.equal((await simulation.getBankAccount(payee)).balance, OPENING_BALANCE + 100);
});

test("synchronizeWallet_manyRefundsToAnUnavailableShard_waitsForOnlyTwo", async () => {
  const { simulation, payer, payee } = await startMarket();
  const { paymentId } = await runSale(payer, payee, 100);
  await synchronizeWallet(payee);
  for (const amount of [1, 2, 3, 4, 5]) await queueRefund(payee, paymentId, amount);
  simulation.gateway.unavailablePart = "statement";
  const attemptedBodies = new Set();
  simulation.network = async (target, options, forward) => {
    if (!target.endsWith("/refunds")) return forward();
    attemptedBodies.add(await new Response(options.body).text());
    return Response.json({ code: "unavailable" }, { status: 503 });
  };

  await assert.rejects(synchronizeWallet(payee), /unavailable/);

  assert.equal(attemptedBodies.size, 2);
});
