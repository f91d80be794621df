import assert from "node:assert/strict";
import { test } from "node:test";
import { generateBytes } from "#web-wallet/protocol/bytes.js";
import {
  ALLOWANCE,
  KEY_CERTIFICATE,
  PAYMENT,
  HPKE_PROOF,
  VERDICT,
} from "#web-wallet/protocol/messages.js";
import { sealReply } from "#web-wallet/protocol/sealing.js";
import { signMessage } from "#web-wallet/protocol/signatures.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { requestPayment } from "#web-wallet/wallet/requests.js";
import { EMPTY_BUNDLE, importBundle, listPackets } from "#web-wallet/wallet/relay.js";
import {
  createPayee,
  createSecret,
  decodeVector,
  KEYS,
  NOW_MILLIS,
  PAYEE_KEY,
  PAYER_KEY,
  signAsBank,
} from "./fixtures.js";

/** @import { Allowance, Payment, HpkeProof, PaymentRequest } from "#web-wallet/protocol/messages.js" */

/** @typedef {{ payment?: Partial<Payment>, allowance?: Partial<Allowance>, proof?: Partial<HpkeProof>, paymentKey?: CryptoKey }} Changes */

const AMOUNT = 1250;
const MINUTE_MILLIS = 60_000;
const validProof = decodeVector(HPKE_PROOF, "payment_proof");
const { signingKey, sealingKey } = validProof;

/**
 * Returns the reply of a modified wallet.
 * @param {PaymentRequest} request
 * @param {Changes} changes
 */
async function createReply(request, changes = {}) {
  const signer = { bankId: KEYS.bankId, privateKey: changes.paymentKey ?? PAYER_KEY.privateKey };
  const body = {
    ...validProof.payment,
    requestId: request.requestId,
    createdAtMillis: 1,
    ...changes.payment,
  };
  const payment = await signMessage(signer, PAYMENT, body);
  const allowance = await signAsBank(ALLOWANCE, { ...validProof.allowance, ...changes.allowance });
  return sealReply(
    request,
    { ...validProof, payment, allowance, ...changes.proof },
    generateBytes(32),
  );
}

/**
 * @param {import("#web-wallet/wallet/store.js").Store} payee
 * @param {Changes} changes
 */
async function runSale(payee, changes = {}) {
  const reply = await createReply(await requestPayment(payee, AMOUNT), changes);
  return (await acceptPayment(payee, reply)).acknowledgement.status;
}

/** @param {import("#web-wallet/wallet/store.js").Store} store */
async function listStates({ database }) {
  return (await database.getAllFromIndex("payments", "state")).map((record) => record.state);
}

const expiringSigningKey = await signAsBank(KEY_CERTIFICATE, {
  ...signingKey,
  keyId: 8,
  notAfterMillis: NOW_MILLIS,
});

/** @type {Record<string, Record<string, Changes>>} */
const CASES_BY_STATUS = {
  accepted: {
    firstSerial: { payment: { serial: 400 } },
    lastSerial: { payment: { serial: 599 } },
    amountAtBothLimits: { allowance: { ceiling: AMOUNT, maxPaymentAmount: AMOUNT } },
    expiredWithinTolerance: { allowance: { expiresAtMillis: NOW_MILLIS - 14 * MINUTE_MILLIS } },
    newerSigningKey: {
      allowance: { signingKeyId: 9 },
      proof: { signingKey: await signAsBank(KEY_CERTIFICATE, { ...signingKey, keyId: 9 }) },
    },
  },
  request_mismatch: {
    otherAmount: { payment: { amount: AMOUNT - 1 } },
    otherPayee: { payment: { payee: "00".repeat(26) } },
    otherRequest: { payment: { requestId: "00".repeat(16) } },
  },
  invalid_signature: {
    otherPaymentKey: { paymentKey: PAYEE_KEY.privateKey },
    changedAllowance: { proof: { allowance: { ...validProof.allowance, ceiling: 99_999 } } },
    changedSealingKey: { proof: { sealingKey: { ...sealingKey, publicKey: createSecret(9) } } },
    changedSigningKey: { proof: { signingKey: { ...signingKey, publicKey: createSecret(9) } } },
    revokedSigningKey: {
      allowance: { signingKeyId: 0 },
      proof: { signingKey: await signAsBank(KEY_CERTIFICATE, { ...signingKey, keyId: 0 }) },
    },
    expiringSigningKey: {
      allowance: { signingKeyId: 8 },
      proof: { signingKey: expiringSigningKey },
    },
    expiringSealingKey: {
      proof: {
        sealingKey: await signAsBank(KEY_CERTIFICATE, {
          ...sealingKey,
          notAfterMillis: NOW_MILLIS,
        }),
      },
    },
  },
  outside_allowance: {
    otherWallet: { payment: { payer: "00".repeat(8) } },
    otherAllowance: { payment: { allowanceId: "00".repeat(16) } },
    otherPayerKey: { allowance: { payerKey: PAYEE_KEY.publicKey } },
    serialBelowRange: { payment: { serial: 399 } },
    serialAboveRange: { payment: { serial: 600 } },
    overMaxPayment: { allowance: { maxPaymentAmount: AMOUNT - 1 } },
    overCeiling: { allowance: { ceiling: AMOUNT - 1 } },
  },
  expired: {
    createdAfterExpiry: { payment: { createdAtMillis: validProof.allowance.expiresAtMillis + 1 } },
    pastTolerance: { allowance: { expiresAtMillis: NOW_MILLIS - 16 * MINUTE_MILLIS } },
    pastDeadline: {
      allowance: { expiresAtMillis: NOW_MILLIS - 1, uploadDeadlineMillis: NOW_MILLIS - 1 },
    },
  },
};

for (const [status, cases] of Object.entries(CASES_BY_STATUS)) {
  for (const [condition, changes] of Object.entries(cases)) {
    test(`acceptPayment_${condition}_${status}`, async () => {
      const payee = await createPayee();
      assert.equal(await runSale(payee, changes), status);
      const isOwnSale = status !== "request_mismatch";
      assert.deepEqual(
        await listStates(payee),
        isOwnSale ? [status === "accepted" ? "accepted" : "declined"] : [],
      );
      assert.equal((await listPackets(payee)).length, status === "accepted" ? 1 : 0);
    });
  }
}

test("acceptPayment_secondReplyToOneRequest_isStoredAsDeclined", async () => {
  const payee = await createPayee();
  const request = await requestPayment(payee, AMOUNT);
  const statuses = [];
  for (const serial of [400, 400, 401]) {
    statuses.push(
      (await acceptPayment(payee, await createReply(request, { payment: { serial } })))
        .acknowledgement.status,
    );
  }
  assert.deepEqual(statuses, ["accepted", "already_accepted", "request_already_paid"]);
  assert.deepEqual(await listStates(payee), ["accepted", "declined"]);
});

test("acceptPayment_expiringKeyWithAnotherCertificate_isInvalid", async () => {
  const payee = await createPayee();
  await importBundle(payee, { ...EMPTY_BUNDLE, certificates: [expiringSigningKey] });
  assert.equal(await runSale(payee, { allowance: { signingKeyId: 8 } }), "invalid_signature");
});

test("acceptPayment_reusedSerialOrExhaustedCeiling_isDoubleSpend", async () => {
  const payee = await createPayee();
  const statuses = [];
  for (const serial of [400, 400, 401, 402]) {
    statuses.push(
      await runSale(payee, { payment: { serial }, allowance: { ceiling: 2 * AMOUNT } }),
    );
  }
  assert.deepEqual(statuses, ["accepted", "double_spend", "accepted", "double_spend"]);
});

test("acceptPayment_afterARejectionUnderTheAllowance_isDoubleSpend", async () => {
  const payee = await createPayee();
  await runSale(payee);
  const [subject = ""] = await payee.database.getAllKeys("payments");
  const verdict = await signAsBank(VERDICT, {
    ...decodeVector(VERDICT, "receipt"),
    subject,
    outcome: "overspend",
  });
  await importBundle(payee, { ...EMPTY_BUNDLE, verdicts: [verdict] });
  assert.equal(await runSale(payee, { payment: { serial: 404 } }), "double_spend");
});

test("acceptPayment_overThePayerLimit_isDeclined", async () => {
  const payee = await createPayee();
  await payee.updateSetting("account", { payerLimit: AMOUNT });
  assert.equal(await runSale(payee), "accepted");
  assert.equal(await runSale(payee, { payment: { serial: 404 } }), "payer_limit_exceeded");
});

test("acceptPayment_damagedOrForeignReply_throws", async () => {
  const payee = await createPayee();
  const reply = await createReply(await requestPayment(payee, AMOUNT));
  await assert.rejects(
    acceptPayment(payee, { ...reply, sealedProof: reply.sealedProof.toReversed() }),
    /damaged/,
  );
  await assert.rejects(acceptPayment(await createPayee(), reply), /another seller/);
});
