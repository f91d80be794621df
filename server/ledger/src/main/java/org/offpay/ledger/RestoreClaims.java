package org.offpay.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.PayRestoreClaim;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/**
 * Records and pays claims. It takes a payment only if the shard has not decided its serial and
 * never will, so no payment is both claimed and settled or compensated.
 */
record RestoreClaims(
    RowStore rows,
    ShardClock clock,
    Wallets wallets,
    Allowances allowances,
    RestoreState restore,
    ExternalTransactions transactions,
    Reimbursements reimbursements,
    Transfers transfers) {
  /** Sorts after every serial, in the keys of the totals. */
  private static final long TOTAL_MARKER = -1;

  void addHandlers(RequestHandlers handlers) {
    handlers.add(FileRestoreClaim.class, this::fileClaim);
    handlers.add(PayRestoreClaim.class, this::payClaim);
    handlers.add(ListRestoreClaims.class, this::listClaims);
  }

  boolean isPaid(WalletId payer, long serial, PaymentId paymentId) {
    List<RestoreClaim> claims =
        decodeClaims(rows.get(Table.RESTORE_CLAIM.createKey(payer.value(), serial)));
    int index = findIndex(claims, paymentId);
    return index >= 0 && claims.get(index).paidAtMillis() != 0;
  }

  boolean isPaid(WalletId payer, PaymentId paymentId) {
    return Rows.list(
            rows,
            Table.RESTORE_CLAIM.createKey(payer.value()),
            Table.RESTORE_CLAIM.createKey(payer.value(), TOTAL_MARKER),
            Integer.MAX_VALUE,
            (key, value) -> decodeClaims(value))
        .stream()
        .flatMap(List::stream)
        .anyMatch(
            claim ->
                claim.paidAtMillis() != 0 && claim.decodePayment().computeId().equals(paymentId));
  }

  private RestoreClaim fileClaim(FileRestoreClaim command) {
    RestoreClaim claim =
        new RestoreClaim(
            command.signedPayment(), command.hasReceipt(), clock.getTimeMillis(), 0, 0);
    Payment payment = claim.decodePayment();
    byte[] key = Table.RESTORE_CLAIM.createKey(payment.payer().value(), payment.serial());
    List<RestoreClaim> claims = decodeClaims(rows.get(key));
    int index = findIndex(claims, payment.computeId());
    if (index >= 0) {
      return claims.get(index);
    }
    requireLost(payment, command.hasReceipt());
    // A receipt is the bank's promise. Without one, the payer alone chose serials and amounts.
    if (!command.hasReceipt() && !claims.isEmpty()) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          "another payment is claimed under serial " + payment.serial());
    }
    CappedTotal total =
        CappedTotal.read(
            rows,
            Table.RESTORE_CLAIM.createKey(
                payment.allowanceId().toBytes(), payment.payer().value(), TOTAL_MARKER),
            command.hasReceipt() ? Long.MAX_VALUE : command.allowanceCeiling());
    total.requireRemaining(payment.amount(), "claims under this allowance");
    total.add(payment.amount());
    claims.add(claim);
    rows.put(key, Cbor.encode(claims));
    return claim;
  }

  private void requireLost(Payment payment, boolean hasReceipt) {
    WalletId payer = payment.payer();
    long serial = payment.serial();
    AllowanceRow allowance = allowances.find(payer.value(), serial);
    boolean isLost =
        allowance == null
            ? restore.isSkipped(payer, wallets.getAccount(payer), serial)
            : hasReceipt
                && restore.isRestored()
                && allowance.released
                && !allowance.isDecided(serial);
    if (!isLost) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND,
          "serial "
              + serial
              + " of wallet "
              + payer
              + " is not lost: upload the payment for its verdict");
    }
  }

  private RestoreClaim payClaim(PayRestoreClaim command) {
    PaymentId paymentId = new PaymentId(command.paymentId());
    byte[] key = Table.RESTORE_CLAIM.createKey(command.wallet().value(), command.serial());
    List<RestoreClaim> claims = decodeClaims(rows.get(key));
    int index = findIndex(claims, paymentId);
    if (index < 0) {
      throw new RefusalException(RefusalCode.NOT_FOUND, "payment " + paymentId + " has no claim");
    }
    RestoreClaim claim = claims.get(index);
    if (claim.paidAtMillis() == 0) {
      long coveredAmount =
          transferAmount(claim.decodePayment(), paymentId, command.coversShortfall());
      claim =
          new RestoreClaim(
              claim.signedPayment(),
              claim.hasReceipt(),
              claim.filedAtMillis(),
              clock.getTimeMillis(),
              coveredAmount);
      claims.set(index, claim);
      rows.put(key, Cbor.encode(claims));
    }
    return claim;
  }

  /** Returns the amount that the bank has deposited. */
  private long transferAmount(Payment payment, PaymentId paymentId, boolean coversShortfall) {
    WalletId payer = payment.payer();
    WalletId payee = payment.payee().wallet();
    // The deposit must not precede a refusal of the transfer.
    wallets.getUnfrozenProfile(payer);
    long coveredAmount =
        coversShortfall && transfers.canReach(payee.value())
            ? Math.max(0, payment.amount() - wallets.getAccount(payer).balance())
            : 0;
    if (coveredAmount > 0) {
      transactions.deposit(new Deposit(payer, coveredAmount, "claim:" + paymentId));
    }
    FeedEvent event =
        new FeedEvent.Compensated(
            clock.getTimeMillis(), payer, payment.amount(), payee, paymentId.toBytes());
    reimbursements.moveMoney(event, FeedCodec.encode(event), payee);
    return coveredAmount;
  }

  private ListRestoreClaims.Result listClaims(ListRestoreClaims query) {
    List<List<RestoreClaim>> serials = new ArrayList<>();
    rows.scan(
        Table.RESTORE_CLAIM.createKey(query.fromWallet().value(), query.fromSerial()),
        Table.RESTORE_CLAIM.createEndKey(),
        (key, value) -> {
          if (Table.getField(key, 1) != TOTAL_MARKER) {
            serials.add(decodeClaims(value));
          }
          return serials.size() < query.serialLimit();
        });
    return new ListRestoreClaims.Result(serials.stream().flatMap(List::stream).toList());
  }

  private static List<RestoreClaim> decodeClaims(byte @Nullable [] row) {
    return new ArrayList<>(
        row == null ? List.of() : List.of(Cbor.decode(row, RestoreClaim[].class)));
  }

  private static int findIndex(List<RestoreClaim> claims, PaymentId paymentId) {
    return claims.stream()
        .map(claim -> claim.decodePayment().computeId())
        .toList()
        .indexOf(paymentId);
  }
}
