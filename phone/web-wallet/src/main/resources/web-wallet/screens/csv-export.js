/** All payments and refunds as a spreadsheet. */

import { formatDecimal, sumAmounts } from "../wallet/money.js";
import {
  getPostedAmount,
  getStartOfDay,
  groupRecords,
  listPostingsSince,
} from "../wallet/takings.js";
import { describePayment, getCounterpartyName, getPaymentTitle } from "./wording.js";

/** @import { Store } from "../wallet/store.js" */
/** @import { Posting } from "../wallet/takings.js" */

const HEADER = "Date,Time,Type,Name,Device,Status,Currency,Amount,Refunded,Net,Reference";

/** Without it, Excel reads UTF-8 in the system's legacy encoding. */
const BYTE_ORDER_MARK = "\ufeff";

/** @param {Store} store */
export async function downloadCsv(store) {
  const file = new Blob([await formatCsv(store)], { type: "text/csv;charset=utf-8" });
  const [date] = formatLocalTime((await store.readContext()).nowMillis);
  const link = { href: URL.createObjectURL(file), download: `offpay-${date}.csv` };
  Object.assign(document.createElement("a"), link).click();
}

/**
 * Returns RFC 4180 text. `Net` is negative for money that leaves the wallet.
 * @param {Store} store
 */
export async function formatCsv(store) {
  const { account, bank, nowMillis } = await store.readContext();
  const postings = (await listPostingsSince(store, 0, nowMillis)).filter(
    ({ record }) => record.direction !== "unloaded",
  );
  const sameDayRefunds = new Map(
    groupRecords(postings.filter(isSameDayRefund), ({ record }) => record.paymentId),
  );
  const rowPostings = postings.filter((posting) => !isSameDayRefund(posting));
  const rows = rowPostings.map((posting) => {
    const { timeMillis, record, refund } = posting;
    const merged = refund ? [posting] : [posting, ...(sameDayRefunds.get(record.paymentId) ?? [])];
    const netAmount = sumAmounts(merged, getPostedAmount);
    const amounts = [
      refund ? 0 : record.payment.amount,
      sumAmounts(merged, (item) => item.refund?.amount ?? 0),
      record.direction === "sent" ? 0 - netAmount : netAmount,
    ];
    const refundStatus = refund?.state === "paid" ? "Settled" : "Pending";
    return [
      ...formatLocalTime(timeMillis),
      refund ? "Refund" : getPaymentTitle(record),
      quoteText(getCounterpartyName(record)),
      quoteText(record.deviceName ?? account.device?.name ?? ""),
      refund ? refundStatus : describePayment(record, nowMillis).label,
      bank.currency.code,
      ...amounts.map((amount) => formatDecimal(bank.currency, amount)),
      record.paymentId,
    ].join(",");
  });
  return BYTE_ORDER_MARK + [HEADER, ...rows, ""].join("\r\n");
}

/**
 * A refund that was paid on the day of its sale is part of that sale's row.
 * @param {Posting} posting
 */
function isSameDayRefund({ timeMillis, record, refund }) {
  return (
    refund?.state === "paid" && getStartOfDay(timeMillis) === getStartOfDay(record.soldAtMillis)
  );
}

/**
 * An apostrophe keeps a spreadsheet from evaluating a formula at the start of a cell. Locales whose
 * separator is the semicolon also start a cell after one.
 * @param {string} text
 */
function quoteText(text) {
  return `"${text.replace(/(^|;)(?=[\s"]*[=+\-@＝＋－＠])/g, "$1'").replaceAll('"', '""')}"`;
}

/**
 * Returns the ISO 8601 date and time in the phone's time zone.
 * @param {number} timeMillis
 */
function formatLocalTime(timeMillis) {
  const offsetMillis = 60_000 * new Date(timeMillis).getTimezoneOffset();
  return new Date(timeMillis - offsetMillis).toISOString().slice(0, 19).split("T");
}
