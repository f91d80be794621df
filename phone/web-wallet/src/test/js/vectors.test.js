import assert from "node:assert/strict";
import { test } from "node:test";
import { findCurrentSealingKey, verifyBankSignature } from "#web-wallet/protocol/bank-keys.js";
import { decodeHex, encodeHex, encodeUtf8 } from "#web-wallet/protocol/bytes.js";
import { decodeValue, I64 } from "#web-wallet/protocol/codec.js";
import * as messages from "#web-wallet/protocol/messages.js";
import { formatMessage, parseMessage } from "#web-wallet/protocol/peer-text.js";
import { openReply, sealPacket, sealReply } from "#web-wallet/protocol/sealing.js";
import {
  computeMessageHint,
  createWalletVerifier,
  verifyMessage,
} from "#web-wallet/protocol/signatures.js";
import * as sync from "#web-wallet/protocol/sync.js";
import { encodeRequestSuffix } from "#web-wallet/wallet/gateway.js";
import {
  createSecret,
  decodeVector,
  getVector,
  getVectorBytes,
  KEYS,
  NOW_MILLIS,
  PAYEE_KEY,
  PAYER_KEY,
  requireValue,
} from "./fixtures.js";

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

test("relayBundle_vector_holdsThePacketAndReceipt", () => {
  const { packets, verdicts } = decodeVector(messages.RELAY_BUNDLE, "relay_bundle");
  assert.deepEqual([packets, verdicts], [[getVectorBytes("packet")], [receipt]]);
});

const { fingerprints } = decodeVector(messages.DENY_LIST, "deny_list");
const versions = {
  denyList: Number(fingerprints.reduce((sum, hex) => sum ^ BigInt(`0x${hex}`), 0n)),
  identity: await sync.computeIdentityVersion(request.payee),
  allowances: await sync.computeAllowancesVersion([proof.allowance]),
  statement: encodeHex(I64.encode(1250)),
};

test("syncRequest_vectorInputs_reproduceItAndVerifyItsSignature", async () => {
  const holdings = { bankVersion: 7, versions, statementLimit: 256, statementCursor: "120-0-87" };
  /** @type {sync.SyncClaims} */
  const claims = {
    walletId: proof.payment.payer,
    walletKey: PAYER_KEY.publicKey,
    expiresAtMillis: NOW_MILLIS + 30_000,
    readsStatus: true,
    balanceRead: "strong",
  };
  const { signature } = requireValue(decodeVector(sync.SYNC_REQUEST, "sync_request").section);
  const signed = { holdings, claims, signature };
  const hint = await computeMessageHint({ ...claims, ...KEYS }, sync.SIGNED_SECTION, signed);

  const encoded = sync.SYNC_REQUEST.encode({
    packets: [getVectorBytes("packet")],
    tokenCount: 1,
    holdings,
    section: { claims, signature, hint },
    padding: new Uint8Array(),
  });

  assert.equal(encodeHex(encoded), getVector("sync_request"));
  assert.ok(await verifyMessage(payer, sync.SIGNED_SECTION, signed));
});

test("syncResponse_vectors_holdTheirInputs", () => {
  const { tokens, ...response } = decodeVector(sync.SYNC_RESPONSE, "sync_response");
  const bankTimeMillis = NOW_MILLIS;
  assert.equal(tokens.length, 1);
  assert.deepEqual(response, {
    bankVersion: 7,
    retryAfterSeconds: 0,
    results: [receipt],
    refusal: undefined,
    status: {
      bankTimeMillis,
      versions,
      usages: [{ firstSerial: 400, unspentAmount: 8750, decidedCount: 1 }],
    },
    balance: { bankTimeMillis, amount: 500, escrow: 8750, requestSequence: 7, isLowerBound: false },
    updates: new Uint8Array(),
  });
  assert.deepEqual(decodeVector(sync.SYNC_RESPONSE, "sync_refusal"), {
    bankVersion: 7,
    retryAfterSeconds: 2,
    results: ["retry"],
    tokens: [],
    refusal: { code: "request_expired", bankTimeMillis },
    status: undefined,
    balance: undefined,
    updates: encodeUtf8("{}"),
  });
});

test("parseMessage_anyCaseAndWhitespace_equalsTheVector", () => {
  const text = getVector("acknowledgement_text");
  assert.equal(formatMessage(ACKNOWLEDGEMENT, acknowledgement), text);
  assert.deepEqual(parseMessage(`\ufeff ${text.toLowerCase().replace(/.{20}/g, "$&\r\n")}`), {
    acknowledgement,
  });
});

test("decodePayment_timeBeyond53Bits_encodesToTheSameBytes", () => {
  const original = encodeHex(PAYMENT.encode(proof.payment));
  const time = encodeHex(I64.encode(Number(proof.payment.createdAtMillis)));
  for (const extremeTime of ["8000000000000001", "7ffffffffffffffd"]) {
    const changed = original.replace(time, extremeTime);
    const stored = structuredClone(decodeValue(PAYMENT, decodeHex(changed)));

    assert.notEqual(changed, original);
    assert.equal(encodeHex(PAYMENT.encode(stored)), changed);
  }
});
