package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.ClaimRows.Claim;
import org.offpay.ledger.ClaimRows.ClaimedAllowance;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.ClaimState.Standing;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;

/**
 * Takes the payments that carry a signature of the bank from before a restore. It records a claim
 * only if the payment can never settle, and lets a compensation proceed only if its claim can never
 * be paid, so a payment is paid in one way at most.
 */
record ClaimFiling(
    int shard,
    ClaimRows claims,
    ShardClock clock,
    Wallets wallets,
    WalletKeys keys,
    Allowances allowances,
    RestoreState restore,
    Settlement settlement,
    LostAllowanceClaims lostClaims,
    OpenWrites openWrites) {
  Claim fileClaim(FileClaim command) {
    Payment payment = command.decodePayment();
    // The payer can sign any number of payments for a serial, but not the bank's verdicts.
    String reference =
        command.formerOutcome() == null
            ? "serial " + payment.serial()
            : payment.computeId().toString();
    OpenWrite write =
        OpenWrite.ofCommand(
            OpenWriteType.CLAIM, payment.payer(), reference, payment.amount(), command);
    // The cancellation of a claim does not bind one with other evidence.
    List<Object> request =
        List.of(payment.computeId().toString(), String.valueOf(command.formerOutcome()));
    return openWrites.runRequest(
        write,
        request,
        () -> {
          if (payment.payer().shard() != shard) {
            throw keepOpen(write, "the shard of payer " + payment.payer() + " does not exist");
          }
          return decideClaim(command, write);
        });
  }

  /**
   * Holds a claim whose evidence the thief of a revoked key could have signed. The payer's own
   * signature still shows who is to pay. The restore may have lost that key too, so the operator's
   * approval checks it.
   */
  Claim holdClaim(FileClaim command) {
    Claim filed =
        createClaim(
            command.signedPayment(), command.formerOutcome() == Outcome.SETTLED, Standing.PAYABLE);
    Payment payment = filed.payment();
    Claim known = findKnownClaim(filed);
    if (known != null && (known.row().hasReceipt() || !filed.row().hasReceipt())) {
      return known;
    }
    AllowanceRow allowance = findAllowance(payment);
    if (allowance == null
        ? !isSkipped(payment) || payment.isUnload()
        : !restore.precedesRestore(payment.serial())
            || (allowance.isDecided(payment.serial()) && !isDisplaced(filed))) {
      throw createNotLost(payment);
    }
    OpenWrite write =
        OpenWrite.ofCommand(
            OpenWriteType.CLAIM,
            payment.payer(),
            HoldClaim.REFERENCE_PREFIX
                + filed.paymentId()
                + (filed.row().hasReceipt() ? ":receipt" : ""),
            payment.amount(),
            command);
    boolean hasPayerKey = hasPayerKey(payment);
    if (!hasPayerKey
        && (allowance != null || !openWrites.isDeferred(write, RefusalCode.PAYMENT_NOT_ELIGIBLE))) {
      throw createNotEligible(
          filed, "has evidence under a revoked key, and is not signed with a key of its payer");
    }
    return openWrites.runAttempt(
        write,
        () -> {
          Reply.Refusal cause =
              new Reply.Refusal(
                  RefusalCode.PAYMENT_NOT_ELIGIBLE,
                  (hasPayerKey ? "the payer" : "a key that was not registered at the time")
                      + " has signed this payment to "
                      + payment.payee().wallet()
                      + ", but a revoked key has signed the bank's evidence for it");
          openWrites.holdWrite(write, cause);
          throw OpenWrites.createAnswer(cause);
        });
  }

  /** Returns whether the ledger itself shows that the key in {@code payment} is its payer's. */
  boolean hasPayerKey(Payment payment) {
    byte[] payerKey = payment.payerKey().toBytes();
    AllowanceRow allowance = findAllowance(payment);
    return allowance == null
        ? wallets.contains(payment.payer()) && keys.wasAssignedKey(payment.payer(), payerKey)
        : Arrays.equals(payerKey, allowances.getTerms(allowance).payerKey());
  }

  /** Returns whether a claim on a decided serial has a receipt that the ledger has not honoured. */
  private boolean isDisplaced(Claim claim) {
    return claim.row().hasReceipt()
        && !claim.payment().isUnload()
        && !settlement.isSettled(claim.row().signedPayment());
  }

  /** The filing of a gateway of release 0.5.0, which sends no terms. */
  RestoreClaim fileClaim(FileRestoreClaim command) {
    Claim claim = createClaim(command.signedPayment(), command.hasReceipt(), Standing.PAYABLE);
    Payment payment = claim.payment();
    Claim known = findKnownClaim(claim);
    if (known != null) {
      return known.row();
    }
    AllowanceRow allowance = findAllowance(payment);
    boolean isLost =
        allowance == null
            ? isSkipped(payment)
            : command.hasReceipt()
                && restore.isRestored()
                && allowance.released
                && !allowance.isDecided(payment.serial());
    if (!isLost) {
      throw createNotLost(payment);
    }
    if (!command.hasReceipt() && !claims.listSerial(payment.payer(), payment.serial()).isEmpty()) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          "another payment is claimed under serial " + payment.serial());
    }
    CappedTotal total =
        claims.readTotal(
            payment, command.hasReceipt() ? Long.MAX_VALUE : command.allowanceCeiling());
    total.requireRemaining(payment.amount(), "claims under this allowance");
    total.add(payment.amount());
    return claims.putClaim(claim).row();
  }

  boolean excludePayment(ExcludePayment command) {
    Claim excluded = createClaim(command.signedPayment(), false, Standing.COMPENSABLE);
    Payment payment = excluded.payment();
    Claim known = findKnownClaim(excluded);
    AllowanceRow allowance = findAllowance(payment);
    if (known != null) {
      if (!known.standing().isRejected() || (known.row().hasReceipt() && hasFormat5())) {
        throw createNotEligible(excluded, "has a claim, which 'offpay bank claims pay' pays");
      }
      requireOfflineChecks(excluded, allowance);
      claims.putClaim(known.withStanding(Standing.COMPENSABLE));
      return allowance == null || !allowance.isDecided(payment.serial());
    }
    if (allowance == null) {
      if (!isSkipped(payment)) {
        return false;
      }
      requireOfflineChecks(excluded, null);
      return lostClaims.tryRejectConflict(excluded);
    }
    if (!restore.precedesRestore(payment.serial())) {
      return false;
    }
    OpenWrite write =
        OpenWrite.ofCommand(
            OpenWriteType.CLAIM, payment.payer(), excluded.paymentId().toString(), 0, command);
    // A conflict that waits for the other payment must not take the serial as an overspend.
    if (!canReject(allowance, payment, !isOpenConflict(write))
        || !isFraud(decidePayment(command.signedPayment(), command.signingKeyId()).outcome())) {
      throw createNotEligible(excluded, "is not rejected as a double spend or an overspend");
    }
    openWrites.runAttempt(write, () -> claims.putClaim(excluded));
    return false;
  }

  /** Refuses a payment that its payee should have declined, or may have had to. */
  private void requireOfflineChecks(Claim claim, @Nullable AllowanceRow allowance) {
    if (!hasFormat5()) {
      return;
    }
    Payment payment = claim.payment();
    ClaimedAllowance claimed = claims.findAllowance(payment);
    AllowanceTerms claimedTerms = claimed == null ? null : claimed.terms();
    AllowanceTerms terms = allowance == null ? claimedTerms : allowances.getTerms(allowance);
    if (terms == null) {
      throw createNotEligible(
          claim,
          "is under an allowance whose terms are unknown until a payee's phone files them with a claim");
    }
    if (payment.createdAtMillis() > terms.expiresAtMillis()
        || payment.amount() > terms.maxPaymentAmount()) {
      throw createNotEligible(
          claim, "is dated after its allowance's expiry, or exceeds its amount per payment");
    }
  }

  /**
   * Only a verdict shows that the payment was signed in time. From format 6, a claim without one is
   * accepted for as long as the payment itself would have settled.
   */
  private void requireTimelyClaim(FileClaim command, Claim filed) {
    AllowanceTerms terms = command.allowance();
    if (hasFormat5()
        && command.formerOutcome() == null
        && terms != null
        && clock.getConfirmedTimeMillis()
            > Math.max(terms.uploadDeadlineMillis(), restore.getPoint().graceEndMillis())
        && (!openWrites.format().isAtLeast(EntryFormat.V6)
            || clock.getExpiryTimeMillis() > terms.uploadDeadlineMillis())) {
      throw createNotEligible(
          filed, "has no receipt, and its allowance's upload deadline has passed");
    }
  }

  private boolean hasFormat5() {
    return openWrites.format().isAtLeast(EntryFormat.V5);
  }

  private boolean isOpenConflict(OpenWrite write) {
    OpenWrite open = openWrites.findWrite(write);
    return open != null
        && ShardCodec.decodeRequest(open.details()) instanceof FileClaim claim
        && claim.formerOutcome() == Outcome.SERIAL_CONFLICT;
  }

  private Claim decideClaim(FileClaim command, OpenWrite write) {
    Outcome formerOutcome = command.formerOutcome();
    Claim filed =
        createClaim(
            command.signedPayment(),
            formerOutcome == Outcome.SETTLED,
            isFraud(formerOutcome) ? Standing.REJECTED : Standing.PAYABLE);
    Claim known = findKnownClaim(filed);
    AllowanceRow allowance = findAllowance(filed.payment());
    if (allowance == null && isSkipped(filed.payment()) && !filed.payment().isUnload()) {
      if (known == null) {
        requireTimelyClaim(command, filed);
      }
      return lostClaims.fileClaim(
          command, known == null ? filed : mergeLostClaims(known, filed), known == null);
    }
    if (known != null) {
      return claims.putClaim(mergeClaims(known, filed));
    }
    if (allowance == null || !restore.precedesRestore(filed.payment().serial())) {
      throw createNotLost(filed.payment());
    }
    return formerOutcome != null && isFraud(formerOutcome)
        ? repeatRejection(command, formerOutcome, filed, allowance, write)
        : repeatSettlement(command, filed, allowance, write);
  }

  /** A payment gets no verdict by upload if the restore lost the key of its payee's address. */
  private Claim repeatSettlement(
      FileClaim command, Claim filed, AllowanceRow allowance, OpenWrite write) {
    Decision decision =
        command.isPayeeKnown()
            ? decidePayment(command.signedPayment(), command.signingKeyId())
            : new Decision(Outcome.UNKNOWN_PAYEE, 0, 0);
    Outcome outcome = decision.outcome();
    if (outcome == Outcome.UNKNOWN_PAYEE) {
      throw keepOpen(write, "payee " + filed.payment().payee().wallet() + " is not registered");
    }
    if (outcome == Outcome.SETTLED) {
      return describeSettlement(filed, decision);
    }
    if (!filed.row().hasReceipt() || outcome == Outcome.FORGED || filed.payment().isUnload()) {
      throw createNotLost(filed.payment());
    }
    if (isFraud(outcome)) {
      return claims.putClaim(filed.withStanding(Standing.DISPLACED));
    }
    claims.putAllowance(
        new ClaimedAllowance(allowances.getTerms(allowance), allowance.getUnspent()));
    return claims.putClaim(filed);
  }

  /**
   * Deciding the payment before those that excluded it have come back would settle it in their
   * place.
   */
  private Claim repeatRejection(
      FileClaim command,
      Outcome formerOutcome,
      Claim filed,
      AllowanceRow allowance,
      OpenWrite write) {
    Payment payment = filed.payment();
    if (canReject(allowance, payment, formerOutcome == Outcome.OVERSPEND)) {
      Decision decision = decidePayment(command.signedPayment(), command.signingKeyId());
      return decision.outcome() == Outcome.SETTLED ? describeSettlement(filed, decision) : filed;
    }
    if (openWrites.findWrite(write) == null) {
      wallets.blockForFraud(payment.payer(), formerOutcome, clock.getTimeMillis());
    }
    if (allowance.released) {
      return claims.putClaim(filed);
    }
    throw keepOpen(
        write,
        "it was rejected as fraud, and the payments that excluded it have not been uploaded again");
  }

  /** Returns whether a decision on {@code payment} now would move no money. */
  private static boolean canReject(
      AllowanceRow allowance, Payment payment, boolean mayBeOverspend) {
    return allowance.isDecided(payment.serial())
        || (mayBeOverspend && !allowance.released && !allowance.canPay(payment.amount()));
  }

  /** Under a lost allowance, a receipt takes back its serial even after a compensation request. */
  private Claim mergeLostClaims(Claim known, Claim filed) {
    Claim merged = mergeClaims(known, filed);
    boolean gainsReceipt = merged.row().hasReceipt() && !known.row().hasReceipt();
    return gainsReceipt && known.mayBeCompensated() && hasFormat5()
        ? merged.withStanding(Standing.REINSTATED)
        : merged;
  }

  /** A receipt outranks a rejection, and both outrank the allowance alone. */
  private static Claim mergeClaims(Claim known, Claim filed) {
    RestoreClaim row = known.row();
    if (filed.row().hasReceipt() && !row.hasReceipt()) {
      return new Claim(
          new RestoreClaim(
              row.signedPayment(),
              true,
              row.filedAtMillis(),
              row.paidAtMillis(),
              row.coveredAmount()),
          known.standing() == Standing.REJECTED ? Standing.PAYABLE : known.standing());
    }
    return filed.standing() == Standing.REJECTED
            && known.standing() == Standing.PAYABLE
            && !known.isSecured()
        ? known.withStanding(Standing.REJECTED)
        : known;
  }

  private Decision decidePayment(byte[] signedPayment, int signingKeyId) {
    ByteBuffer batch =
        ByteBuffer.allocate(Decision.PAYMENT_LENGTH)
            .put(signedPayment)
            .putShort((short) signingKeyId)
            .flip();
    return Decision.unpack(
        settlement.decideAll(new PaymentDecoder(EntryFormat.V1, clock.getTimeMillis(), batch))[0]);
  }

  private static Claim describeSettlement(Claim filed, Decision decision) {
    RestoreClaim row = filed.row();
    return new Claim(
        new RestoreClaim(
            row.signedPayment(),
            row.hasReceipt(),
            row.filedAtMillis(),
            decision.decidedAtMillis(),
            0),
        Standing.SETTLED);
  }

  private Claim createClaim(byte[] signedPayment, boolean hasReceipt, Standing standing) {
    return new Claim(
        new RestoreClaim(signedPayment, hasReceipt, clock.getTimeMillis(), 0, 0), standing);
  }

  private @Nullable Claim findKnownClaim(Claim claim) {
    return claims.findClaim(claim.payment().payer(), claim.payment().serial(), claim.paymentId());
  }

  private @Nullable AllowanceRow findAllowance(Payment payment) {
    return allowances.find(payment.payer().value(), payment.serial());
  }

  private boolean isSkipped(Payment payment) {
    return restore.isSkipped(
        payment.payer(), wallets.getAccount(payment.payer()), payment.serial());
  }

  private RefusalException keepOpen(OpenWrite write, String cause) {
    return openWrites.openWrite(write, new Reply.Refusal(RefusalCode.PAYMENT_NOT_ELIGIBLE, cause));
  }

  private static boolean isFraud(@Nullable Outcome outcome) {
    return outcome == Outcome.SERIAL_CONFLICT || outcome == Outcome.OVERSPEND;
  }

  private static RefusalException createNotLost(Payment payment) {
    return new RefusalException(
        RefusalCode.NOT_FOUND,
        "serial "
            + payment.serial()
            + " of wallet "
            + payment.payer()
            + " is not lost: upload the payment for its verdict");
  }

  private static RefusalException createNotEligible(Claim claim, String reason) {
    return new RefusalException(
        RefusalCode.PAYMENT_NOT_ELIGIBLE, "payment " + claim.paymentId() + " " + reason);
  }
}
