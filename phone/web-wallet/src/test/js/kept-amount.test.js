/** The amount that synchronizations keep loaded. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setKeptAmount } from "#web-wallet/wallet/kept-amount.js";
import { queueLoad } from "#web-wallet/wallet/loads.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { HOUR_MILLIS, Refusal } from "./fake-ledger.js";
import {
  getSpendableAmount,
  LOST_WRITE_ANSWERS,
  RELIABLE_NETWORK,
  runSale,
  startMarket,
} from "./simulation.js";

/** Returns a market whose payer keeps her 1000 loaded, and has `balance` at the bank. */
async function startKeeping(balance = 5000) {
  const market = await startMarket();
  const account = market.simulation.ledger.getAccount(
    (await market.payer.requireSetting("account")).walletId,
  );
  account.balance = balance;
  await setKeptAmount(market.payer, 1000);
  const readFunds = async () => [await getSpendableAmount(market.payer), account.balance];
  return { ...market, account, readFunds };
}

test("synchronizeWallet_aTenthIsSpent_restoresTheAmountWithoutANotice", async () => {
  const { payer, payee, readFunds } = await startKeeping();
  await runSale(payer, payee, 99);
  await synchronizeWallet(payer);
  assert.deepEqual(await readFunds(), [901, 5000]);

  await runSale(payer, payee, 1);
  await synchronizeWallet(payer);

  assert.deepEqual(await readFunds(), [1000, 4900]);
  assert.equal((await payer.requireSetting("account")).load, undefined);
});

for (const { balance, loadCount } of [
  { balance: 0, loadCount: 2 },
  { balance: 499, loadCount: 2 },
  { balance: 500, loadCount: 1 },
  { balance: 5000, loadCount: 1 },
]) {
  test(`synchronizeWallet_balanceOf${balance}_renewsAtHalfTheLifetimeOnly`, async () => {
    const { simulation, payer, account, readFunds } = await startKeeping(balance);
    let minSpendableAmount = Infinity;
    simulation.network = async (_target, _options, forward) => {
      minSpendableAmount = Math.min(minSpendableAmount, await getSpendableAmount(payer));
      return forward();
    };
    for (let step = 1; step <= 8; step++) {
      simulation.ledger.advanceTime(7 * HOUR_MILLIS);
      await synchronizeWallet(payer);
      assert.deepEqual(await readFunds(), [1000, balance]);
      assert.equal(account.escrows.length, 1 + loadCount * Math.floor(step / 2));
    }
    assert.ok(minSpendableAmount >= 500, `minSpendableAmount is ${minSpendableAmount}`);
  });
}

test("synchronizeWallet_allMoneyHasExpiredOnThePhone_loadsItAgain", async () => {
  const { simulation, payer, readFunds } = await startKeeping(0);
  simulation.ledger.advanceTime(25 * HOUR_MILLIS);

  await synchronizeWallet(payer);

  assert.deepEqual(await readFunds(), [1000, 0]);
});

test("synchronizeWallet_balanceCannotFundAMerge_addsWhatItHasAndUnloadsNothing", async () => {
  const { payer, payee, readFunds } = await startKeeping(200);
  await runSale(payer, payee, 300);

  await synchronizeWallet(payer);

  assert.deepEqual(await readFunds(), [900, 0]);
  assert.equal(await payer.database.count("payments"), 1);
});

test("synchronizeWallet_answerIsLost_loadsOnceAndKeepsTheUsersUnseenOutcome", async () => {
  const { simulation, payer, payee, readFunds } = await startKeeping();
  await queueLoad(payer, 50);
  await synchronizeWallet(payer);
  await runSale(payer, payee, 550);
  simulation.network = LOST_WRITE_ANSWERS;
  await assert.rejects(synchronizeWallet(payer));
  assert.equal(await getSpendableAmount(payer), 500);
  await assert.rejects(queueLoad(payer, 500), /not finished/);
  simulation.network = RELIABLE_NETWORK;

  await synchronizeWallet(payer);

  assert.deepEqual(await readFunds(), [1000, 4450]);
  assert.deepEqual((await payer.requireSetting("account")).load, { state: "loaded", amount: 50 });
});

test("synchronizeWallet_loadIsRefused_triesAgainAfter15Minutes", async () => {
  const { simulation, payer, payee, account, readFunds } = await startKeeping();
  await runSale(payer, payee, 300);
  account.isFrozen = true;
  await synchronizeWallet(payer);
  account.isFrozen = false;

  await synchronizeWallet(payer);
  assert.deepEqual(await readFunds(), [700, 5000]);
  simulation.ledger.advanceTime(HOUR_MILLIS / 4 + 60_000);
  await synchronizeWallet(payer);
  assert.deepEqual(await readFunds(), [1000, 4700]);
});

test("synchronizeWallet_limitRefusesARenewal_unloadsNothing", async () => {
  const { simulation, payer, readFunds } = await startKeeping(0);
  simulation.ledger.advanceTime(14 * HOUR_MILLIS);
  simulation.ledger.issueAllowance = () => {
    throw new Refusal(422, "limit_exceeded");
  };

  await synchronizeWallet(payer);

  assert.deepEqual(await readFunds(), [1000, 0]);
});

for (const code of ["limit_exceeded", "policy_violation"]) {
  test(`synchronizeWallet_mergeGets_${code}_loadsWhatIsMissing`, async () => {
    const { simulation, payer, payee, readFunds } = await startKeeping();
    await runSale(payer, payee, 300);
    const issueAllowance = simulation.ledger.issueAllowance.bind(simulation.ledger);
    simulation.ledger.issueAllowance = (walletId, payerKey, ceiling) => {
      if (ceiling > 500) throw new Refusal(422, code);
      return issueAllowance(walletId, payerKey, ceiling);
    };

    await synchronizeWallet(payer);

    assert.deepEqual(await readFunds(), [1000, 4700]);
  });
}

test("synchronizeWallet_signalEndsAfterTheUnload_leavesHalfAndLaterRenewsAll", async () => {
  const { simulation, payer, payee, account, readFunds } = await startKeeping(0);
  simulation.ledger.advanceTime(14 * HOUR_MILLIS);
  simulation.network = (...call) =>
    (account.balance > 0 ? LOST_WRITE_ANSWERS : RELIABLE_NETWORK)(...call);
  await assert.rejects(synchronizeWallet(payer));
  assert.equal(await getSpendableAmount(payer), 500);
  await runSale(payer, payee, 100);
  simulation.network = RELIABLE_NETWORK;

  await synchronizeWallet(payer);

  simulation.ledger.advanceTime(20 * HOUR_MILLIS);
  assert.deepEqual(await readFunds(), [900, 0]);
});

test("unloadAllowances_keptAmount_endsIt", async () => {
  const { payer, readFunds } = await startKeeping();

  await unloadAllowances(payer);
  await synchronizeWallet(payer);

  assert.deepEqual(await readFunds(), [0, 6000]);
});
