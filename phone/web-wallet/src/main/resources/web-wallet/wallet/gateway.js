/** HTTP calls to the bank's gateways. */

import { concatBytes, decodeHex, encodeBase64Url, encodeUtf8 } from "../protocol/bytes.js";
import { decodeValue, TEXT } from "../protocol/codec.js";
import { REQUEST_CLAIMS } from "../protocol/messages.js";
import { computeDigest, computeMessageHint, signMessage } from "../protocol/signatures.js";
import { SYNC_REQUEST, SYNC_RESPONSE } from "../protocol/sync.js";
import { createClock } from "./clock.js";
import { fetchHedged, findWaitMillis } from "./hedged-fetch.js";
import { WalletError } from "./wallet-error.js";

/** @import { Problem, SyncUpdates } from "../../../types/api.js" */
/** @import { Bytes } from "../protocol/bytes.js" */
/** @import { Store } from "./store.js" */

export const SIGNATURE_LIFETIME_MILLIS = 5 * 60_000;

const RESPONSE_TIMEOUT_MILLIS = 30_000;
const NETWORK_AUTHENTICATION_REQUIRED = 511;

/** Stands for a response that is not the gateway's, such as a captive portal's page. */
const INTERCEPTED = "intercepted";

const MESSAGES_BY_CODE = new Map([
  [INTERCEPTED, "This network does not reach the bank. If it is Wi-Fi, sign in to it first."],
  [
    "invalid_enrolment_code",
    "This enrolment link is mistyped, expired or used. Ask your bank for a new one.",
  ],
  ["unauthenticated", "The bank no longer accepts this phone. Ask it for a new enrolment link."],
  ["insufficient_funds", "Your bank balance does not cover that amount."],
  ["wallet_frozen", "The bank has frozen this wallet. Contact your bank."],
  ["wallet_blocked", "The bank has blocked this wallet. Contact your bank."],
  ["overloaded", "The bank is busy. Try again in a moment."],
  ["unavailable", "The bank is unavailable. Try again in a moment."],
]);

/** A call that failed. `status` is 0 if there was no answer. */
export class GatewayError extends WalletError {
  /**
   * @param {number} status
   * @param {Problem} problem
   */
  constructor(status, problem, retryAfterMillis = 0) {
    const { code = "", detail } = problem;
    super(
      MESSAGES_BY_CODE.get(code) ??
        (code
          ? `The bank answered: ${detail}.`
          : "The bank cannot be reached. Try again when you have signal."),
    );
    this.status = status;
    this.problem = problem;
    this.retryAfterMillis = retryAfterMillis;
    /** Whether a write is known to have failed. An error without a code may be a proxy's. */
    this.isDefinite =
      code !== "" && code !== "request_expired" && status >= 400 && status !== 429 && status < 500;
  }
}

/**
 * Returns whether a gateway has answered that a shard is down.
 * @param {unknown} error
 */
export function isUnavailable(error) {
  return error instanceof GatewayError && error.problem.code === "unavailable";
}

/**
 * @param {string} target
 * @param {string} [body] JSON; with it the request is a POST
 * @param {Record<string, string>} headers
 * @returns {Promise<unknown>}
 */
export function callJson(target, body, headers = {}) {
  return sendRequest(
    target,
    body === undefined
      ? { headers }
      : { method: "POST", body, headers: { ...headers, "Content-Type": "application/json" } },
    parseJson,
  );
}

/**
 * Calls `path` under the wallet's resource. After `request_expired` it corrects the clock offset
 * and signs once more.
 * @param {Store} store
 * @param {string} path
 * @param {{ body: string, requestSequence: number }} [write]
 */
export async function callWallet(store, path, write) {
  const sendSigned = async () => {
    const { account, publicKey, signer, nowMillis } = await store.readContext();
    const target = `/v1/wallets/${account.walletId}/${path}`;
    const claims = {
      walletId: account.walletId,
      walletKey: publicKey,
      expiresAtMillis: nowMillis + SIGNATURE_LIFETIME_MILLIS,
      requestSequence: write?.requestSequence ?? 0,
    };
    const suffix = await encodeRequestSuffix(write ? "POST" : "GET", target, write?.body ?? "");
    const signed = await signMessage(signer, REQUEST_CLAIMS, claims, suffix);
    const sender = { bankId: signer.bankId, walletKey: publicKey };
    const hint = await computeMessageHint(sender, REQUEST_CLAIMS, signed, suffix);
    return callJson(target, write?.body, {
      Authorization: `Offpay ${encodeBase64Url(REQUEST_CLAIMS.encode(signed))}`,
      "Offpay-Signature-Hint": String(hint),
    });
  };
  try {
    return await sendSigned();
  } catch (error) {
    if (!(error instanceof GatewayError && error.problem.bank_time_millis)) throw error;
    await correctClock(store, error.problem.bank_time_millis);
    return sendSigned();
  }
}

/**
 * Returns what a request's signature covers after its claims.
 * @param {string} method
 * @param {string} target
 * @param {string} body
 */
export async function encodeRequestSuffix(method, target, body) {
  const bodyDigest = decodeHex(await computeDigest(encodeUtf8(body)));
  return concatBytes(TEXT.encode(method), TEXT.encode(target), bodyDigest);
}

/**
 * @param {Store} store
 * @param {number} bankTimeMillis
 */
export function correctClock(store, bankTimeMillis) {
  return store.updateSetting("bank", createClock(bankTimeMillis));
}

/** @param {import("../protocol/sync.js").SyncRequest} request */
export async function sendSyncRequest(request) {
  const options = {
    method: "POST",
    headers: { "Content-Type": "application/octet-stream" },
    body: SYNC_REQUEST.encode(request),
  };
  try {
    return await sendRequest("/v1/sync", options, (body, waitMillis) => {
      const response = decodeValue(SYNC_RESPONSE, body);
      const updates = response.updates.length > 0 ? parseJson(response.updates) : {};
      const retryAfterMillis = waitMillis ?? 1000 * response.retryAfterSeconds;
      return { response, updates: /** @type {SyncUpdates} */ (updates), retryAfterMillis };
    });
  } catch (error) {
    // During a rolling upgrade, a gateway of release 0.5.0 may answer an app that is already new.
    throw isNotFound(error) ? new GatewayError(503, { code: "unavailable" }) : error;
  }
}

/** @param {unknown} error */
export function isNotFound(error) {
  return error instanceof GatewayError && error.problem.code === "not_found";
}

/**
 * @param {Bytes} body
 * @returns {unknown}
 */
function parseJson(body) {
  return JSON.parse(new TextDecoder().decode(body));
}

/**
 * @template T
 * @param {string} target
 * @param {RequestInit & { body?: string | Bytes }} options
 * @param {(body: Bytes, waitMillis: number | undefined) => T} parseBody
 */
async function sendRequest(target, options, parseBody) {
  const throwNoAnswer = () => {
    throw new GatewayError(0, {});
  };
  const signal = AbortSignal.timeout(RESPONSE_TIMEOUT_MILLIS);
  const response = await fetchHedged(target, {
    ...options,
    cache: "no-store",
    redirect: "manual",
    signal,
  }).catch(throwNoAnswer);
  if (response.type === "opaqueredirect" || response.status === NETWORK_AUTHENTICATION_REQUIRED) {
    throw new GatewayError(0, { code: INTERCEPTED });
  }
  if (!response.ok) {
    const problem = await response.json().catch(() => null);
    throw new GatewayError(response.status, problem ?? {}, findWaitMillis(response));
  }
  const body = new Uint8Array(await response.arrayBuffer().catch(throwNoAnswer));
  try {
    return parseBody(body, findWaitMillis(response));
  } catch {
    throw new GatewayError(0, { code: INTERCEPTED });
  }
}
