import assert from "node:assert/strict";
import { test } from "node:test";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import fc from "fast-check";
import {
  concatBytes,
  decodeBase32,
  encodeBase32,
  FormatError,
} from "#web-wallet/protocol/bytes.js";
import { decodeValue } from "#web-wallet/protocol/codec.js";
import { derivePublicKey, openCiphertext, sealPlaintext } from "#web-wallet/protocol/hpke.js";
import * as messages from "#web-wallet/protocol/messages.js";
import { parseMessage } from "#web-wallet/protocol/peer-text.js";
import { SYNC_REQUEST, SYNC_RESPONSE } from "#web-wallet/protocol/sync.js";
import { formatAmount, parseAmount } from "#web-wallet/wallet/money.js";
import { WalletError } from "#web-wallet/wallet/wallet-error.js";
import { createSecret, EURO, getVectorBytes, PROPERTY_OPTIONS } from "./fixtures.js";

const secrets = fc.uint8Array({ minLength: 32, maxLength: 32 });
const byteStrings = fc.uint8Array({ maxLength: 800, size: "max" });

test("sealPlaintext_anyInput_equalsHpkeJsAndOpens", async () => {
  const suite = new CipherSuite({
    kem: new DhkemX25519HkdfSha256(),
    kdf: new HkdfSha256(),
    aead: new Aes128Gcm(),
  });
  const inputs = fc.record({
    privateKey: secrets,
    seed: secrets,
    info: fc.uint8Array(),
    aad: byteStrings,
  });
  const property = fc.asyncProperty(inputs, byteStrings, async (input, plaintext) => {
    const recipientKey = await derivePublicKey(input.privateKey);
    const recipientPublicKey = await suite.kem.deserializePublicKey(recipientKey);
    const { enc, ct } = await suite.seal(
      { recipientPublicKey, info: input.info, ekm: input.seed },
      plaintext,
      input.aad,
    );

    const sealed = await sealPlaintext({ ...input, recipientKey }, plaintext);

    assert.deepEqual(sealed, concatBytes(new Uint8Array(enc), new Uint8Array(ct)));
    assert.deepEqual(await openCiphertext(input, sealed), plaintext);
    await assert.rejects(openCiphertext({ ...input, aad: concatBytes(input.aad, [0]) }, sealed));
  });
  await fc.assert(property, PROPERTY_OPTIONS);
});

test("sealPlaintext_lowOrderRecipientKey_throws", async () => {
  const zeros = createSecret(0);
  await assert.rejects(
    sealPlaintext({ recipientKey: zeros, seed: zeros, info: zeros, aad: zeros }, zeros),
  );
});

/** @type {Record<string, import("#web-wallet/protocol/codec.js").Codec<unknown>>} */
const CODECS_BY_VECTOR = {
  allowance: messages.ALLOWANCE,
  payment: messages.PAYMENT,
  payment_request: messages.PAYMENT_REQUEST,
  relay_bundle: messages.RELAY_BUNDLE,
  sync_request: SYNC_REQUEST,
  sync_response: SYNC_RESPONSE,
  sync_refusal: SYNC_RESPONSE,
};

for (const [name, codec] of Object.entries(CODECS_BY_VECTOR)) {
  const original = getVectorBytes(name);

  test(`decodeValue_changedByte_isRefusedOrCanonical: ${name}`, () => {
    const property = fc.property(fc.nat(original.length - 1), fc.nat(255), (index, byte) => {
      const changed = original.with(index, byte);
      try {
        assert.deepEqual(codec.encode(decodeValue(codec, changed)), changed);
      } catch (error) {
        if (!(error instanceof FormatError)) throw error;
      }
    });
    fc.assert(property, { ...PROPERTY_OPTIONS, numRuns: 500 });
  });

  test(`decodeValue_wrongLengthOrVersion_namesTheCause: ${name}`, () => {
    assert.deepEqual(codec.encode(decodeValue(codec, original)), original);
    assert.throws(() => decodeValue(codec, original.slice(0, -1)), /ends after/);
    assert.throws(() => decodeValue(codec, concatBytes(original, [0])), /1 trailing/);
    assert.throws(() => decodeValue(codec, original.with(0, 2)), /unknown version 2/);
  });
}

test("decodeBase32_anyEncoding_roundTrips", () => {
  const property = fc.property(byteStrings, (bytes) =>
    assert.deepEqual(decodeBase32(encodeBase32(bytes)), bytes),
  );
  fc.assert(property, PROPERTY_OPTIONS);
});

test("parseMessage_arbitraryOrOversizedText_throwsFormatError", () => {
  const property = fc.property(fc.string(), (text) =>
    assert.throws(() => parseMessage(`OFFPAY:${text}`), FormatError),
  );
  fc.assert(property, PROPERTY_OPTIONS);
  assert.throws(() => parseMessage("A".repeat(3_000_000)), /the limit is/);
});

test("formatAmount_anyAmount_keepsEveryDigit", () => {
  const amounts = fc.maxSafeNat().filter((amount) => amount >= 1000);
  const property = fc.property(amounts, fc.nat(3), (amount, minorUnitDigits) =>
    assert.equal(
      formatAmount({ code: "EUR", minorUnitDigits }, amount).replace(/\D/g, ""),
      `${amount}`,
    ),
  );
  fc.assert(property, PROPERTY_OPTIONS);
});

test("parseAmount_typedText_isExactOrRefused", () => {
  const amounts = ["12,5", " 12.50", "012.", ".07", "1.15"].map((text) => parseAmount(EURO, text));
  assert.deepEqual(amounts, [1250, 1250, 1200, 7, 115]);
  for (const text of ["", ".", "0", "-1", "1e3", "1,234", "1.2.3", "9".repeat(15)]) {
    assert.throws(() => parseAmount(EURO, text), WalletError, text);
  }
});
