import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes, generateBytes } from "#web-wallet/protocol/bytes.js";
import { RELAY_BUNDLE, VERDICT } from "#web-wallet/protocol/messages.js";
import { computeDigest } from "#web-wallet/protocol/signatures.js";
import { createQrBundles } from "#web-wallet/wallet/bundles.js";
import { createClock } from "#web-wallet/wallet/clock.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { requestPayment } from "#web-wallet/wallet/requests.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import {
  EMPTY_BUNDLE,
  importBundle,
  listPackets,
  listVerdicts,
  MAX_CARRIED_COUNT,
} from "#web-wallet/wallet/relay.js";
import {
  createCarrier,
  createPayee,
  createPayer,
  decodeVector,
  getVectorBytes,
  KEYS,
  NOW_MILLIS,
  signAsBank,
} from "./fixtures.js";

/** @import { RelayBundle, Verdict } from "#web-wallet/protocol/messages.js" */
/** @import { Store } from "#web-wallet/wallet/store.js" */

const packet = getVectorBytes("packet");
const receipt = decodeVector(VERDICT, "receipt");

const createDamagedCopy = () => concatBytes(packet.slice(0, -16), generateBytes(16));
const signVerdict = (/** @type {Partial<Verdict>} */ changes) =>
  signAsBank(VERDICT, { ...receipt, ...changes });
const importItems = (/** @type {Store} */ store, /** @type {Partial<RelayBundle>} */ items) =>
  importBundle(store, { ...EMPTY_BUNDLE, ...items });

test("importBundle_damagedCopyOrForgedReceipt_keepsTheIntactPacket", async () => {
  const carrier = await createCarrier();
  const damaged = createDamagedCopy();
  await importItems(carrier, { packets: [damaged, packet, packet] });
  const rejection = await signVerdict({
    subjectType: "packet",
    subject: await computeDigest(damaged),
    outcome: "tampered",
  });

  const counts = await importItems(carrier, {
    verdicts: [rejection, { ...receipt, decidedAtMillis: 1 }],
  });

  assert.equal(counts.invalidVerdictCount, 1);
  assert.deepEqual(await listPackets(carrier), [packet]);
});

test("importBundle_receipt_deletesThePacketAndRefusesItsCopies", async () => {
  const carrier = await createCarrier();
  await importItems(carrier, { packets: [packet] });
  await importItems(carrier, { verdicts: [receipt] });
  await importItems(carrier, {
    packets: [packet],
    verdicts: [await signVerdict({ outcome: "retired" })],
  });
  assert.deepEqual(await listPackets(carrier), []);
  assert.deepEqual(await listVerdicts(carrier), [receipt]);
});

test("importBundle_bankTimePastTheDropDay_carriesPacketsUntilTheStoreIsFull", async () => {
  const carrier = await createCarrier();
  await carrier.updateSetting("bank", createClock(2 * NOW_MILLIS));
  await importItems(carrier, { packets: [packet] });
  assert.deepEqual(await listPackets(carrier), [packet]);

  const packets = Array.from({ length: MAX_CARRIED_COUNT }, createDamagedCopy);
  assert.equal((await importItems(carrier, { packets })).packetCount, MAX_CARRIED_COUNT);
  assert.equal((await listPackets(carrier)).length, MAX_CARRIED_COUNT);
});

test("importBundle_fullStoreAndFastClock_replacesNoPacket", async (context) => {
  const carrier = await createCarrier();
  const packets = Array.from({ length: MAX_CARRIED_COUNT }, createDamagedCopy);
  await importItems(carrier, { packets });
  context.mock.method(Date, "now", () => 2 * NOW_MILLIS);

  const counts = await importItems(carrier, { packets: [packet] });

  assert.equal(counts.refusedPacketCount, 1);
});

test("importBundle_fullStore_refusesPacketsAndEvictsVerdicts", async () => {
  const carrier = await createCarrier();
  const packets = Array.from({ length: MAX_CARRIED_COUNT }, createDamagedCopy);
  const verdicts = await Promise.all(
    [packet, ...packets].map(async (item) => signVerdict({ subject: await computeDigest(item) })),
  );
  await importItems(carrier, { packets: [packet], verdicts: verdicts.slice(0, 1) });

  const counts = await importItems(carrier, { packets, verdicts: verdicts.slice(1) });

  assert.equal(counts.refusedPacketCount, 1);
  assert.ok(await carrier.database.get("packets", await computeDigest(packet)));
  assert.equal((await listVerdicts(carrier)).length, MAX_CARRIED_COUNT);
});

test("importBundle_verdictsOnOwnPayment_keepTheFinalOne", async () => {
  const [payer, payee] = [await createPayer(), await createPayee()];
  const { paymentId: subject, reply } = await payRequest(payer, await requestPayment(payee, 100));
  const states = [];
  for (const outcome of /** @type {const} */ (["retired", "settled", "retired"])) {
    await importItems(payer, { verdicts: [await signVerdict({ subject, outcome })] });
    states.push((await payer.database.get("payments", subject))?.state);
  }
  assert.deepEqual(states, ["unresolved", "settled", "settled"]);

  await importItems(payee, { verdicts: await listVerdicts(payer) });
  assert.ok(reply);
  await acceptPayment(payee, reply);
  assert.equal((await payee.database.get("payments", subject))?.state, "settled");
});

test("createQrBundles_manyItems_areSmallAndVerifyInAnyOrder", async () => {
  const packets = Array.from({ length: 11 }, createDamagedCopy);
  const verdicts = await Promise.all(
    packets.map(async (item) => signVerdict({ subject: await computeDigest(item) })),
  );
  const carrier = await createCarrier();
  await carrier.updateSetting("bank", { keys: { ...KEYS, certificates: [] } });

  for (const bundle of createQrBundles(KEYS, { packets, verdicts, revocations: [] }).reverse()) {
    assert.ok(RELAY_BUNDLE.encode(bundle).length <= getVectorBytes("payment_reply").length);
    await importBundle(carrier, bundle);
  }

  assert.equal((await listPackets(carrier)).length, 11);
  assert.equal((await listVerdicts(carrier)).length, 11);
});
