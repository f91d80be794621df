/** Runs scenarios in the format of phone/wallet-scenarios.txt, as the Java wallet does. */

import assert from "node:assert/strict";
import { discardLoad, queueLoad } from "#web-wallet/wallet/loads.js";
import { synchronizeWallet, unloadAllowances } from "#web-wallet/wallet/online.js";
import { acceptPayment } from "#web-wallet/wallet/payee.js";
import { confirmPayment, payRequest } from "#web-wallet/wallet/payer.js";
import { getClaimState, isDeclined, isUnscanned } from "#web-wallet/wallet/payment-record.js";
import { queueRefund } from "#web-wallet/wallet/refunds.js";
import { EMPTY_BUNDLE, importBundle } from "#web-wallet/wallet/relay.js";
import { cancelRequest, findOpenRequest, requestPayment } from "#web-wallet/wallet/requests.js";
import { HOUR_MILLIS, OPENING_BALANCE } from "./fake-ledger.js";
import { requireValue } from "./fixtures.js";
import {
  computeTotals,
  cloneWallet,
  getSpendableAmount,
  LOST_WRITE_ANSWERS,
  redirectReply,
  RELIABLE_NETWORK,
  Simulation,
} from "./simulation.js";

/** @import { PaymentRecord } from "../../main/types/schema.js" */
/** @import { Acknowledgement, PaymentRequest, Verdict } from "#web-wallet/protocol/messages.js" */
/** @import { Store } from "#web-wallet/wallet/store.js" */

/**
 * @typedef {object} Scenario
 * @property {Simulation} simulation
 * @property {Record<string, Store>} phones
 * @property {Map<Store, number>} clockErrorsMillis
 * @property {Record<string, PaymentRequest>} requests
 * @property {Record<string, PaymentRecord>} payments
 * @property {Record<string, Acknowledgement>} acknowledgements
 * @property {Record<string, Verdict>} verdicts
 * @property {(() => Promise<void>)[]} restores of each backup
 */

/** @typedef {Scenario & { argument: string, options: Record<string, string> }} Step */
/** @typedef {Promise<Record<string, unknown> | void>} Observations what the step's options are compared with */

/** Any other option is an expectation, so one that this runner does not know fails. */
const INPUT_OPTIONS = ["amount", "answer", "as", "digits", "sealing", "via"];

/** @type {Record<string, RegExp>} */
const MESSAGES_BY_ERROR = {
  already_paid: /has been paid/,
  no_usable_allowance: /This costs|money has expired/,
  amount_over_limit: /allows at most/,
  currency_mismatch: /different currencies/,
  synchronization_required: /Connect once/,
  invalid_request: /replaced the key of this code/,
  request_conflict: /Ask for a new one/,
};

/** @type {Record<string, (step: Step) => Observations>} */
const BANK_STEPS = {
  async backup({ simulation, restores }) {
    restores.push(simulation.gateway.createBackup());
  },
  restore: ({ restores }) => requireValue(restores.at(-1))(),
  expect: async ({ simulation }) => ({ rejections: simulation.gateway.rejectionCount }),
  pay_claims: async ({ simulation }) => simulation.ledger.payClaims(),
  async deliver({ simulation, payments, verdicts, argument }) {
    verdicts[argument] = await simulation.gateway.decidePacket(
      requireValue(payments[argument]?.packet),
    );
  },
  advance: async ({ simulation, argument }) =>
    simulation.ledger.advanceTime(Number(argument) * HOUR_MILLIS),
  async currency({ simulation, argument, options }) {
    simulation.gateway.currency = { code: argument, minor_unit_digits: Number(options.digits) };
  },
  async revoke({ simulation, options }) {
    await simulation.gateway.revokeKey("signing");
    if (options.sealing === "true") await simulation.gateway.revokeKey("sealing");
  },
};

/** @type {Record<string, (store: Store, step: Step) => Observations>} */
const PHONE_STEPS = {
  async load(store, { argument, options }) {
    const earlier = (await store.requireSetting("account")).load;
    await queueLoad(store, Number(argument));
    await synchronizeWallet(store);
    const { state } = requireValue((await store.requireSetting("account")).load);
    assert.ok(state !== "sent");
    await discardLoad(store, state);
    const result =
      state === "interrupted" ? "unknown" : state === "loaded" && earlier ? "repeated" : state;
    if (!options.result) assert.equal(result, "loaded");
    return { result };
  },
  async freeze(store, { simulation }) {
    (await simulation.getBankAccount(store)).isFrozen = true;
  },
  unload: (store) => unloadAllowances(store).then(() => synchronizeWallet(store)),
  limit: (store, { argument }) => store.updateSetting("account", { payerLimit: Number(argument) }),
  cancel: (store, { requests, argument }) =>
    cancelRequest(store, requireValue(requests[argument]).requestId),
  sync: (store) => synchronizeWallet(store),
  clone: (store) => cloneWallet(store),
  replace_key: (store, { simulation }) => simulation.replaceKey(store),
  async sell(store, { requests, argument, options }) {
    requests[options.as ?? ""] = await requestPayment(store, Number(argument));
  },
  async pay(store, { requests, payments, argument, options }) {
    payments[options.as ?? ""] = await payRequest(store, requireValue(requests[argument]));
  },
  async accept(store, { requests, payments, acknowledgements, argument, options }) {
    const reply = requireValue(payments[argument]?.reply);
    const { acknowledgement, result } = await acceptPayment(
      store,
      options.via ? await redirectReply(store, reply, requireValue(requests[options.via])) : reply,
    );
    acknowledgements[argument] = acknowledgement;
    return { status: acknowledgement.status, result };
  },
  async confirm(store, { acknowledgements, argument }) {
    await confirmPayment(store, requireValue(acknowledgements[argument]));
  },
  async refund(store, { payments, argument, options }) {
    await queueRefund(store, requireValue(payments[argument]).paymentId, Number(options.amount));
    await synchronizeWallet(store);
  },
  async clock(store, { clockErrorsMillis, argument }) {
    clockErrorsMillis.set(store, Number(argument) * HOUR_MILLIS);
  },
  async learn(store, { simulation: { gateway }, argument }) {
    const certificates = argument === "keys" ? gateway.certificates : [];
    await importBundle(store, { ...EMPTY_BUNDLE, certificates, revocations: gateway.revocations });
  },
  async receive(store, { verdicts, argument }) {
    await importBundle(store, { ...EMPTY_BUNDLE, verdicts: [requireValue(verdicts[argument])] });
  },
  async claim(store, { payments, argument }) {
    const record = await store.database.get("payments", requireValue(payments[argument]).paymentId);
    return { state: getClaimState(requireValue(record)) ?? "none" };
  },
  async totals(store, { argument, options }) {
    const totals = await computeTotals(store, argument);
    for (const [name, amount] of Object.entries(totals)) {
      if (!(name in options)) assert.equal(amount, 0, `${name} is ${amount}`);
    }
    return totals;
  },
  async payment(store, { payments, argument }) {
    const record = await store.database.get("payments", requireValue(payments[argument]).paymentId);
    if (!record) return { state: "absent" };
    return {
      state: record.state,
      declined: isDeclined(record),
      unscanned: isUnscanned(record),
      refunded: record.refundedAmount,
      receipt: record.verdict?.outcome === "settled",
    };
  },
  async expect(store, { simulation, requests }) {
    const openId = (await findOpenRequest(store))?.request.requestId;
    return {
      spendable: await getSpendableAmount(store),
      open: Object.keys(requests).find((name) => requests[name]?.requestId === openId) ?? "none",
      balance: (await simulation.getBankAccount(store)).balance - OPENING_BALANCE,
    };
  },
};

/**
 * @param {Scenario} scenario
 * @param {string} line
 */
async function runStep(scenario, line) {
  const { simulation, phones, clockErrorsMillis } = scenario;
  const words = line.split(/\s+/);
  const [actor = "", verb = "", argument = ""] = words.filter((word) => !word.includes("="));
  const options = Object.fromEntries(
    words.filter((word) => word.includes("=")).map((word) => word.split("=")),
  );
  const step = { ...scenario, argument, options };
  simulation.network = options.answer === "lost" ? LOST_WRITE_ANSWERS : RELIABLE_NETWORK;
  simulation.ledger.advanceTime(1);
  const performStep = async () => {
    if (actor === "bank") return requireValue(BANK_STEPS[verb])(step);
    const store = (phones[actor] ??= await simulation.enrolPhone());
    simulation.clockErrorMillis = clockErrorsMillis.get(store) ?? 0;
    return requireValue(PHONE_STEPS[verb])(store, step);
  };
  if (options.answer === "lost") return assert.rejects(performStep, /cannot be reached/);
  if (options.error)
    return assert.rejects(performStep, requireValue(MESSAGES_BY_ERROR[options.error]));
  const observations = await performStep();
  const expected = Object.entries(options).filter(([name]) => !INPUT_OPTIONS.includes(name));
  const differences = expected
    .filter(([name, value]) => `${observations?.[name]}` !== value)
    .map(([name]) => `${name}=${observations?.[name]}`);
  return assert.ok(differences.length === 0, `got ${differences.join(" ")}`);
}

/**
 * Returns the title and the steps of each scenario.
 * @param {string} text
 */
export function parseScenarios(text) {
  const scenarios = text
    .split(/^scenario /m)
    .slice(1)
    .map((part) => {
      const [title, ...lines] = part.split("\n").filter((line) => line && !line.startsWith("#"));
      return { title, lines };
    });
  assert.ok(scenarios.length > 0);
  return scenarios;
}

/** @param {string[]} lines */
export async function runScenario(lines) {
  const scenario = {
    simulation: await Simulation.start(),
    clockErrorsMillis: new Map(),
    phones: {},
    requests: {},
    payments: {},
    acknowledgements: {},
    verdicts: {},
    restores: [],
  };
  for (const [index, line] of lines.entries()) {
    await runStep(scenario, line).catch((cause) => {
      throw new Error(`step ${index + 1}, "${line}", failed: ${cause.message}`, { cause });
    });
  }
}
