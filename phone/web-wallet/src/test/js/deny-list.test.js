import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes, decodeHex } from "#web-wallet/protocol/bytes.js";
import { ALLOWANCE, DENY_LIST } from "#web-wallet/protocol/messages.js";
import { computeDigest, encodeDomain } from "#web-wallet/protocol/signatures.js";
import { isDenied } from "#web-wallet/wallet/deny-list.js";
import { synchronizeWallet } from "#web-wallet/wallet/online.js";
import { decodeVector, getVector, KEYS, requireValue, signAsBank } from "./fixtures.js";
import { loadMoney, runSale, Simulation } from "./simulation.js";

test("isDenied_vectorList_hasItsAllowanceOnlyWithValidSignature", async () => {
  const simulation = await Simulation.start();
  const phone = await simulation.enrolPhone();
  const { allowanceId } = decodeVector(ALLOWANCE, "allowance");
  const genuine = decodeHex(getVector("deny_list"));
  for (const list of [genuine.slice().fill(0, -1), genuine]) {
    simulation.gateway.denyList = list;
    await synchronizeWallet(phone);
    assert.equal(await isDenied(phone, KEYS.bankId, allowanceId), list === genuine);
  }
  assert.ok(!(await isDenied(phone, KEYS.bankId, "01".repeat(16))));
});

test("acceptPayment_listedClearedThenOlderList_declinesOnlyWhileListed", async () => {
  const simulation = await Simulation.start();
  const [payer, payee] = [await simulation.enrolPhone(), await simulation.enrolPhone()];
  await loadMoney(payer, 1000);
  const allowanceId = requireValue((await payer.database.getAll("allowances"))[0]).allowance
    .allowanceId;
  const digest = await computeDigest(
    concatBytes(encodeDomain("denied-allowance", KEYS.bankId), decodeHex(allowanceId)),
  );
  const statuses = [];
  for (const issuedAtMillis of [1, 3, 2]) {
    const fingerprints = issuedAtMillis === 3 ? [] : [digest.slice(0, 10)];
    simulation.gateway.denyList = DENY_LIST.encode(
      await signAsBank(DENY_LIST, { issuedAtMillis, fingerprints, signingKeyId: 1 }),
    );
    await synchronizeWallet(payee);
    statuses.push((await runSale(payer, payee, 1)).acknowledgement.status);
  }
  assert.deepEqual(statuses, ["allowance_denied", "accepted", "accepted"]);
});
