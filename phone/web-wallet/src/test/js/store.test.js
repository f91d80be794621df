import assert from "node:assert/strict";
import { test } from "node:test";
import { openDB } from "idb";
import { findOpenRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { Store } from "#web-wallet/wallet/store.js";
import { createPayee } from "./fixtures.js";

test("commitChanges_closedConnection_reopensIt", async () => {
  const store = await createPayee();
  const closeConnection = () => store.readDatabase((database) => database.close());
  const request = await requestPayment(store, 100);

  await closeConnection();
  assert.deepEqual((await findOpenRequest(store))?.request, request);
  await closeConnection();
  await store.commitChanges({}, (transaction) => [transaction.objectStore("requests").clear()]);
  assert.equal(await findOpenRequest(store), undefined);
});

test("open_laterSchemaVersion_namesTheCause", async () => {
  const store = await createPayee();
  // This waits until the store has closed its connection.
  (await openDB(store.name, 1000)).close();
  await assert.rejects(store.getSetting("bank"), /later version/);
  await assert.rejects(
    Store.open(store.name, () => {}),
    /later version/,
  );
});
