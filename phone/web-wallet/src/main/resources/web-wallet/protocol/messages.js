/** The message tables of docs/integration/protocol.md. */

import {
  defineBytes,
  defineEnum,
  defineHex,
  defineList,
  defineMessage,
  defineSigned,
  I64,
  restrictCodec,
  restrictRange,
  TEXT,
  U16,
  U32,
  U8,
  UNRESTRICTED_I64,
  VERSION,
} from "./codec.js";
import { concatBytes, encodeUtf8 } from "./bytes.js";

/** @import { Codec, Decoded } from "./codec.js" */

/** @typedef {Decoded<typeof KEY_CERTIFICATE>} KeyCertificate */
/** @typedef {Decoded<typeof KEY_REVOCATION>} KeyRevocation */
/** @typedef {Decoded<typeof PAYEE_CERTIFICATE>} PayeeCertificate */
/** @typedef {Decoded<typeof ALLOWANCE>} Allowance */
/** @typedef {Decoded<typeof VERDICT>} Verdict */
/** @typedef {Decoded<typeof PAYMENT>} Payment */
/** @typedef {Decoded<typeof PAYMENT_REQUEST>} PaymentRequest */
/** @typedef {Decoded<typeof HPKE_PROOF>} HpkeProof */
/** @typedef {HpkeProof | import("./tickets.js").TicketProof} PaymentProof */
/** @typedef {Decoded<typeof DENY_LIST>} DenyList */
/** @typedef {Decoded<typeof PAYMENT_REPLY>} PaymentReply */
/** @typedef {Decoded<typeof ACKNOWLEDGEMENT>} Acknowledgement */
/** @typedef {Decoded<typeof RELAY_BUNDLE>} RelayBundle */

export const MAX_BUNDLE_ITEM_COUNT = 1024;
export const PACKET_HEADER_LENGTH = 39;

export const WALLET_ID = defineHex(8);
const RANDOM_ID = defineHex(16);
const ADDRESS = defineHex(26);
const DIGEST = defineHex(32);
const KEY = defineBytes(32);
const AMOUNT = restrictRange(I64, 1, Number.MAX_SAFE_INTEGER);
const SERIAL = restrictRange(I64, 0, Number.MAX_SAFE_INTEGER);
const PURPOSE = defineEnum(1, ["signing", "sealing"]);
export const WALLET_KEY = restrictCodec(defineHex(65), "an uncompressed key", (key) =>
  key.startsWith("04"),
);
const DISPLAY_NAME = restrictCodec(
  TEXT,
  "a name of at most 128 bytes without control characters",
  (name) => encodeUtf8(name).length <= 128 && !/\p{Cc}/u.test(name),
);

export const KEY_CERTIFICATE = defineSigned(
  "key-certificate",
  defineMessage([VERSION], {
    purpose: PURPOSE,
    keyId: U16,
    publicKey: KEY,
    notBeforeMillis: I64,
    notAfterMillis: I64,
  }),
);

export const KEY_REVOCATION = defineSigned(
  "key-revocation",
  defineMessage([VERSION], { purpose: PURPOSE, keyId: U16 }),
);

export const KEY_SET = defineMessage([VERSION], {
  rootKey: KEY,
  certificates: defineList(KEY_CERTIFICATE, 4096),
  revocations: defineList(KEY_REVOCATION, 4096),
});

export const PAYEE_CERTIFICATE = defineSigned(
  "payee-certificate",
  defineMessage([VERSION], {
    address: ADDRESS,
    payeeKey: WALLET_KEY,
    displayName: DISPLAY_NAME,
    signingKeyId: U16,
  }),
);

/** The fields of an allowance that a payment does not repeat. */
export const ALLOWANCE_LIMITS = {
  ceiling: AMOUNT,
  maxPaymentAmount: AMOUNT,
  firstSerial: SERIAL,
  serialCount: restrictRange(U16, 1, 4096),
  expiresAtMillis: I64,
  uploadDeadlineMillis: I64,
};

export const ALLOWANCE = defineSigned(
  "allowance",
  restrictCodec(
    defineMessage([VERSION], {
      walletId: WALLET_ID,
      allowanceId: RANDOM_ID,
      payerKey: WALLET_KEY,
      ...ALLOWANCE_LIMITS,
      signingKeyId: U16,
    }),
    "an expiry from 0 to the upload deadline",
    (terms) => terms.expiresAtMillis >= 0 && terms.expiresAtMillis <= terms.uploadDeadlineMillis,
  ),
);

export const VERDICT = defineSigned(
  "verdict",
  defineMessage([VERSION], {
    subjectType: defineEnum(0, ["payment", "packet"]),
    subject: DIGEST,
    outcome: defineEnum(1, [
      "settled",
      "tampered",
      "forged",
      "unknown_payee",
      "retired",
      "expired",
      "serial_conflict",
      "overspend",
    ]),
    decidedAtMillis: I64,
    signingKeyId: U16,
  }),
);

export const DENY_LIST = defineSigned(
  "deny-list",
  defineMessage([VERSION], {
    issuedAtMillis: I64,
    fingerprints: defineList(defineHex(5), 12_000),
    signingKeyId: U16,
  }),
);

export const PAYMENT = defineSigned(
  "payment",
  defineMessage([VERSION], {
    payer: WALLET_ID,
    allowanceId: RANDOM_ID,
    serial: SERIAL,
    payerKey: WALLET_KEY,
    payee: ADDRESS,
    amount: AMOUNT,
    createdAtMillis: UNRESTRICTED_I64,
    requestId: RANDOM_ID,
    nonce: defineBytes(16),
  }),
);

export const PACKET_HEADER = defineMessage([VERSION], {
  sealingKeyId: U16,
  paymentId: DIGEST,
  dropDay: U32,
});

export const PAYMENT_REQUEST = defineSigned(
  "payment-request",
  defineMessage([VERSION, 1], {
    bankId: defineHex(16),
    requestId: RANDOM_ID,
    amount: AMOUNT,
    createdAtMillis: I64,
    replyKey: KEY,
    payee: PAYEE_CERTIFICATE,
    signingKey: KEY_CERTIFICATE,
  }),
);

export const HPKE_PROOF = defineMessage([], {
  payment: PAYMENT,
  allowance: ALLOWANCE,
  sealSeed: KEY,
  signingKey: KEY_CERTIFICATE,
  sealingKey: restrictCodec(KEY_CERTIFICATE, "a sealing key", (key) => key.purpose === "sealing"),
});

export const HPKE_REPLY_TYPE = 2;
export const TICKET_REPLY_TYPE = 5;

const PATH_LENGTH = restrictRange(U8, 0, 12);
const REPLY_START = defineMessage([VERSION], {
  type: restrictCodec(U8, "a reply", (type) => [HPKE_REPLY_TYPE, TICKET_REPLY_TYPE].includes(type)),
  requestId: RANDOM_ID,
});

/**
 * Only a reply with a ticket has a `pathLength`.
 * @type {Codec<{ requestId: string, pathLength?: number, sealedProof: import("./bytes.js").Bytes }>}
 */
export const PAYMENT_REPLY = {
  read(takeBytes) {
    const { type, requestId } = REPLY_START.read(takeBytes);
    if (type === HPKE_REPLY_TYPE) return { requestId, sealedProof: takeBytes(746) };
    const pathLength = PATH_LENGTH.read(takeBytes);
    return { requestId, pathLength, sealedProof: takeBytes(553 + 16 * pathLength) };
  },
  encode: ({ requestId, pathLength, sealedProof }) =>
    pathLength === undefined
      ? concatBytes(REPLY_START.encode({ type: HPKE_REPLY_TYPE, requestId }), sealedProof)
      : concatBytes(
          REPLY_START.encode({ type: TICKET_REPLY_TYPE, requestId }),
          [pathLength],
          sealedProof,
        ),
};

export const ACKNOWLEDGEMENT = defineSigned(
  "acknowledgement",
  defineMessage([VERSION, 3], {
    requestId: RANDOM_ID,
    status: defineEnum(1, [
      "accepted",
      "already_accepted",
      "request_mismatch",
      "request_already_paid",
      "invalid_signature",
      "outside_allowance",
      "expired",
      "double_spend",
      "payer_limit_exceeded",
      "request_cancelled",
      "allowance_denied",
    ]),
  }),
);

export const RELAY_BUNDLE = defineMessage([VERSION, 4], {
  packets: defineList(defineBytes(323), MAX_BUNDLE_ITEM_COUNT),
  verdicts: defineList(VERDICT, MAX_BUNDLE_ITEM_COUNT),
  certificates: defineList(KEY_CERTIFICATE, MAX_BUNDLE_ITEM_COUNT),
  revocations: defineList(KEY_REVOCATION, MAX_BUNDLE_ITEM_COUNT),
});

export const REQUEST_CLAIMS = defineSigned(
  "wallet-request",
  defineMessage([VERSION], {
    walletId: WALLET_ID,
    walletKey: WALLET_KEY,
    expiresAtMillis: I64,
    requestSequence: I64,
  }),
);
