import assert from "node:assert/strict";
import { test } from "node:test";
import { sanitizeName } from "#web-wallet/protocol/display-name.js";
import { formatCsv } from "#web-wallet/screens/csv-export.js";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import { listRecentPayments } from "#web-wallet/wallet/payments.js";
import { queueRefund } from "#web-wallet/wallet/refunds.js";
import { cancelRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { computeTakings, listPostingsSince } from "#web-wallet/wallet/takings.js";
import { HOUR_MILLIS, OPENING_BALANCE } from "./fake-ledger.js";
import { requireValue } from "./fixtures.js";
import { loadMoney, runSale, Simulation, startMarket } from "./simulation.js";

// A simulation starts at 13:30 on 2027-01-15 in this zone.
process.env.TZ = "Asia/Kolkata";

test("computeTakings_salesThatSettleLater_countOnTheLocalDayOfTheSale", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await loadMoney(payer, 5000);
  const { paymentId } = await runSale(payer, payee, 300);
  simulation.ledger.advanceTime(11 * HOUR_MILLIS);
  await runSale(payer, payee, 500);
  await queueRefund(payee, paymentId, 100);
  await synchronizeWallet(payee);
  await runSale(payer, payee, 70);
  await payee.updateSetting("account", { payerLimit: 1 });
  await runSale(payer, payee, 900);

  const days = computeTakings(await listPostingsSince(payee, 0, Date.now()));

  assert.deepEqual(
    days.map((day) => [
      new Date(day.dayMillis).getDate(),
      day.saleCount,
      day.netAmount,
      day.pendingAmount,
      day.refundedAmount,
    ]),
    [
      [16, 2, 470, 70, 100],
      [15, 1, 300, 0, 0],
    ],
  );
});

/** @param {import("#web-wallet/wallet/store.js").Store} store */
async function listDailyAmounts(store) {
  const days = computeTakings(await listPostingsSince(store, 0, Date.now()));
  return days.map((day) => [new Date(day.dayMillis).getDate(), day.netAmount]);
}

test("computeTakings_codePaidAfterMidnightAndNotScanned_countsOnTheDayOfThePayment", async () => {
  const { simulation, payer, payee } = await startMarket();
  simulation.ledger.advanceTime(10.4 * HOUR_MILLIS);
  const request = await requestPayment(payee, 300);
  simulation.ledger.advanceTime(0.2 * HOUR_MILLIS);
  await payRequest(payer, request);
  for (const store of [payer, payee]) await synchronizeWallet(store);

  assert.deepEqual(await listDailyAmounts(payee), [[16, 300]]);
});

test("computeTakings_refundQueuedOverMidnight_leavesTheClosedDayUnchanged", async () => {
  const { simulation, payer, payee } = await startMarket();
  await queueRefund(payee, (await runSale(payer, payee, 300)).paymentId, 100);
  simulation.ledger.advanceTime(11 * HOUR_MILLIS);
  assert.deepEqual(await listDailyAmounts(payee), [[15, 200]]);

  await synchronizeWallet(payee);

  assert.deepEqual(await listDailyAmounts(payee), [[15, 200]]);
});

test("computeTakings_unscannedSecondPaymentOfACode_isNamedAndIsNoSale", async () => {
  const { simulation, payer, payee } = await startMarket();
  const secondPayer = await simulation.enrolPhone();
  await loadMoney(secondPayer, 1000);
  const request = await requestPayment(payee, 300);
  await acceptPayment(payee, requireValue((await payRequest(payer, request)).reply));
  await payRequest(secondPayer, request);
  for (const store of [secondPayer, payee]) await synchronizeWallet(store);

  const [day] = computeTakings(await listPostingsSince(payee, 0, Date.now()));

  assert.deepEqual([day?.saleCount, day?.netAmount, day?.unscannedAmount], [1, 600, 300]);
});

test("computeTakings_saleCancelledOnATillWithoutRefunds_isNotInTheOwnersTotal", async () => {
  const { simulation, payer, payee: owner } = await startMarket();
  const { walletId } = await owner.requireSetting("account");
  const till = await simulation.enrolPhone({
    walletId,
    device: { name: "till", may_refund: false },
  });
  const request = await requestPayment(till, 900);
  await payRequest(payer, request);
  await cancelRequest(till, request.requestId);
  await runSale(payer, till, 90);
  for (const store of [payer, till, owner]) await synchronizeWallet(store);

  const [day] = computeTakings(await listPostingsSince(owner, 0, Date.now()));

  assert.equal(day?.netAmount, 90);
  await synchronizeWallet(owner);
  const { balance } = await simulation.getBankAccount(owner);
  assert.equal(balance, OPENING_BALANCE + 990, "the refund awaits the owner's consent");
});

test("formatCsv_replacementPhone_listsTheEarlierPhonesPurchases", async () => {
  const { simulation, payer, payee } = await startMarket();
  await queueRefund(payee, (await runSale(payer, payee, 300)).paymentId, 100);
  await synchronizeWallet(payee);
  const request = await requestPayment(payee, 50);
  const { reply } = await payRequest(payer, request);
  const { walletId } = await payer.requireSetting("account");
  const replacement = await simulation.enrolPhone({ walletId });
  await synchronizeWallet(replacement);

  await acceptPayment(payee, requireValue(reply));
  for (const store of [payee, replacement]) await synchronizeWallet(store);

  assert.deepEqual((await formatCsv(replacement)).match(/Purchase.*EUR(,[-.\d]+){3}/g)?.sort(), [
    `Purchase,"Wallet ${request.payee.address.slice(0, 16)}","Another phone",Partly refunded,EUR,3.00,1.00,-2.00`,
    `Purchase,"Wallet ${request.payee.address.slice(0, 16)}","Another phone",Settled,EUR,0.50,0.00,-0.50`,
  ]);
  await assert.rejects(payRequest(replacement, request), /on another phone/);
});

test("listRecentPayments_clockCorrectedBackwards_keepsTheOrderOfTheSales", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await loadMoney(payer, 5000);
  // The bank's time is that of a shard's last log entry, so it lags behind the phones' estimates.
  simulation.clockErrorMillis = 900;
  await runSale(payer, payee, 1);
  for (const store of [payer, payee]) await synchronizeWallet(store);
  for (const amount of [2, 3]) await payRequest(payer, await requestPayment(payee, amount));
  await runSale(payer, payee, 4);

  for (const store of [payer, payee]) {
    await synchronizeWallet(store);
    const amounts = (await listRecentPayments(store, 4)).map(({ payment }) => payment.amount);
    assert.deepEqual(amounts, [4, 3, 2, 1]);
  }
});

test("runSale_afterASaleWithAFarLaterTime_recordsTheCurrentTime", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await loadMoney(payer, 5000);
  simulation.clockErrorMillis = HOUR_MILLIS;
  await runSale(payer, payee, 1);
  simulation.clockErrorMillis = 0;

  const { paymentId } = await runSale(payer, payee, 2);

  const record = await payer.database.get("payments", paymentId);
  assert.equal(record?.soldAtMillis, simulation.ledger.nowMillis);
});

const CELLS_BY_NAME = {
  "शर्मा चाय": '"शर्मा चाय"',
  'Tea, "hot"': '"Tea, ""hot"""',
  "=1+1": `"'=1+1"`,
  " @SUM(A1)": `"' @SUM(A1)"`,
  "\u200b-2": `"'-2"`,
  "Tea;+1": `"Tea;'+1"`,
};

for (const [displayName, cell] of Object.entries(CELLS_BY_NAME)) {
  test(`formatCsv_sellerName_staysText: ${displayName}`, async () => {
    const simulation = await Simulation.start();
    const payer = await simulation.enrolPhone();
    await loadMoney(payer, 5000);
    const { paymentId } = await runSale(payer, await simulation.enrolPhone({ displayName }), 1205);

    assert.deepEqual((await formatCsv(payer)).split("\r\n"), [
      "\ufeffDate,Time,Type,Name,Device,Status,Currency,Amount,Refunded,Net,Reference",
      `2027-01-15,13:30:00,Purchase,${cell},"",Unconfirmed,EUR,12.05,0.00,-12.05,${paymentId}`,
      "",
    ]);
  });
}

test("sanitizeName_invisibleCharacters_keepsOnlyJoinersThatAScriptNeeds", () => {
  const names = ["Te\u202ea\u200d\u3164", "क्\u200d\u200dष", "\u200cचाय"];
  assert.deepEqual(names.map(sanitizeName), ["Tea", "क्\u200dष", "चाय"]);
});
