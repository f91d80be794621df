package org.offpay.simulator.result;

import java.util.List;
import java.util.Locale;

/** One check of a whole run, with the figures that it compared. */
public record AuditCheck(String name, boolean passed, String detail) {
  /** Audits the merged result of all partitions. */
  public static List<AuditCheck> auditRun(SimulationResult result) {
    return List.of(
        checkEqual(
            result,
            "Each accepted sale is one payment in its seller's wallet",
            Counter.SELLER_RECORDS,
            Counter.ACCEPTED_SALES,
            "%,d payments for %,d sales"),
        checkEqual(
            result,
            "Every payment accepted from an honest payer settled",
            Counter.HONEST_SETTLED_PAYMENTS,
            Counter.HONEST_PAYMENTS,
            "%,d of %,d"),
        checkZero(
            result,
            "Each payer was debited once for each receipt",
            Counter.MISMATCHED_PAYERS,
            Counter.AUDITED_PAYERS,
            "%,d of %,d payers differ"),
        checkZero(
            result,
            "Each stall's own total equals the bank's",
            Counter.MISMATCHED_STALLS,
            Counter.AUDITED_STALLS,
            "%,d of %,d stalls differ"),
        checkEqual(
            result,
            "The transit gates' total equals the bank's",
            Counter.TRANSIT_AMOUNT_AT_GATES,
            Counter.TRANSIT_AMOUNT_AT_BANK,
            "%,d and %,d minor units"),
        checkZero(
            result,
            "The bank refuses the key of the revoked gate, and of no other",
            Counter.MISMATCHED_GATES,
            Counter.AUDITED_GATES,
            "%,d of %,d gates differ"),
        checkZero(
            result,
            "The deny list declined only cloned wallets",
            Counter.DENIED_HONEST_SALES,
            Counter.DENIED_SALES,
            "%,d of %,d declined sales were honest"),
        checkEqual(
            result,
            "Payers and sellers hold equally many receipts",
            Counter.PAYER_RECEIPTS,
            Counter.SELLER_RECEIPTS,
            "%,d and %,d"),
        checkEqual(
            result,
            "Their receipts are byte-identical",
            Counter.PAYER_RECEIPT_CHECKSUM,
            Counter.SELLER_RECEIPT_CHECKSUM,
            "checksums %016x and %016x"),
        checkZero(
            result,
            "All copies of a payment got the same verdict",
            Counter.DIVERGENT_VERDICTS,
            Counter.UPLOADED_PACKETS,
            "%,d of %,d uploads differ"),
        checkZero(
            result,
            "No phone still holds an undecided packet",
            Counter.UNDECIDED_PACKETS,
            Counter.UPLOADED_PACKETS,
            "%,d left after %,d uploads"),
        checkEqual(
            result,
            "Balances plus escrow equal net deposits",
            Counter.SNAPSHOT_FUNDS,
            Counter.SNAPSHOT_NET_DEPOSITS,
            "%,d and %,d minor units"));
  }

  private static AuditCheck checkEqual(
      SimulationResult result, String name, Counter actual, Counter expected, String detailFormat) {
    long actualValue = result.getCounter(actual);
    long expectedValue = result.getCounter(expected);
    return new AuditCheck(
        name,
        actualValue == expectedValue,
        String.format(Locale.ROOT, detailFormat, actualValue, expectedValue));
  }

  private static AuditCheck checkZero(
      SimulationResult result,
      String name,
      Counter violations,
      Counter total,
      String detailFormat) {
    long violationCount = result.getCounter(violations);
    return new AuditCheck(
        name,
        violationCount == 0,
        String.format(Locale.ROOT, detailFormat, violationCount, result.getCounter(total)));
  }
}
