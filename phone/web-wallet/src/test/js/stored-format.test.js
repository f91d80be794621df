/**
 * Opens databases that schema version 1 wrote. Never change their files: a new version adds a
 * migration, and its own files from `formatDump` of the stores of `writeSampleStores`.
 */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { VERDICT } from "#web-wallet/protocol/messages.js";
import { acceptPayment, findOpenRequest, requestPayment } from "#web-wallet/wallet/payee.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { listRecentPayments, listSettledPayments } from "#web-wallet/wallet/payments.js";
import { EMPTY_BUNDLE, importBundle, listPackets, listVerdicts } from "#web-wallet/wallet/relay.js";
import { Store } from "#web-wallet/wallet/store.js";
import { dumpDatabase, formatDump, parseDump, restoreDatabase } from "./database-dump.js";
import {
  ALLOWANCE_TERMS,
  createPayee,
  createPayer,
  getVectorBytes,
  NOW_MILLIS,
  PAYEE_KEY,
  PAYER_KEY,
  signAsBank,
} from "./fixtures.js";

/** @typedef {"payer" | "payee"} Role */

let clockMillis = NOW_MILLIS + 60_000;
mock.method(Date, "now", () => clockMillis++);

/** @param {Role} role */
function readFixture(role) {
  const text = readFileSync(new URL(`../resources/${role}-v1.json`, import.meta.url), "utf8");
  return parseDump(text, (role === "payer" ? PAYER_KEY : PAYEE_KEY).privateKey);
}

/** @param {Role} role */
async function openFixture(role) {
  return Store.open(await restoreDatabase(readFixture(role)), () => {});
}

/** Writes a settled, an accepted and an unconfirmed payment, a carried packet and every setting. */
async function writeSampleStores() {
  const [payer, payee] = [await createPayer(), await createPayee()];
  const payAmount = async (/** @type {number} */ amount) =>
    payRequest(payer, await requestPayment(payee, amount));
  const settled = await payAmount(100);
  for (const { reply } of [settled, await payAmount(200)]) {
    assert.ok(reply);
    await confirmPayment(payer, await acceptPayment(payee, reply));
  }
  await payAmount(300);
  const receipt = await signAsBank(VERDICT, {
    subjectType: "payment",
    subject: settled.paymentId,
    outcome: "settled",
    decidedAtMillis: NOW_MILLIS,
    signingKeyId: 1,
  });
  await importBundle(payee, {
    ...EMPTY_BUNDLE,
    verdicts: [receipt],
    packets: [getVectorBytes("packet")],
  });
  await payer.updateSetting("account", {
    requestSequence: 2,
    pendingLoad: '{"ceiling":500}',
    balance: { amount: 700, isLowerBound: false, readAtMillis: NOW_MILLIS },
  });
  await payee.updateSetting("account", { payerLimit: 500 });
  return { payer, payee };
}

/**
 * Returns `dump` with each primitive value in its rows replaced by the name of its type.
 * @param {import("./database-dump.js").DatabaseDump} dump
 */
function describeFormat(dump) {
  /** @type {(key: string, value: unknown) => unknown} */
  const replaceByType = (_, value) => (typeof value === "object" ? value : typeof value);
  return JSON.parse(formatDump(dump), (key, value) =>
    key === "rows" ? new Set(JSON.parse(JSON.stringify(value, replaceByType))) : value,
  );
}

test("open_version1_readsPaymentsPacketsAndVerdicts", async () => {
  const payee = await openFixture("payee");
  const [accepted, settled] = await listRecentPayments(payee, 10);

  assert.deepEqual([accepted?.state, accepted?.payment.amount], ["accepted", 200]);
  assert.deepEqual([settled?.state, settled?.payment.amount], ["settled", 100]);
  assert.deepEqual(await listSettledPayments(payee, NOW_MILLIS), [settled]);
  assert.deepEqual(await listPackets(payee), [accepted?.packet, getVectorBytes("packet")]);
  const bundle = { ...EMPTY_BUNDLE, verdicts: await listVerdicts(payee) };
  assert.equal((await importBundle(await openFixture("payer"), bundle)).settledCount, 1);
});

test("open_version1_finishesInterruptedSale", async () => {
  const [payer, payee] = [await openFixture("payer"), await openFixture("payee")];
  const request = await findOpenRequest(payee, 0);
  assert.ok(request);

  const { reply, payment } = await payRequest(payer, request);

  assert.ok(reply);
  assert.deepEqual([payment.amount, payment.serial], [300, ALLOWANCE_TERMS.firstSerial + 2]);
  assert.equal((await confirmPayment(payer, await acceptPayment(payee, reply))).state, "accepted");
});

test("open_version1_keepsUsedSerialsAndPayerLimit", async () => {
  const [payer, payee] = [await openFixture("payer"), await openFixture("payee")];

  const { reply, payment } = await payRequest(payer, await requestPayment(payee, 301));

  assert.ok(reply);
  assert.equal(payment.serial, ALLOWANCE_TERMS.firstSerial + 3);
  assert.equal((await payer.database.get("allowances", payment.allowanceId))?.spentAmount, 901);
  assert.equal((await acceptPayment(payee, reply)).status, "payer_limit_exceeded");
});

test("commitChanges_sampleRecords_matchFormatOfLatestFixture", async () => {
  const stores = await writeSampleStores();
  for (const role of /** @type {Role[]} */ (["payer", "payee"])) {
    const dump = await dumpDatabase(stores[role].database.name);
    assert.deepEqual(describeFormat(dump), describeFormat(readFixture(role)));
  }
});
