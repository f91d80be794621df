import assert from "node:assert/strict";
import { createECDH } from "node:crypto";
import { test } from "node:test";
import fc from "fast-check";
import { decodeHex, encodeHex } from "#web-wallet/protocol/bytes.js";
import { ALLOWANCE, PAYMENT_REPLY, PAYMENT_REQUEST } from "#web-wallet/protocol/messages.js";
import { computeParityHint } from "#web-wallet/protocol/parity-hint.js";
import {
  decodePacketHeader,
  openReply,
  sealPacket,
  sealReply,
} from "#web-wallet/protocol/sealing.js";
import {
  createTicketProof,
  decodeTicketBook,
  TICKET_FLAG,
  TICKET_PROOF,
  verifyTicket,
} from "#web-wallet/protocol/tickets.js";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { EMPTY_BUNDLE, importBundle } from "#web-wallet/wallet/relay.js";
import { issueTicketBook } from "./fake-tickets.js";
import { createSecret, decodeVector, getVector, KEYS, requireValue } from "./fixtures.js";
import { computeTotals, loadMoney, runSale, Simulation } from "./simulation.js";

const ORDER = 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n;

const allowance = decodeVector(ALLOWANCE, "allowance");
const proof = decodeVector(TICKET_PROOF, "ticket_proof");
const book = requireValue(
  await decodeTicketBook(KEYS, allowance, decodeHex(getVector("ticket_book"))),
);

async function startPhones() {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await loadMoney(payer, 1000);
  const payAndGetKeyId = async () => {
    const { result, paymentId } = await runSale(payer, payee, 1);
    const packet = (await payee.database.get("payments", paymentId))?.packet;
    assert.equal(result, "paid");
    assert.deepEqual(packet, (await payer.database.get("payments", paymentId))?.packet);
    return decodePacketHeader(requireValue(packet)).sealingKeyId;
  };
  return { gateway: simulation.gateway, payer, payee, payAndGetKeyId };
}

test("tickets_vectorInputs_reproduceBookProofPacketAndReply", async () => {
  const { payment, signingKey, nonce } = proof;
  const created = await createTicketProof(KEYS.bankId, book, {
    payment,
    allowance,
    signingKey,
    nonce,
  });
  const reply = await sealReply(
    decodeVector(PAYMENT_REQUEST, "payment_request"),
    created,
    createSecret(10),
  );
  assert.equal(encodeHex(await issueTicketBook(allowance, 2)), getVector("ticket_book"));
  assert.equal(encodeHex(TICKET_PROOF.encode(created)), getVector("ticket_proof"));
  assert.equal(encodeHex(await sealPacket(KEYS.bankId, created)), getVector("ticket_packet"));
  assert.deepEqual(reply, decodeVector(PAYMENT_REPLY, "ticket_reply"));
  assert.ok(await verifyTicket(KEYS, proof));
  assert.deepEqual(await openReply(KEYS.bankId, createSecret(7), reply), proof);
});

test("acceptPayment_ticketOfAnotherSerial_isInvalidSignature", async () => {
  const { payer, payee } = await startPhones();
  const record = requireValue((await payer.database.getAll("allowances"))[0]);
  requireValue(record.ticketBook).tickets.copyWithin(0, 32);
  await payer.commitChanges({}, (transaction) => [
    transaction.objectStore("allowances").put(record),
  ]);
  assert.equal((await runSale(payer, payee, 1)).acknowledgement.status, "invalid_signature");
});

test("computeParityHint_knownNonce_isThePrefixOfItsCompressedPoint", () => {
  const toHex = (/** @type {bigint} */ value) => value.toString(16).padStart(64, "0");
  const multiplyGenerator = (/** @type {bigint} */ scalar) => {
    const key = createECDH("prime256v1");
    key.setPrivateKey(toHex(scalar), "hex");
    return key;
  };
  const scalars = fc.bigInt(2n ** 128n, ORDER - 2n ** 128n);
  const property = fc.property(scalars, scalars, scalars, (privateKey, nonce, s) => {
    const point = multiplyGenerator(nonce).getPublicKey("hex", "compressed");
    const r = BigInt(`0x${point.slice(2)}`);
    const digest = toHex((s * nonce + (ORDER - r) * privateKey) % ORDER);
    const publicKey = multiplyGenerator(privateKey).getPublicKey("hex");
    assert.equal(computeParityHint(publicKey, digest, toHex(r) + toHex(s)), Number(point[1]));
    assert.equal(computeParityHint(publicKey, digest, toHex(r) + toHex(s + 1n)), 0);
  });
  fc.assert(property, { seed: 1, numRuns: 50, unbiased: true });
});

test("synchronizeWallet_policyOffThenOn_dropsThenFetchesTickets", async () => {
  const { gateway, payer, payAndGetKeyId } = await startPhones();
  assert.equal(await payAndGetKeyId(), TICKET_FLAG | 1);
  for (const isEnabled of [false, true]) {
    gateway.issuesTickets = isEnabled;
    await synchronizeWallet(payer);
    assert.equal(await payAndGetKeyId(), isEnabled ? TICKET_FLAG | 1 : 1);
  }
});

test("payRequest_sealingKeyRevoked_usesHpkeUntilSynchronization", async () => {
  const { gateway, payer, payAndGetKeyId } = await startPhones();
  await gateway.revokeKey("sealing");
  const { certificates, revocations } = gateway;
  await importBundle(payer, { ...EMPTY_BUNDLE, certificates, revocations });
  assert.equal(await payAndGetKeyId(), 2);
  await synchronizeWallet(payer);
  assert.equal(await payAndGetKeyId(), TICKET_FLAG | 2);
});

test("synchronizeWallet_ticketAnsweredAsTampered_settlesWithHpke", async () => {
  const { gateway, payee, payAndGetKeyId } = await startPhones();
  await payAndGetKeyId();
  gateway.opensTickets = false;
  await synchronizeWallet(payee);
  assert.equal((await computeTotals(payee, "received")).settled, 1);
});
