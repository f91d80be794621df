import assert from "node:assert/strict";
import { test } from "node:test";
import { openDB } from "idb";
import { loadAllowance, removeWallet, synchronizeWallet } from "#web-wallet/wallet/online.js";
import { requestPayment } from "#web-wallet/wallet/payee.js";
import { payRequest } from "#web-wallet/wallet/payer.js";
import { Store } from "#web-wallet/wallet/store.js";
import { createPayee, createPayer, getVector, NOW_MILLIS } from "./fixtures.js";

const ISSUED_ALLOWANCE = { signed_allowance: getVector("allowance") };

/**
 * Replaces `fetch`, and returns the sequence of each allowance request that it receives.
 * @param {import("node:test").TestContext} context
 * @param {{ loadResponses?: Response[], allowances?: unknown[], keySet?: string }} answers
 */
function mockGateway(
  context,
  { loadResponses = [], allowances = [], keySet = getVector("key_set") },
) {
  /** @type {number[]} */
  const sequences = [];
  /** @type {(target: string, options: { method?: string, headers: { Authorization: string } }) => Promise<unknown>} */
  const answerRequest = async (target, { method, headers }) => {
    if (method === "POST") {
      const token = Buffer.from(headers.Authorization.replace("Offpay ", ""), "base64url");
      sequences.push(Number(token.readBigInt64BE(82)));
      return loadResponses.shift();
    }
    if (target.includes("/allowances")) return Response.json({ allowances });
    if (target.includes("/balance"))
      return Response.json({ request_sequence: 6, bank_time_millis: NOW_MILLIS });
    const currency = { code: "EUR", minor_unit_digits: 2 };
    return Response.json({ key_set: keySet, currency, allowance_limits: { max_ceiling: 10_000 } });
  };
  context.mock.method(globalThis, "fetch", answerRequest);
  return sequences;
}

test("loadAllowance_indefiniteAnswers_repeatsOneSequence", async (context) => {
  const failures = [
    new Response("<html>A proxy's page</html>", { status: 408 }),
    Response.json({ code: "overloaded" }, { status: 429 }),
    Response.json({ code: "unavailable" }, { status: 503 }),
  ];
  const sequences = mockGateway(context, {
    loadResponses: [...failures, Response.json(ISSUED_ALLOWANCE)],
  });
  const payer = await createPayer([]);

  for (const message of [/cannot be reached/, /busy/, /unavailable/]) {
    await assert.rejects(loadAllowance(payer, 10_000), message);
  }
  await loadAllowance(payer, 10_000);

  assert.deepEqual(sequences, [7, 7, 7, 7]);
  assert.equal(await payer.database.count("allowances"), 1);
});

test("synchronizeWallet_bankHasSeenMorePayments_stopsSpending", async (context) => {
  mockGateway(context, {
    allowances: [{ allowance: ISSUED_ALLOWANCE, spent: 5, decided_count: 1 }],
  });
  const payer = await createPayer();
  await synchronizeWallet(payer);
  await assert.rejects(
    payRequest(payer, await requestPayment(await createPayee(), 1)),
    /Load money/,
  );
});

test("synchronizeWallet_anotherRootKey_throws", async (context) => {
  mockGateway(context, { keySet: `01${"07".repeat(32)}00000000` });
  await assert.rejects(synchronizeWallet(await createPayer()), /another bank/);
});

test("removeWallet_pendingPayment_throws", async () => {
  const payer = await createPayer();
  await payRequest(payer, await requestPayment(await createPayee(), 1));
  await assert.rejects(removeWallet(payer), /still pending/);
});

test("open_laterSchemaVersion_namesTheCause", async () => {
  (await openDB("later", 2)).close();
  await assert.rejects(
    Store.open("later", () => {}),
    /later version/,
  );
});
