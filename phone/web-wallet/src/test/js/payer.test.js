import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { sumPayments } from "#web-wallet/wallet/money.js";
import { ACKNOWLEDGEMENT, PAYMENT, PAYMENT_REQUEST } from "#web-wallet/protocol/messages.js";
import { signMessage } from "#web-wallet/protocol/signatures.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { requestPayment } from "#web-wallet/wallet/requests.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { writeCounter } from "#web-wallet/wallet/serial-counter.js";
import { WalletError } from "#web-wallet/wallet/wallet-error.js";
import {
  ALLOWANCE_TERMS,
  createPayee,
  createPayer,
  KEYS,
  NOW_MILLIS,
  PAYEE_KEY,
  PROPERTY_OPTIONS,
} from "./fixtures.js";

/** @param {Partial<import("#web-wallet/protocol/messages.js").PaymentRequest>} changes */
async function createRequest(changes = {}) {
  const request = await requestPayment(await createPayee(), 100);
  return signMessage({ ...PAYEE_KEY, bankId: KEYS.bankId }, PAYMENT_REQUEST, {
    ...request,
    ...changes,
  });
}

test("payRequest_anyRequestsWithRepeats_paysOnceWithinTheAllowance", async () => {
  const amountLists = fc.array(fc.integer({ min: 1, max: 6000 }), { maxLength: 8 });
  const property = fc.asyncProperty(amountLists, async (amounts) => {
    const [payer, payee] = [await createPayer([{ serialCount: 4 }]), await createPayee()];
    const model = { usedSerialCount: 0, spentAmount: 0 };
    for (const amount of amounts) {
      const request = await requestPayment(payee, amount);
      if (model.usedSerialCount === 4 || amount > Math.min(5000, 10_000 - model.spentAmount)) {
        await assert.rejects(payRequest(payer, request), WalletError);
        continue;
      }
      const record = await payRequest(payer, request);
      assert.deepEqual(await payRequest(payer, request), record);
      assert.ok(record.reply);
      assert.equal((await acceptPayment(payee, record.reply)).acknowledgement.status, "accepted");
      assert.deepEqual(
        (await payee.database.get("payments", record.paymentId))?.packet,
        record.packet,
      );
      model.usedSerialCount++;
      model.spentAmount += amount;
    }
    assert.equal(sumPayments(await payer.database.getAll("payments")), model.spentAmount);
  });
  await fc.assert(property, { ...PROPERTY_OPTIONS, numRuns: 25 });
});

test("payRequest_lastSerialOfAnUnloadableAllowance_throws", async () => {
  const payer = await createPayer([{ allowanceId: "04".repeat(16), serialCount: 2 }]);
  (await payer.database.getAll("allowances")).forEach(writeCounter);
  await payRequest(payer, await createRequest());
  await assert.rejects(payRequest(payer, await createRequest()), /that one load allows/);
});

test("payRequest_invalidRequest_throwsAndSpendsNothing", async () => {
  const payer = await createPayer();
  const valid = await createRequest();
  const renamed = await createRequest({ payee: { ...valid.payee, displayName: "Tax office" } });
  const late = await createRequest({ createdAtMillis: ALLOWANCE_TERMS.expiresAtMillis + 1 });
  await assert.rejects(payRequest(payer, { ...valid, amount: 1 }), /invalid signature/);
  await assert.rejects(payRequest(payer, renamed), /invalid signature/);
  await assert.rejects(payRequest(payer, late), /seller's clock/);
  await assert.rejects(payRequest(payer, { ...valid, bankId: "00".repeat(16) }), /another bank/);
  await assert.rejects(payRequest(await createPayee(), valid), /your own code/);
  assert.equal(await payer.database.count("payments"), 0);
});

test("payRequest_paidIdWithAnotherAmount_throws", async () => {
  const payer = await createPayer();
  const { requestId } = (await payRequest(payer, await createRequest())).payment;
  await assert.rejects(
    payRequest(payer, await createRequest({ requestId, amount: 200 })),
    /another seller or price/,
  );
});

test("payRequest_severalAllowances_usesTheFirstUnexpiredToExpire", async () => {
  const payer = await createPayer([
    { allowanceId: "01".repeat(16), expiresAtMillis: NOW_MILLIS - 1 },
    { allowanceId: "02".repeat(16) },
    { allowanceId: "03".repeat(16), expiresAtMillis: NOW_MILLIS + 3_600_000 },
  ]);
  assert.equal(
    (await payRequest(payer, await createRequest())).payment.allowanceId,
    "03".repeat(16),
  );
});

test("payRequest_failingWrite_storesNothing", async (context) => {
  const [payer, request] = [await createPayer(), await createRequest()];
  const { mock } = context.mock.method(globalThis.IDBObjectStore.prototype, "put");
  // The second put, of the allowance, follows the payment's add.
  mock.mockImplementationOnce(() => {
    throw new DOMException("full", "QuotaExceededError");
  }, 1);
  await assert.rejects(payRequest(payer, request), { name: "QuotaExceededError" });
  assert.equal(await payer.database.count("payments"), 0);
  assert.equal((await payRequest(payer, request)).payment.serial, ALLOWANCE_TERMS.firstSerial);
});

test("confirmPayment_declineOrLaterAcceptance_isRecorded", async () => {
  const [payer, payee] = [await createPayer(), await createPayee()];
  await payee.updateSetting("account", { payerLimit: 1 });
  const request = await requestPayment(payee, 100);
  const { reply, payment } = await payRequest(payer, request);
  assert.ok(reply);
  const { acknowledgement: refusal } = await acceptPayment(payee, reply);

  await assert.rejects(confirmPayment(payer, { ...refusal, status: "accepted" }), /did not sign/);
  assert.equal((await confirmPayment(payer, refusal)).state, "declined");
  await assert.rejects(payRequest(payer, request), /has declined/);
  // Release 0.4.0 could accept a payment that it had declined.
  const acceptance = await signMessage(
    { ...PAYEE_KEY, bankId: KEYS.bankId },
    ACKNOWLEDGEMENT,
    { ...refusal, status: "accepted" },
    PAYMENT.body.encode(payment),
  );
  assert.equal((await confirmPayment(payer, acceptance)).state, "accepted");
  assert.equal((await confirmPayment(payer, refusal)).state, "accepted");
});
