import {
  computeAllowancesVersion,
  computeIdentityVersion,
  signSection,
  UNKNOWN_VERSION,
} from "../protocol/sync.js";
import { storeAllowanceList, storeUsages } from "./allowance-refresh.js";
import { sumUnspentAmounts } from "./allowances.js";
import { countSettledPayments, storeBalance } from "./balance.js";
import { decodeIdentity, storeBankInfo } from "./bank.js";
import { getDenyListChecksum, storeDenyList } from "./deny-list.js";
import {
  callWallet,
  correctClock,
  GatewayError,
  sendSyncRequest,
  SIGNATURE_LIFETIME_MILLIS,
} from "./gateway.js";
import { isReturnable } from "./payment-record.js";
import { mayRefund } from "./refunds.js";
import { EMPTY_BUNDLE, importBundle, readPacketsByDigest } from "./relay.js";
import {
  getStatementPosition,
  getStatementVersion,
  hasPaymentWithoutOutcome,
  storeStatementPage,
} from "./statement.js";

/** @import { Balance, SyncUpdates } from "../../../types/api.js" */
/** @import { Bytes } from "../protocol/bytes.js" */
/** @import { Holdings, SyncBalance, SyncResponse, SyncStatus } from "../protocol/sync.js" */
/** @import { StatementPosition } from "./statement.js" */
/** @import { Store } from "./store.js" */

/** 10 kB of packets and statement entries, which even a connection that is cut early carries. */
const MIN_ITEM_COUNT = 8;
const MAX_ITEM_COUNT = 256;
const GROWTH_FACTOR = 8;

/** New keys or a released allowance defer the statement once. Only gateways that disagree go on. */
const MAX_DEFERRAL_COUNT = 3;

/**
 * The limit on packets, and on statement entries, of each store's next request. A browser cannot
 * tell a cut from a lack of signal, so it grows with each answer and restarts after any failure.
 * @type {WeakMap<Store, number>}
 */
const itemCounts = new WeakMap();

/** Of a request without a section, in which only the bank's version counts. */
const NO_VERSIONS = {
  denyList: -1,
  identity: UNKNOWN_VERSION,
  allowances: UNKNOWN_VERSION,
  statement: UNKNOWN_VERSION,
};

/** The sync messages of one synchronization. Each response is stored on arrival. */
export class SyncSession {
  #store;
  #onProgress;
  /** @type {Set<string>} */
  #sentDigests = new Set();
  /** @type {[digest: string, packet: Bytes][]} */
  #declinedPackets = [];
  /** @type {SyncBalance | undefined} */
  #funds;
  /** @type {GatewayError | undefined} the refusal of the latest section, or of its statement */
  #refusal;
  /** @type {SyncStatus["usages"]} */
  #usages = [];
  #hasRepeatedSection = false;
  #lacksStatement = false;
  #deferralCount = 0;

  /**
   * @param {Store} store
   * @param {() => void} onProgress called when less is left to do than before
   */
  constructor(store, onProgress = () => {}) {
    this.#store = store;
    this.#onProgress = onProgress;
  }

  /**
   * Uploads the packets that this session has not sent. The last request also reads the balance,
   * the updates and a page of the statement. A refusal of those is left to `requireFunds`.
   */
  async exchangeMessages() {
    while ((await this.#exchangeMessage()) || (await this.#hasUnsentPackets())) {
      // A verdict or a key may have sealed a payment again.
    }
  }

  async uploadNewPackets() {
    if (await this.#hasUnsentPackets()) await this.exchangeMessages();
  }

  /**
   * Uploads the payments that this phone has declined, so that it can refund them. Otherwise their
   * amounts would stay in the payers' escrow until the deadline. No relay ever gets these packets.
   * A frozen wallet cannot refund, so it uploads none.
   */
  async uploadDeclinedPayments() {
    if (!mayRefund(await this.#store.readContext())) return;
    const declined = await this.#store.database.getAllFromIndex("payments", "state", "declined");
    if (!declined.some(isReturnable)) return;
    const funds = await callWallet(this.#store, "balance?consistency=available");
    if (/** @type {Balance} */ (funds).frozen) return;
    this.#declinedPackets = declined
      .filter(isReturnable)
      .flatMap(({ packetDigest, packet }) =>
        packetDigest && packet ? [[packetDigest, packet]] : [],
      );
    await this.exchangeMessages();
  }

  /** Reads the rest of the statement, which needs every shard. */
  async finishStatement() {
    while (this.#lacksStatement && !this.#refusal) await this.exchangeMessages();
    if (this.#refusal) throw this.#refusal;
  }

  /** Beside a declined payment, only the statement shows that an unload would reuse a serial. */
  async mayLackPayments() {
    return this.#lacksStatement && (await hasPaymentWithoutOutcome(this.#store));
  }

  /** Reads the rest of the statement if `mayLackPayments`, as far as the bank answers. */
  async readForgottenPayments() {
    if (!(await this.mayLackPayments())) return;
    while (this.#lacksStatement && !this.#refusal) await this.exchangeMessages();
  }

  /** Returns the balance of the latest section, or throws that section's refusal. */
  requireFunds() {
    if (this.#funds) return this.#funds;
    throw this.#refusal ?? new Error("the session has sent no section");
  }

  /**
   * Returns whether the latest status had payments under an allowance.
   * @param {number} firstSerial
   */
  isAllowanceUsed(firstSerial) {
    return this.#usages.some(
      (usage) => usage.firstSerial === firstSerial && usage.decidedCount > 0,
    );
  }

  /** Returns whether the section must be signed and sent again. */
  async #exchangeMessage() {
    const store = this.#store;
    const itemCount = itemCounts.get(store) ?? MIN_ITEM_COUNT;
    const unsent = await this.#listUnsentPackets();
    const batch = unsent.slice(0, itemCount);
    const position = await getStatementPosition(store);
    const settledCount = await countSettledPayments(store);
    const packets = batch.map(([, packet]) => packet);
    const request = await createRequest(store, packets, position, {
      statementLimit: itemCount,
      hasSection: batch.length === unsent.length,
    });
    itemCounts.delete(store);
    const { response, updates, retryAfterMillis } = await sendSyncRequest(request);
    itemCounts.set(store, Math.min(GROWTH_FACTOR * itemCount, MAX_ITEM_COUNT));
    for (const [digest] of batch) this.#sentDigests.add(digest);

    if (updates.bank) await storeBankInfo(store, updates.bank);
    if (response.balance) await storeBalance(store, response.balance, settledCount);
    await this.#storeVerdicts(response);
    if (response.status) await this.#storeUpdates(response.status, updates, position);
    if (response.retryAfterSeconds > 0) {
      throw new GatewayError(429, { code: "overloaded" }, retryAfterMillis);
    }
    if (!request.section) return false;
    if (await this.#recordAnswer(response, updates)) return true;
    // The status may precede the packets. The balance follows them, and can show a forgotten payment.
    if (packets.length === 0) return false;
    // The escrow of an unanswered load would hide that payment.
    if ((await store.requireSetting("account")).load?.state === "sent") return true;
    const held = await store.database.getAll("allowances");
    return (response.balance?.escrow ?? Infinity) < sumUnspentAmounts(held);
  }

  /** @param {SyncResponse} response */
  async #storeVerdicts({ results, balance }) {
    const verdicts = results.filter((result) => typeof result !== "string");
    const counts = await importBundle(
      this.#store,
      { ...EMPTY_BUNDLE, verdicts },
      { isFromGateway: true, isInBalance: balance !== undefined },
    );
    if (counts.verdictCount > 0) this.#onProgress();
  }

  /**
   * @param {SyncStatus} status
   * @param {SyncUpdates} updates
   * @param {StatementPosition} position that of the request
   */
  async #storeUpdates({ versions, usages }, updates, position) {
    const store = this.#store;
    if (updates.allowances) await storeAllowanceList(store, updates.allowances);
    await storeUsages(store, usages);
    this.#usages = usages;
    if (updates.identity) {
      await store.updateSetting("account", {
        ...(await decodeIdentity(store, updates.identity)),
        isSalesBlocked: updates.identity.sales_blocked === true,
      });
    }
    if (updates.deny_list) await storeDenyList(store, updates.deny_list);
    if (updates.statement) {
      const page = updates.statement;
      this.#lacksStatement = await storeStatementPage(store, page, position, versions.statement);
      if (this.#lacksStatement) this.#onProgress();
      return;
    }
    const heldVersion = await getStatementVersion(store);
    this.#lacksStatement = heldVersion === UNKNOWN_VERSION || heldVersion !== versions.statement;
    if (this.#lacksStatement && !updates.problem && ++this.#deferralCount > MAX_DEFERRAL_COUNT) {
      throw new GatewayError(503, { code: "unavailable" });
    }
  }

  /**
   * Returns whether to repeat the section.
   * @param {SyncResponse} response
   * @param {SyncUpdates} updates
   */
  async #recordAnswer({ refusal, balance }, { problem = {} }) {
    this.#funds = balance;
    this.#refusal = refusal && new GatewayError(problem.status ?? 0, problem);
    if (refusal?.code === "request_expired") {
      await correctClock(this.#store, refusal.bankTimeMillis);
    } else if (refusal?.code !== "unavailable" || balance) {
      return false;
    }
    const isFirst = !this.#hasRepeatedSection;
    this.#hasRepeatedSection = true;
    return isFirst;
  }

  async #listUnsentPackets() {
    const packets = [...(await readPacketsByDigest(this.#store)), ...this.#declinedPackets];
    return packets.filter(([digest]) => !this.#sentDigests.has(digest));
  }

  async #hasUnsentPackets() {
    return (await this.#listUnsentPackets()).length > 0;
  }
}

/**
 * A phone without a wallet sends no section, and holds only the bank's keys.
 * @param {Store} store
 * @param {Bytes[]} packets
 * @param {StatementPosition} position
 * @param {{ statementLimit: number, hasSection: boolean }} options
 */
async function createRequest(store, packets, { cursor }, { statementLimit, hasSection }) {
  const isSigned = hasSection && (await store.getSetting("account")) !== undefined;
  const holdings = {
    bankVersion: (await store.getSetting("bank"))?.version ?? -1,
    versions: isSigned ? await readVersions(store) : NO_VERSIONS,
    statementLimit: isSigned ? statementLimit : 0,
    statementCursor: isSigned ? cursor : "",
  };
  const section = isSigned ? await createSection(store, holdings) : undefined;
  return { packets, tokenCount: 0, holdings, section, padding: new Uint8Array() };
}

/** @param {Store} store */
async function readVersions(store) {
  const { certificate, isSalesBlocked } = await store.requireSetting("account");
  const records = await store.database.getAll("allowances");
  return {
    denyList: await getDenyListChecksum(store),
    identity: await computeIdentityVersion(certificate, isSalesBlocked),
    allowances: await computeAllowancesVersion(records.map((record) => record.allowance)),
    statement: await getStatementVersion(store),
  };
}

/**
 * @param {Store} store
 * @param {Holdings} holdings
 */
async function createSection(store, holdings) {
  const { account, publicKey, signer, nowMillis } = await store.readContext();
  return signSection(signer, holdings, {
    walletId: account.walletId,
    walletKey: publicKey,
    expiresAtMillis: nowMillis + SIGNATURE_LIFETIME_MILLIS,
    readsStatus: true,
    balanceRead: "available",
  });
}
