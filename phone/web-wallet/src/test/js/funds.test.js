/** What the home screen says about loaded money. */

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  describeUnspentMoney,
  isReadyToSpend,
  listUnspentAllowances,
} from "#web-wallet/screens/funds.js";
import { formatTime } from "#web-wallet/ui/text.js";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { HOUR_MILLIS } from "./fake-ledger.js";
import { requireValue } from "./fixtures.js";
import { loadMoney, runSale, startMarket } from "./simulation.js";

/** @param {import("#web-wallet/wallet/store.js").Store} store */
async function describeFunds(store) {
  const context = await store.readContext();
  const records = await listUnspentAllowances(store);
  return records.map((record) => describeUnspentMoney(context, record)).join("\n");
}

test("describeUnspentMoney_restoreThatLosesAKeyReplacement_followsTheBank", async () => {
  const { simulation, payer, payee } = await startMarket();
  await runSale(payer, payee, 100);
  await loadMoney(payer, 500);
  simulation.ledger.advanceTime(HOUR_MILLIS);
  const restoreBackup = simulation.gateway.createBackup();
  const { walletId } = await payer.requireSetting("account");
  const replacement = await simulation.enrolPhone({ walletId });
  await synchronizeWallet(replacement);
  assert.match(await describeFunds(replacement), /^€14.00 was loaded on another phone[^€]*$/);

  await restoreBackup();
  await simulation.replaceKey(payer);
  await assert.rejects(synchronizeWallet(replacement), /no longer accepts/);
  assert.equal(await describeFunds(replacement), "");

  await simulation.replaceKey(replacement);
  await synchronizeWallet(replacement);
  assert.match(await describeFunds(replacement), /^€14.00 was loaded on another phone[^€]*$/);
});

test("isReadyToSpend_onlyTheSerialForUnloadingLeft_isFalse", async () => {
  const { payer, payee } = await startMarket();
  const context = await payer.readContext();
  const record = requireValue((await listUnspentAllowances(payer))[0]);
  const allowance = { ...record.allowance, serialCount: 2 };
  assert.ok(isReadyToSpend(context, { ...record, allowance }));
  await runSale(payer, payee, 1);
  const used = { ...requireValue((await listUnspentAllowances(payer))[0]), allowance };

  assert.ok(!isReadyToSpend(context, used));
  assert.match(describeUnspentMoney(context, used), /allows no more payments/);
});

test("describeUnspentMoney_bankRaisesItsMargin_namesTheNewReturnTime", async () => {
  const { simulation, payer } = await startMarket();
  const { allowance } = requireValue((await listUnspentAllowances(payer))[0]);
  const describeReturn = (/** @type {number} */ marginHours) =>
    `on ${formatTime(allowance.uploadDeadlineMillis + marginHours * HOUR_MILLIS)}.`;
  assert.ok((await describeFunds(payer)).endsWith(describeReturn(24)));

  simulation.gateway.expiryMarginMillis = 72 * HOUR_MILLIS;
  await synchronizeWallet(payer);

  assert.ok((await describeFunds(payer)).endsWith(describeReturn(72)));
});

for (const role of /** @type {const} */ (["payer", "payee"])) {
  test(`synchronizeWallet_${role}TenDaysAfterTheDeadlineWithExpiryStopped_settles`, async () => {
    const market = await startMarket();
    const { ledger } = market.simulation;
    await runSale(market.payer, market.payee, 100);
    ledger.isExpiryStopped = true;
    ledger.advanceTime(18 * 24 * HOUR_MILLIS);

    await synchronizeWallet(market[role]);

    const [record] = await market[role].database.getAll("payments");
    assert.equal(record?.state, "settled");
    assert.equal(ledger.decisions.size, 1);
  });
}
