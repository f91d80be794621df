/** The message of docs/integration/sync.md, as it travels over HTTPS. */

import { concatBytes } from "./bytes.js";
import {
  BOOLEAN,
  defineBytes,
  defineEnum,
  defineHex,
  defineList,
  defineMessage,
  defineOptional,
  definePrefixedBytes,
  defineSigned,
  I64,
  LENGTH_PREFIXED_BYTES,
  restrictCodec,
  restrictRange,
  TEXT,
  U16,
  U32,
  U8,
  VERSION,
} from "./codec.js";
import { PAYEE_CERTIFICATE, VERDICT, WALLET_ID, WALLET_KEY } from "./messages.js";
import { computeDigest, computeMessageHint, signMessage } from "./signatures.js";

/** @import { Codec, Decoded } from "./codec.js" */
/** @import { Allowance, PayeeCertificate, Verdict } from "./messages.js" */

/** @typedef {Decoded<typeof HOLDINGS>} Holdings */
/** @typedef {Decoded<typeof CLAIMS>} SyncClaims */
/** @typedef {Decoded<typeof STATUS>} SyncStatus */
/** @typedef {Decoded<typeof BALANCE>} SyncBalance */
/** @typedef {Decoded<typeof SYNC_REQUEST>} SyncRequest */
/** @typedef {Decoded<typeof SYNC_RESPONSE>} SyncResponse */

/** -1, as a version that may use all 64 bits. It differs from every version, itself included. */
export const UNKNOWN_VERSION = "ff".repeat(8);

const MAX_PACKET_COUNT = 1024;
const MAX_TOKEN_COUNT = 16;
const TOKEN_LENGTH = 50;
const OPAQUE_VERSION = defineHex(8);

const VERSIONS = defineMessage([], {
  denyList: I64,
  identity: OPAQUE_VERSION,
  allowances: OPAQUE_VERSION,
  statement: OPAQUE_VERSION,
});

const HOLDINGS = defineMessage([], {
  bankVersion: I64,
  versions: VERSIONS,
  statementLimit: U16,
  statementCursor: TEXT,
});

const CLAIMS = defineMessage([], {
  walletId: WALLET_ID,
  walletKey: WALLET_KEY,
  expiresAtMillis: I64,
  readsStatus: BOOLEAN,
  balanceRead: defineEnum(0, ["none", "available", "strong"]),
});

/** What a section's signature covers. Its first byte is the absent datagram token. */
export const SIGNED_SECTION = defineSigned(
  "sync",
  defineMessage([0], { holdings: defineOptional(HOLDINGS), claims: CLAIMS }),
);

export const SYNC_REQUEST = defineMessage([VERSION], {
  packets: defineList(LENGTH_PREFIXED_BYTES, MAX_PACKET_COUNT),
  tokenCount: restrictRange(U8, 0, MAX_TOKEN_COUNT),
  holdings: defineOptional(HOLDINGS),
  section: defineOptional(
    defineMessage([], { claims: CLAIMS, signature: defineBytes(64), hint: U8 }),
  ),
  padding: restrictCodec(LENGTH_PREFIXED_BYTES, "zeros", (bytes) => !bytes.some(Boolean)),
});

const RESULT_TAG = defineEnum(0, ["decided", "pending", "retry"]);

/** @type {Codec<Verdict | "pending" | "retry">} */
const RESULT = {
  read(takeBytes) {
    const tag = RESULT_TAG.read(takeBytes);
    return tag === "decided" ? VERDICT.read(takeBytes) : tag;
  },
  encode: (result) =>
    typeof result === "string"
      ? RESULT_TAG.encode(result)
      : concatBytes(RESULT_TAG.encode("decided"), VERDICT.encode(result)),
};

const REFUSAL = defineMessage([], {
  code: defineEnum(1, [
    "unauthenticated",
    "request_expired",
    "overloaded",
    "unavailable",
    "request_too_large",
    "invalid_request",
  ]),
  bankTimeMillis: I64,
});

const STATUS = defineMessage([], {
  bankTimeMillis: I64,
  versions: VERSIONS,
  usages: defineList(
    defineMessage([], { firstSerial: I64, unspentAmount: I64, decidedCount: U16 }),
    1024,
  ),
});

const BALANCE = defineMessage([], {
  bankTimeMillis: I64,
  amount: I64,
  escrow: I64,
  requestSequence: I64,
  isLowerBound: BOOLEAN,
});

export const SYNC_RESPONSE = defineMessage([VERSION], {
  bankVersion: I64,
  retryAfterSeconds: U8,
  results: defineList(RESULT, MAX_PACKET_COUNT),
  tokens: defineList(defineBytes(TOKEN_LENGTH), MAX_TOKEN_COUNT),
  refusal: defineOptional(REFUSAL),
  status: defineOptional(STATUS),
  balance: defineOptional(BALANCE),
  updates: definePrefixedBytes(U32),
});

/**
 * @param {import("./signatures.js").Signer} signer
 * @param {Holdings} holdings
 * @param {SyncClaims} claims
 */
export async function signSection(signer, holdings, claims) {
  const signed = await signMessage(signer, SIGNED_SECTION, { holdings, claims });
  const sender = { bankId: signer.bankId, walletKey: claims.walletKey };
  const hint = await computeMessageHint(sender, SIGNED_SECTION, signed);
  return { claims, signature: signed.signature, hint };
}

/** @param {Omit<PayeeCertificate, "signature">} certificate */
export async function computeIdentityVersion(certificate, isSalesBlocked = false) {
  const version = await computeVersion(PAYEE_CERTIFICATE.body.encode(certificate));
  return isSalesBlocked
    ? version.replace(/./g, (digit) => (15 - parseInt(digit, 16)).toString(16))
    : version;
}

/** @param {Pick<Allowance, "firstSerial" | "signingKeyId">[]} allowances unreleased */
export function computeAllowancesVersion(allowances) {
  const fields = allowances
    .toSorted((a, b) => a.firstSerial - b.firstSerial)
    .flatMap(({ firstSerial, signingKeyId }) => [
      I64.encode(firstSerial),
      U16.encode(signingKeyId),
    ]);
  return computeVersion(concatBytes(...fields));
}

/** @param {import("./bytes.js").Bytes} content */
async function computeVersion(content) {
  return (await computeDigest(content)).slice(0, UNKNOWN_VERSION.length);
}
