/**
 * Opens databases that each schema version wrote. Never change their files: a new version adds a
 * migration, and its own files from `formatDump` of the stores of `writeSampleStores`.
 */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { openDB } from "idb";
import { VERDICT } from "#web-wallet/protocol/messages.js";
import { SCHEMA_VERSION } from "#web-wallet/wallet/migrations.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { listPaymentsSince, listRecentPayments } from "#web-wallet/wallet/payments.js";
import { queueRefund } from "#web-wallet/wallet/refunds.js";
import { EMPTY_BUNDLE, importBundle, listPackets, listVerdicts } from "#web-wallet/wallet/relay.js";
import { findOpenRequest, requestPayment } from "#web-wallet/wallet/requests.js";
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

/** @type {import("../../main/types/schema.js").Load} */
const SENT_LOAD = { state: "sent", amount: 500, ceiling: 500, requestSequence: 2, mergedIds: [] };

let clockMillis = NOW_MILLIS + 60_000;
mock.method(Date, "now", () => clockMillis++);

/**
 * @param {Role} role
 * @param {number} version
 */
function readFixture(role, version) {
  const text = readFileSync(
    new URL(`../resources/${role}-v${version}.json`, import.meta.url),
    "utf8",
  );
  return parseDump(text, (role === "payer" ? PAYER_KEY : PAYEE_KEY).privateKey);
}

/**
 * @param {Role} role
 * @param {number} version
 */
async function openFixture(role, version) {
  return Store.open(await restoreDatabase(readFixture(role, version)), () => {});
}

/** Writes a settled, an accepted and an unconfirmed payment, a carried packet and every setting. */
async function writeSampleStores() {
  const [payer, payee] = [await createPayer(), await createPayee()];
  const payAmount = async (/** @type {number} */ amount) =>
    payRequest(payer, await requestPayment(payee, amount));
  const settled = await payAmount(100);
  for (const { reply } of [settled, await payAmount(200)]) {
    assert.ok(reply);
    await confirmPayment(payer, (await acceptPayment(payee, reply)).acknowledgement);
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
    load: SENT_LOAD,
    balance: { amount: 700, isLowerBound: false, readAtMillis: NOW_MILLIS },
  });
  await payee.updateSetting("account", { payerLimit: 500 });
  await queueRefund(payee, settled.paymentId, 50);
  return { payer, payee };
}

/**
 * Returns `dump` with each primitive value in its rows replaced by the name of its type.
 * @param {import("./database-dump.js").DatabaseDump} dump
 */
function describeFormat(dump) {
  /** @type {(key: string, value: unknown) => unknown} */
  const replaceByType = (key, value) => {
    // This optional field is newer than the fixture, which is frozen.
    if (key === "madeAtMillis") return undefined;
    return typeof value === "object" ? value : typeof value;
  };
  return JSON.parse(formatDump(dump), (key, value) =>
    key === "rows" ? new Set(JSON.parse(JSON.stringify(value, replaceByType))) : value,
  );
}

for (let version = 1; version <= SCHEMA_VERSION; version++) {
  test(`open_version${version}_readsPaymentsPacketsAndVerdicts`, async () => {
    const payee = await openFixture("payee", version);
    const [accepted, settled] = await listRecentPayments(payee, 10);

    assert.deepEqual([accepted?.state, accepted?.payment.amount], ["accepted", 200]);
    assert.deepEqual([settled?.state, settled?.payment.amount], ["settled", 100]);
    assert.deepEqual(await listPaymentsSince(payee, NOW_MILLIS), [settled, accepted]);
    assert.deepEqual(await listPackets(payee), [accepted?.packet, getVectorBytes("packet")]);
    const bundle = { ...EMPTY_BUNDLE, verdicts: await listVerdicts(payee) };
    assert.equal((await importBundle(await openFixture("payer", version), bundle)).settledCount, 1);
  });

  test(`open_version${version}_finishesInterruptedSale`, async () => {
    const [payer, payee] = [
      await openFixture("payer", version),
      await openFixture("payee", version),
    ];
    const request = (await findOpenRequest(payee))?.request;
    assert.ok(request);

    const { reply, payment } = await payRequest(payer, request);

    assert.ok(reply);
    assert.deepEqual([payment.amount, payment.serial], [300, ALLOWANCE_TERMS.firstSerial + 2]);
    assert.equal(
      (await confirmPayment(payer, (await acceptPayment(payee, reply)).acknowledgement)).state,
      "accepted",
    );
  });

  test(`open_version${version}_keepsUsedSerialsAndPayerLimit`, async () => {
    const [payer, payee] = [
      await openFixture("payer", version),
      await openFixture("payee", version),
    ];

    const { reply, payment } = await payRequest(payer, await requestPayment(payee, 301));

    assert.ok(reply);
    assert.equal(payment.serial, ALLOWANCE_TERMS.firstSerial + 3);
    assert.equal((await payer.database.get("allowances", payment.allowanceId))?.spentAmount, 901);
    assert.equal(
      (await acceptPayment(payee, reply)).acknowledgement.status,
      "payer_limit_exceeded",
    );
  });

  test(`open_version${version}_keepsUnansweredLoad`, async () => {
    const payer = await openFixture("payer", version);
    assert.deepEqual((await payer.requireSetting("account")).load, SENT_LOAD);
  });
}

test("open_version1IsOpenInAnotherTab_namesTheCauseUntilItCloses", async () => {
  const earlier = await openDB(await restoreDatabase(readFixture("payer", 1)));
  const openStore = () => Store.open(earlier.name, () => {});
  await assert.rejects(openStore, /Close the other tabs/).finally(() => earlier.close());
  assert.equal(await (await openStore()).database.count("payments"), 3);
});

test("commitChanges_sampleRecords_matchFormatOfLatestFixture", async () => {
  const stores = await writeSampleStores();
  for (const role of /** @type {Role[]} */ (["payer", "payee"])) {
    const dump = await dumpDatabase(stores[role].name);
    assert.deepEqual(describeFormat(dump), describeFormat(readFixture(role, SCHEMA_VERSION)));
  }
});
