package org.offpay.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.ClaimState.Standing;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/** The stored claims of a shard's payers, and what is known of their allowances. */
record ClaimRows(RowStore rows) {
  /** Sorts after every serial, in the keys of the totals. */
  private static final long TOTAL_MARKER = -1;

  /** A stored claim with its decoded payment. */
  record Claim(RestoreClaim row, Payment payment, PaymentId paymentId, Standing standing) {
    Claim(RestoreClaim row, Standing standing) {
      this(row, row.decodePayment(), row.decodePayment().computeId(), standing);
    }

    boolean isPaid() {
      return row.paidAtMillis() != 0;
    }

    /** Returns whether no other claim can take its place. */
    boolean isSecured() {
      return (row.hasReceipt() || isPaid()) && !standing.isRejected();
    }

    boolean mayBeCompensated() {
      return standing == Standing.COMPENSABLE || standing == Standing.REINSTATED;
    }

    boolean isOwedByPayer() {
      return standing != Standing.DISPLACED && standing != Standing.COMPENSABLE;
    }

    Claim withStanding(Standing newStanding) {
      return new Claim(row, payment, paymentId, newStanding);
    }
  }

  /** {@code capacity} is the part of the ceiling that no settled payment has taken. */
  record ClaimedAllowance(AllowanceTerms terms, long capacity) {}

  @Nullable Claim findClaim(WalletId payer, long serial, PaymentId paymentId) {
    return listSerial(payer, serial).stream()
        .filter(claim -> claim.paymentId().equals(paymentId))
        .findAny()
        .orElse(null);
  }

  boolean isPaid(WalletId payer, long serial, PaymentId paymentId) {
    Claim claim = findClaim(payer, serial, paymentId);
    return claim != null && claim.isPaid();
  }

  boolean isPaid(WalletId payer, PaymentId paymentId) {
    return listRange(payer, 0, TOTAL_MARKER).stream()
        .anyMatch(claim -> claim.isPaid() && claim.paymentId().equals(paymentId));
  }

  /** Lists the claims for one serial, in order of filing. */
  List<Claim> listSerial(WalletId payer, long serial) {
    return serial < 0 ? List.of() : decodeClaims(rows.get(createKey(payer, serial)));
  }

  List<Claim> listAllowance(AllowanceTerms terms) {
    return listRange(terms.wallet(), terms.firstSerial(), terms.getLastSerial() + 1).stream()
        .filter(
            claim -> Arrays.equals(claim.payment().allowanceId().toBytes(), terms.allowanceId()))
        .toList();
  }

  List<Claim> listPage(ListRestoreClaims query) {
    List<byte[]> serials = new ArrayList<>();
    rows.scan(
        createKey(query.fromWallet(), query.fromSerial()),
        Table.RESTORE_CLAIM.createEndKey(),
        (key, value) -> {
          if (Table.getField(key, 1) != TOTAL_MARKER) {
            serials.add(value);
          }
          return serials.size() < query.serialLimit();
        });
    return serials.stream().flatMap(row -> decodeClaims(row).stream()).toList();
  }

  /** Adds {@code claim}, or replaces the one for its payment. */
  Claim putClaim(Claim claim) {
    Payment payment = claim.payment();
    List<Claim> claims = new ArrayList<>(listSerial(payment.payer(), payment.serial()));
    int index = claims.stream().map(Claim::paymentId).toList().indexOf(claim.paymentId());
    Standing storedStanding = index < 0 ? Standing.PAYABLE : claims.get(index).standing();
    if (index < 0) {
      claims.add(claim);
    } else {
      claims.set(index, claim);
    }
    rows.put(
        createKey(payment.payer(), payment.serial()),
        Cbor.encode(claims.stream().map(Claim::row).toList()));
    if (claim.standing() != storedStanding) {
      rows.put(createStandingKey(claim), Cbor.encode(claim.standing()));
    }
    return claim;
  }

  @Nullable ClaimedAllowance findAllowance(Payment payment) {
    return Rows.read(
        rows,
        Table.CLAIMED_ALLOWANCE.createKey(payment.allowanceId().toBytes(), payment.payer().value()),
        ClaimedAllowance.class);
  }

  void putAllowance(ClaimedAllowance allowance) {
    AllowanceTerms terms = allowance.terms();
    rows.put(
        Table.CLAIMED_ALLOWANCE.createKey(terms.allowanceId(), terms.wallet().value()),
        Cbor.encode(allowance));
  }

  /**
   * Reads the sum of the claims that {@code FileRestoreClaim} has filed under the payment's
   * allowance.
   */
  CappedTotal readTotal(Payment payment, long cap) {
    return CappedTotal.read(
        rows,
        Table.RESTORE_CLAIM.createKey(
            payment.allowanceId().toBytes(), payment.payer().value(), TOTAL_MARKER),
        cap);
  }

  private List<Claim> listRange(WalletId payer, long fromSerial, long toSerial) {
    return Rows.list(
            rows,
            createKey(payer, fromSerial),
            createKey(payer, toSerial),
            Integer.MAX_VALUE,
            (key, value) -> value)
        .stream()
        .flatMap(row -> decodeClaims(row).stream())
        .toList();
  }

  private List<Claim> decodeClaims(byte @Nullable [] row) {
    return row == null
        ? List.of()
        : Arrays.stream(Cbor.decode(row, RestoreClaim[].class))
            .map(stored -> new Claim(stored, Standing.PAYABLE))
            .map(
                claim ->
                    claim.withStanding(
                        Objects.requireNonNullElse(
                            Rows.read(rows, createStandingKey(claim), Standing.class),
                            claim.standing())))
            .toList();
  }

  private static byte[] createKey(WalletId payer, long serial) {
    return Table.RESTORE_CLAIM.createKey(payer.value(), serial);
  }

  private static byte[] createStandingKey(Claim claim) {
    return Table.CLAIM_STANDING.createKey(
        claim.paymentId().toBytes(), claim.payment().payer().value(), claim.payment().serial());
  }
}
