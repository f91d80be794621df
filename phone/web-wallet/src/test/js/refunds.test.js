/** Refunds while a payer's shard is down, or the bank issues no allowances. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { queueRefund } from "#web-wallet/wallet/refunds.js";
import { OPENING_BALANCE } from "./fake-ledger.js";
import { runSale, startMarket } from "./simulation.js";
import { queueLoad } from "#web-wallet/wallet/loads.js";

const createUnavailableResponse = () => Response.json({ code: "unavailable" }, { status: 503 });

async function queueTwoRefunds() {
  const { simulation, payer, payee } = await startMarket();
  const sales = [await runSale(payer, payee, 100), await runSale(payer, payee, 100)];
  await synchronizeWallet(payee);
  for (const { paymentId } of sales) await queueRefund(payee, paymentId, 100);
  return { simulation, payee };
}

test("synchronizeWallet_currentStatementAndOneUnavailableRefund_paysTheOther", async () => {
  const { simulation, payee } = await queueTwoRefunds();
  let refundCount = 0;
  simulation.network = async (target, _options, forward) =>
    target.endsWith("/refunds") && ++refundCount === 1 ? createUnavailableResponse() : forward();

  await Promise.allSettled([synchronizeWallet(payee)]);

  assert.equal((await simulation.getBankAccount(payee)).balance, OPENING_BALANCE + 100);
});

test("synchronizeWallet_loadQueuedDuringAnUnavailableRefund_precedesTheNextRefund", async () => {
  const { simulation, payee } = await queueTwoRefunds();
  simulation.gateway.unavailablePart = "statement";
  /** @type {string[]} */
  const writes = [];
  simulation.network = async (target, _options, forward) => {
    if (target.endsWith("/allowances")) writes.push("load");
    if (!target.endsWith("/refunds")) return forward();
    if (writes.push("refund") === 1) await queueLoad(payee, 100);
    return createUnavailableResponse();
  };

  await Promise.allSettled([synchronizeWallet(payee)]);

  assert.deepEqual(writes.slice(0, 2), ["refund", "load"]);
});

test("synchronizeWallet_loadRefusedAsOverloaded_paysRefundsAndLaterLoadsOnce", async () => {
  const { simulation, payee } = await queueTwoRefunds();
  let isFull = true;
  simulation.network = async (target, _options, forward) =>
    isFull && target.endsWith("/allowances")
      ? Response.json({ code: "overloaded" }, { status: 429 })
      : forward();
  await queueLoad(payee, 50);

  await assert.rejects(synchronizeWallet(payee), /busy/);
  assert.equal((await simulation.getBankAccount(payee)).balance, OPENING_BALANCE);

  isFull = false;
  await synchronizeWallet(payee);
  assert.equal((await simulation.getBankAccount(payee)).balance, OPENING_BALANCE - 50);
});
