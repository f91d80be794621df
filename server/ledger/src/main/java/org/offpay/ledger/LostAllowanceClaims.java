package org.offpay.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.ClaimRows.Claim;
import org.offpay.ledger.ClaimRows.ClaimedAllowance;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.ClaimState.Standing;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;

/**
 * Decides the claims under an allowance that a restore lost, as its shard would have decided the
 * payments.
 */
record LostAllowanceClaims(
    ClaimRows claims, ShardClock clock, Wallets wallets, FraudEvidence evidence) {
  /** Bounds the rows that a payer can create. One with a verdict of the bank is always recorded. */
  private static final int MAX_CLAIMS_PER_SERIAL = 8;

  private static final Comparator<Claim> PRECEDENCE =
      Comparator.comparing((Claim claim) -> claim.standing().isRejected())
          .thenComparing(claim -> !claim.row().hasReceipt())
          .thenComparing(claim -> !claim.isPaid())
          .thenComparingLong(claim -> claim.row().filedAtMillis());

  /** Records {@code filed}, which already includes what was known of its payment. */
  Claim fileClaim(FileClaim command, Claim filed, boolean isNew) {
    Payment payment = filed.payment();
    Outcome formerOutcome = command.formerOutcome();
    if (isNew
        && formerOutcome == null
        && claims.listSerial(payment.payer(), payment.serial()).size() >= MAX_CLAIMS_PER_SERIAL) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          "serial " + payment.serial() + " has " + MAX_CLAIMS_PER_SERIAL + " claims");
    }
    AllowanceTerms terms = command.allowance();
    if (terms != null) {
      claims.putAllowance(new ClaimedAllowance(terms, terms.ceiling()));
    }
    claims.putClaim(filed);
    if (isNew && formerOutcome != null && formerOutcome != Outcome.SETTLED) {
      wallets.blockForFraud(payment.payer(), formerOutcome, clock.getTimeMillis());
    }
    rejectExcess(payment);
    return requireNonNull(claims.findClaim(payment.payer(), payment.serial(), filed.paymentId()));
  }

  /**
   * Records a payment that nobody has claimed as a double spend, if a secured claim has its serial.
   */
  boolean tryRejectConflict(Claim unclaimed) {
    Payment payment = unclaimed.payment();
    boolean isConflict =
        claims.listSerial(payment.payer(), payment.serial()).stream()
            .anyMatch(
                other ->
                    other.isSecured()
                        && other.payment().allowanceId().equals(payment.allowanceId())
                        && other.payment().payerKey().equals(payment.payerKey()));
    if (isConflict) {
      claims.putClaim(unclaimed);
      wallets.blockForFraud(payment.payer(), Outcome.SERIAL_CONFLICT, clock.getTimeMillis());
      rejectExcess(payment);
    }
    return isConflict;
  }

  /**
   * Receipts alone are within the allowance, and every other claim that can be paid brings its
   * terms.
   */
  private void rejectExcess(Payment payment) {
    ClaimedAllowance allowance = claims.findAllowance(payment);
    if (allowance == null) {
      return;
    }
    Map<Long, Claim> holders = new HashMap<>();
    long remaining = allowance.capacity();
    for (Claim claim :
        claims.listAllowance(allowance.terms()).stream().sorted(PRECEDENCE).toList()) {
      Claim holder = holders.get(claim.payment().serial());
      if (holder != null || claim.payment().amount() > remaining) {
        rejectClaim(claim, allowance.terms(), holder);
      } else if (!claim.standing().isRejected()) {
        holders.put(claim.payment().serial(), claim);
        remaining -= claim.payment().amount();
      }
    }
  }

  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  private void rejectClaim(Claim claim, AllowanceTerms terms, @Nullable Claim holder) {
    evidence.add(
        terms,
        holder == null ? Outcome.OVERSPEND : Outcome.SERIAL_CONFLICT,
        claim.row().signedPayment(),
        holder == null ? null : holder.row().signedPayment());
    if (claim.standing() == Standing.PAYABLE && !claim.isSecured()) {
      claims.putClaim(claim.withStanding(Standing.REJECTED));
    }
  }
}
