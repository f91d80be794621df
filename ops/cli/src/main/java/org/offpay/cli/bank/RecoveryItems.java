package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimStanding;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;

/**
 * What a restore has left for the operator: the claims, and the open writes in the order of their
 * opening.
 */
record RecoveryItems(List<Claim> claims, List<OpenWriteDetails> writes) {
  static RecoveryItems readItems(BankSession bank) throws IOException {
    return new RecoveryItems(bank.readClaims(), readWrites(bank));
  }

  static List<OpenWriteDetails> readWrites(BankSession bank) throws IOException {
    return bank.readWritePages().stream()
        .flatMap(page -> page.writes().stream())
        .sorted(Comparator.comparingLong(OpenWriteDetails::openedAtMillis))
        .toList();
  }

  /** Returns whether the ledger is in the recovery period after a restore. */
  static boolean isRecovering(BankSession bank) throws IOException {
    return Boolean.TRUE.equals(bank.execute(BankCalls.listOpenWrites(null)).recovering());
  }

  static boolean isOpen(Claim claim) {
    return claim.paidAtMillis() == null && claim.standing() != ClaimStanding.REJECTED;
  }

  String formatItems(BankSession bank) {
    return formatClaims(bank) + (writes.isEmpty() ? "" : "\n\n" + formatWrites(bank));
  }

  String formatWrites(BankSession bank) {
    TextTable table =
        new TextTable("WRITE", "TYPE", "WALLET", "AMOUNT", "REFERENCE", "STATE", "CAUSE");
    for (OpenWriteDetails write : writes) {
      table.addRow(
          write.id(),
          ApiJson.formatEnum(write.type()),
          String.valueOf(write.wallet() == null ? write.walletReference() : write.wallet()),
          bank.formatAmount(write.amount()),
          write.reference(),
          ApiJson.formatEnum(write.state()),
          write.state() == OpenWriteDetails.State.APPLIED ? "" : write.cause());
    }
    return table + "Writes: " + writes.size() + ".";
  }

  private String formatClaims(BankSession bank) {
    TextTable table =
        new TextTable("PAYMENT", "PAYER", "PAYEE", "AMOUNT", "EVIDENCE", "STATE", "COVERED");
    for (Claim claim : claims) {
      table.addRow(
          claim.paymentId(),
          claim.payer(),
          claim.payee(),
          bank.formatAmount(claim.amount()),
          claim.hasReceipt() ? "receipt" : "allowance",
          describeState(claim),
          bank.formatAmount(claim.coveredAmount()));
    }
    long openTotal = claims.stream().filter(RecoveryItems::isOpen).mapToLong(Claim::amount).sum();
    return table + "Claims: " + claims.size() + ". Open: " + bank.formatAmount(openTotal) + ".";
  }

  private static String describeState(Claim claim) {
    if (!isOpen(claim)) {
      return claim.paidAtMillis() == null ? "rejected" : "paid";
    }
    if (claim.heldUntilMillis() != null) {
      return "open, held until "
          + Instant.ofEpochMilli(claim.heldUntilMillis()).truncatedTo(ChronoUnit.SECONDS);
    }
    return claim.standing() == ClaimStanding.DISPLACED ? "open, owed by the bank" : "open";
  }
}
