import assert from "node:assert/strict";
import { test } from "node:test";
import { findCurrentSealingKey, verifyBankSignature } from "#web-wallet/protocol/bank-keys.js";
import { encodeHex } from "#web-wallet/protocol/bytes.js";
import { decodeValue } from "#web-wallet/protocol/codec.js";
import * as messages from "#web-wallet/protocol/messages.js";
import { formatMessage, parseMessage } from "#web-wallet/protocol/peer-text.js";
import { openReply, sealPacket, sealReply } from "#web-wallet/protocol/sealing.js";
import { createWalletVerifier, verifyMessage } from "#web-wallet/protocol/signatures.js";
import { encodeRequestSuffix } from "#web-wallet/wallet/gateway.js";
import { createSecret, decodeVector, getVector, KEYS, PAYEE_KEY, PAYER_KEY } from "./fixtures.js";

const { ACKNOWLEDGEMENT, PAYMENT, PAYMENT_REPLY, PAYMENT_REQUEST, REQUEST_CLAIMS, VERDICT } =
  messages;
const payer = createWalletVerifier(KEYS.bankId, PAYER_KEY.publicKey);
const payee = createWalletVerifier(KEYS.bankId, PAYEE_KEY.publicKey);
const request = decodeVector(PAYMENT_REQUEST, "payment_request");
const reply = decodeVector(PAYMENT_REPLY, "payment_reply");
const proof = /** @type {messages.HpkeProof} */ (
  await openReply(KEYS.bankId, createSecret(7), reply)
);
const acknowledgement = decodeVector(ACKNOWLEDGEMENT, "acknowledgement");
const receipt = decodeVector(VERDICT, "receipt");

test("decodeBankKeys_vector_hasItsIdAndKeys", () => {
  assert.equal(KEYS.bankId, getVector("bank_id"));
  assert.deepEqual(findCurrentSealingKey(KEYS, 0), proof.sealingKey);
  assert.equal(KEYS.revocations.length, 1);
});

test("seal_vectorSeeds_reproducesPacketAndReply", async () => {
  assert.equal(encodeHex(await sealPacket(KEYS.bankId, proof)), getVector("packet"));
  assert.deepEqual(await sealReply(request, proof, createSecret(9)), reply);
});

test("verify_vectorSignatures_areValid", async () => {
  const paymentBody = PAYMENT.body.encode(proof.payment);
  assert.ok(await verifyMessage(payer, PAYMENT, proof.payment));
  assert.ok(await verifyMessage(payee, PAYMENT_REQUEST, request));
  assert.ok(await verifyMessage(payee, ACKNOWLEDGEMENT, acknowledgement, paymentBody));
  assert.ok(await verifyBankSignature(KEYS, messages.PAYEE_CERTIFICATE, request.payee));
  assert.ok(await verifyBankSignature(KEYS, messages.ALLOWANCE, proof.allowance));
  assert.ok(await verifyBankSignature(KEYS, VERDICT, receipt));
});

test("verifyMessage_keyOffTheCurveOrZeroSignature_isFalse", async () => {
  const offCurve = createWalletVerifier(KEYS.bankId, "04".repeat(65));
  assert.ok(!(await verifyMessage(offCurve, PAYMENT, proof.payment)));
  assert.ok(
    !(await verifyMessage(payer, PAYMENT, { ...proof.payment, signature: new Uint8Array(64) })),
  );
});

test("encodeRequestSuffix_vectorRequest_verifiesTheToken", async () => {
  const token = Buffer.from(getVector("authorization_header").replace("Offpay ", ""), "base64url");
  const claims = decodeValue(REQUEST_CLAIMS, new Uint8Array(token));
  const suffix = await encodeRequestSuffix("POST", "/v1/example?limit=10", '{"amount":100}');
  assert.equal(claims.requestSequence, 7);
  assert.ok(await verifyMessage(payer, REQUEST_CLAIMS, claims, suffix));
});

test("uploadAndBundle_vectors_holdThePacketAndReceipt", () => {
  const { packets, verdicts } = decodeVector(messages.RELAY_BUNDLE, "relay_bundle");
  const upload = messages.UPLOAD_REQUEST.encode({ packets: [...packets, new Uint8Array()] });
  assert.equal(encodeHex(upload), getVector("upload_request"));
  assert.deepEqual(verdicts, [receipt]);
  assert.deepEqual(decodeVector(messages.UPLOAD_RESPONSE, "upload_response").results, [
    receipt,
    "pending",
    "retry",
  ]);
});

test("parseMessage_anyCaseAndWhitespace_equalsTheVector", () => {
  const text = getVector("acknowledgement_text");
  assert.equal(formatMessage(ACKNOWLEDGEMENT, acknowledgement), text);
  assert.deepEqual(parseMessage(`\ufeff ${text.toLowerCase().replace(/.{20}/g, "$&\r\n")}`), {
    acknowledgement,
  });
});
