/** Refunds of received payments. Each has an id, which the bank applies once. */

import { encodeHex, generateBytes } from "../protocol/bytes.js";
import { callWallet, GatewayError, isUnavailable } from "./gateway.js";
import { formatAmount, sumAmounts } from "./money.js";
import { deriveRecord, isClaimable, isDeclined } from "./payment-record.js";
import { WalletError } from "./wallet-error.js";

/** @import { PaymentRecord, RefundRecord } from "../../../types/schema.js" */
/** @import { Context, Store } from "./store.js" */

/** With status 422, the answers that the bank repeats for an id. Any other judges one attempt. */
const FINAL_ERROR_CODES = ["wallet_frozen", "wallet_blocked", "reference_conflict"];

/** Of a payment's id, which start the id of its refund if it is declined. Other devices check that. */
const DECLINE_PREFIX_DIGIT_COUNT = 8;

/** @param {Pick<Context, "account">} context */
export function mayRefund({ account }) {
  return account.device?.mayRefund ?? true;
}

/**
 * @param {Store} store
 * @param {string} paymentId
 */
export function listRefunds({ database }, paymentId) {
  return database.getAllFromIndex("refunds", "payment", paymentId);
}

/**
 * @param {RefundRecord[]} refunds
 * @param {RefundRecord["state"]} state
 */
function sumRefunds(refunds, state) {
  return sumAmounts(refunds, (refund) => (refund.state === state ? refund.amount : 0));
}

/**
 * @param {Store} store
 * @param {PaymentRecord} record
 */
export async function getRefundableAmount(store, record) {
  if (record.direction !== "received" || !["settled", "accepted"].includes(record.state)) return 0;
  const queuedAmount = sumRefunds(await listRefunds(store, record.paymentId), "queued");
  return Math.max(0, record.payment.amount - record.refundedAmount - queuedAmount);
}

/**
 * Stores a refund, which a synchronization sends once the payment has settled.
 * @param {Store} store
 * @param {string} paymentId
 * @param {number} amount
 */
export function queueRefund(store, paymentId, amount) {
  return store.runExclusive(async () => {
    const context = await store.readContext();
    if (!mayRefund(context)) throw new WalletError("This phone may not refund. Ask the owner.");
    const record = await store.database.get("payments", paymentId);
    const maxAmount = record ? await getRefundableAmount(store, record) : 0;
    if (amount > maxAmount) {
      throw new WalletError(
        `You can refund at most ${formatAmount(context.bank.currency, maxAmount)} of this sale.`,
      );
    }
    await addRefund(store, paymentId, amount);
  });
}

/**
 * Stores a refund for each declined payment that has settled. The decline of another device needs
 * the owner's consent, or that device could refund any of its sales.
 * @param {Store} store
 */
export function queueDueRefunds(store) {
  return store.runExclusive(async () => {
    if (!mayRefund(await store.readContext())) return;
    for (const record of await store.database.getAllFromIndex("payments", "refundDue")) {
      const amount = await getRefundableAmount(store, record);
      if (amount > 0 && !record.deviceName) await addRefund(store, record.paymentId, amount);
    }
  });
}

/**
 * Returns whether a queued refund was paid before a restore, which may have lost it.
 * @param {RefundRecord} refund
 */
export function isLostRefund(refund) {
  return refund.paidAtMillis !== undefined;
}

/**
 * No phone uploads a declined payment that the statement lacks, so its lost refund would stay open.
 * @param {RefundRecord} refund
 * @param {PaymentRecord | undefined} record
 */
export function awaitsDeclinedPayment(refund, record) {
  return isLostRefund(refund) && record?.state === "declined";
}

/**
 * Each failure takes a gateway's timeout. So the other refunds to a payer's shard that is
 * unavailable go last, and after its second failure they wait for the next synchronization.
 * @param {Store} store
 * @param {(refund: RefundRecord) => boolean} isSelected
 * @param {() => Promise<void>} afterFailure
 */
export async function sendQueuedRefunds(store, isSelected, afterFailure = async () => {}) {
  let hasPaid = false;
  let shardError;
  /** @type {Map<string | undefined, number>} */
  const failureCounts = new Map();
  const queued = await store.database.getAllFromIndex("refunds", "state", "queued");
  const unsent = new Set(queued.filter(isSelected));
  for (const maxFailureCount of [0, 1]) {
    for (const refund of unsent) {
      const record = await store.database.get("payments", refund.paymentId);
      // A wallet id starts with the 4 hex digits of its shard.
      const shard = (record?.payment ?? refund.source)?.payer.slice(0, 4);
      const failureCount = failureCounts.get(shard) ?? 0;
      if (failureCount > maxFailureCount) continue;
      unsent.delete(refund);
      try {
        const answered = await decideRefund(store, refund, record);
        if (answered) await saveAnswer(store, answered);
        hasPaid ||= answered?.state === "paid";
      } catch (error) {
        if (!isUnavailable(error)) throw error;
        shardError = error;
        failureCounts.set(shard, failureCount + 1);
        await afterFailure();
      }
    }
  }
  return { hasPaid, shardError };
}

/**
 * Returns nothing if the refund must wait.
 * @param {Store} store
 * @param {RefundRecord} refund
 * @param {PaymentRecord | undefined} record
 * @returns {Promise<RefundRecord | undefined>}
 */
async function decideRefund(store, refund, record) {
  if (isLostRefund(refund)) {
    const { isLockedOut } = await store.requireSetting("account");
    if (awaitsDeclinedPayment(refund, record) && !isLockedOut) return undefined;
    const source = record?.payment ?? refund.source;
    return source && sendRefund(store, source, refund, true);
  }
  if (record?.state === "settled") return sendRefund(store, record.payment, refund);
  return record?.state === "rejected" && !isClaimable(record)
    ? { ...refund, state: "refused", reason: "The sale did not settle." }
    : undefined;
}

/**
 * @param {Store} store
 * @param {string} paymentId
 */
export async function dismissRefusedRefunds(store, paymentId) {
  const refused = (await listRefunds(store, paymentId)).filter(({ state }) => state === "refused");
  await store.commitChanges({}, (transaction) =>
    refused.map(({ refundId }) => transaction.objectStore("refunds").delete([paymentId, refundId])),
  );
}

/**
 * @param {Store} store
 * @param {string} paymentId
 * @param {number} amount
 */
async function addRefund(store, paymentId, amount) {
  const record = await store.database.get("payments", paymentId);
  const idPrefix =
    record && isDeclined(record) ? paymentId.slice(0, DECLINE_PREFIX_DIGIT_COUNT) : "";
  const refundId = idPrefix + encodeHex(generateBytes(16)).slice(idPrefix.length);
  const { nowMillis: madeAtMillis } = await store.readContext();
  await store.commitChanges({}, (transaction) => [
    transaction
      .objectStore("refunds")
      .add({ refundId, paymentId, amount, state: "queued", isOwn: true, madeAtMillis }),
  ]);
  await dismissRefusedRefunds(store, paymentId);
}

/**
 * @param {Store} store
 * @param {{ payer: string, serial: number }} payment
 * @param {RefundRecord} refund
 * @param {true} [repeated]
 * @returns {Promise<RefundRecord>}
 */
async function sendRefund(store, { payer, serial }, refund, repeated) {
  const body = JSON.stringify({
    payer,
    serial,
    payment_id: refund.paymentId,
    amount: refund.amount,
    refund_id: refund.refundId,
    repeated,
  });
  try {
    const answer = /** @type {{ time_millis: number }} */ (
      await callWallet(store, "refunds", { body, requestSequence: 0 })
    );
    return { ...refund, state: "paid", paidAtMillis: answer.time_millis };
  } catch (error) {
    if (!(error instanceof GatewayError)) throw error;
    // After a restore it waits for another write, and each synchronization repeats it.
    if (error.problem.code === "write_open") return refund;
    const isFinal = error.status === 422 || FINAL_ERROR_CODES.includes(error.problem.code ?? "");
    if (!error.isDefinite || !isFinal) throw error;
    return { ...refund, state: "refused", reason: error.message };
  }
}

/**
 * @param {Store} store
 * @param {RefundRecord} refund
 */
function saveAnswer(store, refund) {
  return store.runExclusive(async () => {
    const record = await store.database.get("payments", refund.paymentId);
    const changed = record && (await applyRefunds(store, record, [refund]));
    await store.commitChanges({}, (transaction) => [
      transaction.objectStore("refunds").put(refund),
      ...(changed ? [transaction.objectStore("payments").put(changed)] : []),
    ]);
  });
}

/**
 * Returns `record` as it is once `changedRefunds` are stored. A refund counts once for its id.
 * @param {Store} store
 * @param {PaymentRecord} record
 * @param {RefundRecord[]} changedRefunds of any payments
 */
export async function applyRefunds(store, record, changedRefunds) {
  const refunds = [
    ...(await listRefunds(store, record.paymentId)),
    ...changedRefunds.filter(({ paymentId }) => paymentId === record.paymentId),
  ];
  const refundsById = new Map(refunds.map((refund) => [refund.refundId, refund]));
  return deriveRecord({ ...record, refundedAmount: sumRefunds([...refundsById.values()], "paid") });
}
