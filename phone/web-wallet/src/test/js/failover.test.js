/** The choice of gateways. */

import "./browser-globals.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { GatewaySelector } from "#web-wallet/wallet/gateway-selector.js";
import { fetchHedged, findWaitMillis } from "#web-wallet/wallet/hedged-fetch.js";

const HOME_URL = "https://a1.test/pay";
const URLS = [HOME_URL, "https://a2.test", "https://b1.test", "https://b2.test"];

/** @param {string[]} avoidedUrls */
function listEntries(avoidedUrls) {
  return URLS.map((url) => ({
    url,
    site: new URL(url).host.charAt(0),
    avoided: avoidedUrls.includes(url),
  }));
}

/**
 * Returns a phone that has stored the list before its last restart.
 * @param {import("node:test").TestContext} context
 * @param {(url: string) => Response | undefined} answerRequest undefined for silence
 */
function createPhone(context, answerRequest, entries = listEntries([])) {
  new GatewaySelector(HOME_URL).recordList(entries);
  const selector = new GatewaySelector(HOME_URL);
  /** @type {string[]} the site and the path of each request */
  const requests = [];
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => {
    requests.push(new URL(url).host.charAt(0) + new URL(url).pathname);
    return answerRequest(url) ?? new Promise(() => {});
  });
  return {
    requests,
    sendRequest: () => fetchHedged("/v1/keys", { signal: new AbortController().signal }, selector),
    /** @param {number} durationMillis */
    async advanceTime(durationMillis) {
      context.mock.timers.tick(durationMillis);
      for (let turn = 0; turn < 10; turn++) await setImmediate();
    },
  };
}

/** @param {string} scope */
function createRefusal(scope) {
  return new Response("", {
    status: 429,
    headers: { "Retry-After": "25", "Offpay-Refusal": scope },
  });
}

test("fetchHedged_siteIsReportedDown_movesToAnotherAfterOneProbeAndStays", async (context) => {
  const phone = createPhone(context, (url) =>
    url.includes("//a") ? undefined : Response.json({ gateways: listEntries(URLS.slice(0, 2)) }),
  );

  const response = phone.sendRequest();
  await phone.advanceTime(350);
  assert.deepEqual(phone.requests, ["a/pay/v1/keys", "b/v1/gateways", "b/v1/keys"]);

  assert.ok((await response).ok);
  await phone.sendRequest();
  assert.deepEqual(phone.requests.slice(3), ["b/v1/keys"]);
});

test("fetchHedged_allGatewaysAreSlow_sendsOnlyProbesBeforeTheTimeout", async (context) => {
  const phone = createPhone(context, (url) =>
    url.endsWith("/gateways") ? Response.json({ gateways: listEntries([]) }) : undefined,
  );

  for (let call = 0; call < 5; call++) void phone.sendRequest();
  await phone.advanceTime(1_999);

  assert.equal(phone.requests.filter((path) => path.endsWith("/keys")).length, 5);
  assert.equal(phone.requests.filter((path) => path.endsWith("/gateways")).length, 3);
  await phone.advanceTime(1);
  assert.equal(phone.requests.filter((path) => path === "b/v1/keys").length, 5);
});

test("fetchHedged_gatewayRefusesForItself_usesAnotherAtOnce", async (context) => {
  const phone = createPhone(context, (url) =>
    url.startsWith(HOME_URL) ? createRefusal("gateway") : new Response(),
  );

  assert.ok((await phone.sendRequest()).ok);
  assert.ok((await phone.sendRequest()).ok);
  assert.deepEqual(phone.requests, ["a/pay/v1/keys", "b/v1/keys", "b/v1/keys"]);
});

for (const [scope, expectedCount] of Object.entries({ shard: 1, gateway: 3 })) {
  test(`fetchHedged_everyRefusalIsFor_${scope}_waits`, async (context) => {
    const phone = createPhone(context, () => createRefusal(scope));

    assert.ok((findWaitMillis(await phone.sendRequest()) ?? 0) > 20_000);
    assert.equal(phone.requests.length, expectedCount);
  });
}

test("fetchHedged_listLacksTheAppsAddress_usesNoOtherAddress", async (context) => {
  const refuseConnection = () => {
    throw new TypeError("connection refused");
  };
  const phone = createPhone(context, refuseConnection, listEntries([]).slice(1));

  await assert.rejects(phone.sendRequest(), TypeError);
  assert.deepEqual(phone.requests, ["a/pay/v1/keys"]);
});
