/** Runs each sale as the screens do, with each phone offline, online or connecting at any step. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import { findOpenRequest } from "#web-wallet/wallet/requests.js";
import { cancelSale, closeSale, getCurrentResult, startSale } from "#web-wallet/wallet/sales.js";
import { computeTakings, listPostingsSince } from "#web-wallet/wallet/takings.js";
import { OPENING_BALANCE } from "./fake-ledger.js";
import { requireValue } from "./fixtures.js";
import { loadMoney, startMarket } from "./simulation.js";

/** @import { PaymentReply, PaymentRequest } from "#web-wallet/protocol/messages.js" */
/** @typedef {(stepIndex: number) => boolean} Schedule whether a phone synchronizes after a step */

const ONLINE = () => true;
const OFFLINE = () => false;

/**
 * `sell` opens the price screen, `code AMOUNT` shows a code, `pay` and `cancel` act on the latest
 * code, `scan INDEX RESULT` scans a reply, and `wait MINUTES` advances the time.
 * @type {[name: string, steps: string, expectedTakings: number][]}
 */
const SALES = [
  ["ordinary", "code 350, pay, scan 0 paid, scan 0 repeated_reply", 350],
  ["retypedPrice", "code 350, pay, sell, code 350, scan 0 other_request, cancel", 350],
  [
    "priceRetypedTwice",
    "code 350, pay, sell, code 350, sell, code 350, scan 0 other_request, cancel",
    350,
  ],
  ["priceRetypedLate", "code 350, pay, wait 9, sell, code 350, scan 0 other_request, cancel", 350],
  ["bothCodesPaid", "code 350, pay, sell, code 350, scan 0 other_request, pay, cancel", 350],
  ["paidDuringCorrection", "code 800, sell, pay, code 80, pay, scan 1 paid", 80],
  ["paidAgainAfterRetyping", "code 350, sell, pay, code 350, pay, scan 1 paid", 350],
  ["retypedAndNeverScanned", "code 350, sell, pay, code 350, wait 6", 0],
  ["changedPrice", "code 800, pay, cancel, code 80, pay, scan 1 paid", 80],
  ["cancelled", "code 350, pay, cancel, scan 0 declined", 0],
];

/** @typedef {Awaited<ReturnType<typeof startMarket>>} Market */

/**
 * Returns the seller's takings so far on her phone and at the bank, once both phones have synchronized.
 * @param {Market} market
 * @param {string[]} steps
 * @param {Schedule} payerSchedule
 * @param {Schedule} payeeSchedule
 */
async function runSteps({ simulation, payer, payee }, steps, payerSchedule, payeeSchedule) {
  /** @type {PaymentRequest | undefined} */
  let request;
  /** @type {PaymentReply[]} */
  const replies = [];
  let abandonedId;
  for (const [stepIndex, step] of steps.entries()) {
    const [verb, argument, expectedResult] = step.split(" ");
    if (verb === "sell") {
      abandonedId = (await findOpenRequest(payee))?.request.requestId;
    } else if (verb === "code") {
      request = await startSale(payee, Number(argument), abandonedId);
    } else if (verb === "pay") {
      replies.push(requireValue((await payRequest(payer, requireValue(request))).reply));
    } else if (verb === "scan") {
      const acceptance = await acceptPayment(payee, requireValue(replies[Number(argument)]));
      assert.equal(await getCurrentResult(payee, acceptance), expectedResult, step);
    } else if (verb === "wait") {
      simulation.ledger.advanceTime(60_000 * Number(argument));
    } else {
      const endSale = requireValue({ cancel: cancelSale, close: closeSale }[`${verb}`]);
      await endSale(payee, requireValue(request).requestId);
    }
    if (payerSchedule(stepIndex)) await synchronizeWallet(payer);
    if (payeeSchedule(stepIndex)) await synchronizeWallet(payee);
  }
  for (const store of [payer, payee]) await synchronizeWallet(store);
  const [day] = computeTakings(await listPostingsSince(payee, 0, Date.now()));
  const { balance } = await simulation.getBankAccount(payee);
  return [day?.netAmount ?? 0, balance - OPENING_BALANCE];
}

/**
 * A synchronization changes a sale only once it is paid, and the seller's only once that is uploaded.
 * @param {string[]} steps
 * @returns {[payer: Schedule, payee: Schedule][]}
 */
function listSchedules(steps) {
  /** @type {[Schedule, Schedule][]} */
  const schedules = [
    [OFFLINE, OFFLINE],
    [OFFLINE, ONLINE],
    [ONLINE, OFFLINE],
  ];
  for (let first = steps.indexOf("pay"); first < steps.length; first++) {
    schedules.push([ONLINE, (index) => index === first], [(index) => index >= first, ONLINE]);
  }
  return schedules;
}

for (const [name, text, expectedTakings] of SALES) {
  test(`sale_anySynchronizationSchedule_chargesOnce: ${name}`, async () => {
    const steps = text.split(", ");
    const market = await startMarket();
    await loadMoney(market.payer, 20_000);
    for (const [index, schedules] of listSchedules(steps).entries()) {
      const expectedTotal = (index + 1) * expectedTakings;
      assert.deepEqual(
        await runSteps(market, steps, ...schedules),
        [expectedTotal, expectedTotal],
        `schedule ${index}`,
      );
    }
  });
}

test("getCurrentResult_replyOfAClosedSale_isRepeated", async () => {
  const steps = "code 350, pay, close, sell, code 350, scan 0 repeated_reply".split(", ");

  assert.deepEqual(await runSteps(await startMarket(), steps, ONLINE, ONLINE), [350, 350]);
});
