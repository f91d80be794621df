/** All payments as a spreadsheet. */

import { formatDecimal } from "../wallet/money.js";
import { getNetAmount } from "../wallet/payment-record.js";
import { listPaymentsSince } from "../wallet/payments.js";
import { describePayment, getCounterpartyName, getPaymentTitle } from "./wording.js";

/** @import { Store } from "../wallet/store.js" */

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
 * Returns RFC 4180 text. `Net` is negative for a purchase, and its sum over sales is the takings.
 * @param {Store} store
 */
export async function formatCsv(store) {
  const { account, bank, nowMillis } = await store.readContext();
  const records = (await listPaymentsSince(store, 0)).filter(
    ({ direction }) => direction !== "unloaded",
  );
  const rows = records.map((record) => {
    const netAmount = record.direction === "sent" ? 0 - getNetAmount(record) : getNetAmount(record);
    const amounts = [record.payment.amount, record.refundedAmount, netAmount];
    return [
      ...formatLocalTime(record.soldAtMillis),
      getPaymentTitle(record),
      quoteText(getCounterpartyName(record)),
      quoteText(record.deviceName ?? account.device?.name ?? ""),
      describePayment(record, nowMillis).label,
      bank.currency.code,
      ...amounts.map((amount) => formatDecimal(bank.currency, amount)),
      record.paymentId,
    ].join(",");
  });
  return BYTE_ORDER_MARK + [HEADER, ...rows, ""].join("\r\n");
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
