/** Texts about the bank balance and the loaded money. */

import { isBehindCounter } from "../wallet/serial-counter.js";
import { listEpochs } from "../protocol/restore-epoch.js";
import { formatTime } from "../ui/text.js";
import { countFreeSerials, getUnspentAmount, isUsable } from "../wallet/allowances.js";
import { formatAmount } from "../wallet/money.js";

/** @import { AllowanceRecord } from "../../../types/schema.js" */
/** @import { Context, Store } from "../wallet/store.js" */

const DEFAULT_EXPIRY_MARGIN_MILLIS = 24 * 60 * 60 * 1000;

/** @param {Context} context */
export function formatBalance({ account: { balance }, bank }) {
  if (!balance) return "not known yet";
  return (balance.isLowerBound ? "at least " : "") + formatAmount(bank.currency, balance.amount);
}

/** @param {Context} context */
export function describeEmptyWallet(context) {
  const { balance, load } = context.account;
  if (load?.state === "sent") {
    // The ceiling includes the earlier money that the load has absorbed.
    return `${formatAmount(context.bank.currency, load.ceiling)} will be ready when the load has finished.`;
  }
  const nextStep = balance?.amount
    ? "Load some of it to pay without signal."
    : "Tap Sell to get paid.";
  return `Your bank balance is ${formatBalance(context)}. ${nextStep}`;
}

/**
 * Returns the allowances with unspent money, in the order in which it returns.
 * @param {Store} store
 */
export async function listUnspentAllowances(store) {
  const { account, publicKey } = await store.readContext();
  return (
    (await store.database.getAll("allowances"))
      // Only the bank knows what another key has spent, and it tells a locked-out phone nothing.
      .filter((record) => !account.isLockedOut || record.allowance.payerKey === publicKey)
      .filter((record) => getUnspentAmount(record) > 0)
      .sort((a, b) => a.allowance.uploadDeadlineMillis - b.allowance.uploadDeadlineMillis)
  );
}

/**
 * Returns whether an allowance can pay a seller now.
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
export function isReadyToSpend({ account, bank, nowMillis }, record) {
  return !account.isLockedOut && isUsable(record, bank, nowMillis) && countFreeSerials(record) > 0;
}

/**
 * Returns when the escrow of an allowance returns, unless the bank delays its expiry.
 * @param {Context["bank"]} bank
 * @param {number} uploadDeadlineMillis
 */
export function computeReturnMillis(bank, uploadDeadlineMillis) {
  return uploadDeadlineMillis + (bank.expiryMarginMillis ?? DEFAULT_EXPIRY_MARGIN_MILLIS);
}

/**
 * Says when an allowance's unspent money returns, and why it cannot be spent if that is so.
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
export function describeUnspentMoney(context, record) {
  const { bank, nowMillis } = context;
  const { expiresAtMillis, uploadDeadlineMillis } = record.allowance;
  const amount = formatAmount(bank.currency, getUnspentAmount(record));
  if (record.mayBeLost) {
    return `${amount} cannot be spent, because the bank may have lost this load in a failure. Your bank statement shows where the money is.`;
  }
  const subject = isReadyToSpend(context, record)
    ? `Unless spent by ${formatTime(expiresAtMillis)}, ${amount}`
    : `${amount} ${explainUnusable(context, record)}. It`;
  // A restore suspends the release of escrow for a period that the phone does not know.
  const delayText =
    listEpochs(bank.keys).length > 0 ? " After a failure the bank may hold it longer." : "";
  const returnMillis = computeReturnMillis(bank, uploadDeadlineMillis);
  const returnText =
    nowMillis > returnMillis
      ? "is due back in your bank balance, which the bank has yet to confirm."
      : `returns to your bank balance on ${formatTime(returnMillis)}.`;
  return `${subject} ${returnText}${delayText}`;
}

/**
 * @param {Context} context
 * @param {AllowanceRecord} record
 */
function explainUnusable({ account, nowMillis }, record) {
  const { allowance, isSpendable } = record;
  if (nowMillis > allowance.expiresAtMillis) {
    return `expired on ${formatTime(allowance.expiresAtMillis)}`;
  }
  if (!isSpendable || isBehindCounter(record))
    return "was loaded on another phone, or before this one was set up again";
  if (account.isLockedOut)
    return "is declined by sellers, because the bank has locked this phone out";
  return countFreeSerials(record) === 0
    ? "is left of a load that allows no more payments"
    : "can be spent again once you connect, because the bank has replaced its keys";
}
