package org.offpay.ledger;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.ClaimRows.Claim;
import org.offpay.ledger.ClaimRows.ClaimedAllowance;
import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.ClaimState.Standing;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.command.CloseCompensation;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.PayClaim;
import org.offpay.ledger.api.command.PayCompensatedClaim;
import org.offpay.ledger.api.command.PayRestoreClaim;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.CheckPayerKey;
import org.offpay.ledger.api.query.ListClaims;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/**
 * Answers the requests on claims, and pays them. Claims and payments together take at most an
 * allowance's ceiling from its payer.
 */
record RestoreClaims(
    ClaimRows claims,
    ClaimFiling filing,
    ShardFormat format,
    ShardClock clock,
    Wallets wallets,
    RestoreState restore,
    ExternalTransactions transactions,
    Reimbursements reimbursements,
    OpenWrites openWrites) {
  private record Share(WalletId recipient, long amount) {}

  void addHandlers(RequestHandlers handlers) {
    handlers.add(FileClaim.class, command -> describeClaim(filing.fileClaim(command)));
    handlers.add(HoldClaim.class, command -> describeClaim(filing.holdClaim(command.claim())));
    handlers.add(CheckPayerKey.class, query -> filing.hasPayerKey(query.claim().decodePayment()));
    handlers.add(ExcludePayment.class, filing::excludePayment);
    handlers.add(PayClaim.class, command -> describeClaim(payClaim(command, null)));
    handlers.add(CloseCompensation.class, reimbursements::closeCompensation);
    handlers.add(
        PayCompensatedClaim.class, command -> describeClaim(payClaim(command.payout(), command)));
    handlers.add(
        ListClaims.class,
        query ->
            new ListClaims.Result(
                claims.listPage(query.range()).stream().map(this::describeClaim).toList()));
    // The requests of release 0.5.0.
    handlers.add(FileRestoreClaim.class, filing::fileClaim);
    handlers.add(
        PayRestoreClaim.class,
        command ->
            payClaim(
                    new PayClaim(
                        command.wallet(),
                        command.serial(),
                        command.paymentId(),
                        command.coversShortfall(),
                        true),
                    null)
                .row());
    handlers.add(
        ListRestoreClaims.class,
        query ->
            new ListRestoreClaims.Result(claims.listPage(query).stream().map(Claim::row).toList()));
  }

  private Claim payClaim(PayClaim command, @Nullable PayCompensatedClaim compensation) {
    PaymentId paymentId = new PaymentId(command.paymentId());
    Claim claim = claims.findClaim(command.wallet(), command.serial(), paymentId);
    if (claim == null) {
      throw new RefusalException(RefusalCode.NOT_FOUND, "payment " + paymentId + " has no claim");
    }
    if (claim.isPaid()) {
      return claim;
    }
    if (format.isAtLeast(EntryFormat.V4)) {
      requirePayable(claim, command.overridesHold());
    }
    if (claim.mayBeCompensated() != (compensation != null)) {
      throw new RefusalException(
          RefusalCode.PAYMENT_NOT_ELIGIBLE,
          "payment "
              + paymentId
              + (compensation == null ? " may have been" : " was not")
              + " compensated");
    }
    long coveredAmount =
        transferAmount(claim, command.coversShortfall(), splitAmount(claim, compensation));
    RestoreClaim row = claim.row();
    return claims.putClaim(
        new Claim(
            new RestoreClaim(
                row.signedPayment(),
                row.hasReceipt(),
                row.filedAtMillis(),
                clock.getTimeMillis(),
                coveredAmount),
            claim.standing()));
  }

  private void requirePayable(Claim claim, boolean overridesHold) {
    ClaimState state = describeClaim(claim);
    if (state.standing().isRejected()) {
      throw new RefusalException(
          RefusalCode.PAYMENT_NOT_ELIGIBLE,
          "payment "
              + claim.paymentId()
              + " is a double spend or an overspend; see 'offpay bank fraud compensate'");
    }
    if (state.heldUntilMillis() != 0 && !overridesHold) {
      throw new RefusalException(
          RefusalCode.PAYMENT_NOT_ELIGIBLE,
          "payment "
              + claim.paymentId()
              + " has no receipt, and a claim with one may take its place until "
              + Instant.ofEpochMilli(state.heldUntilMillis()));
    }
  }

  /** Returns what each recipient gets of the claim's amount. */
  private static List<Share> splitAmount(Claim claim, @Nullable PayCompensatedClaim compensation) {
    List<Share> shares = new ArrayList<>();
    long remaining = claim.payment().amount();
    if (compensation != null && compensation.compensatedAmount() > 0) {
      Limits.requireRange("compensated_amount", compensation.compensatedAmount(), 0, remaining);
      shares.add(new Share(compensation.guarantee(), compensation.compensatedAmount()));
      remaining -= compensation.compensatedAmount();
    }
    if (remaining > 0) {
      shares.add(new Share(claim.payment().payee().wallet(), remaining));
    }
    return shares;
  }

  /** Returns the amount that the bank has deposited. */
  private long transferAmount(Claim claim, boolean coversShortfall, List<Share> shares) {
    WalletId payer = claim.payment().payer();
    long amount = claim.payment().amount();
    // The deposit must not precede a refusal of the transfer.
    if (format.isAtLeast(EntryFormat.V5)) {
      // A claim stands for a payment from escrow, which no freeze stops.
      wallets.getProfile(payer);
    } else {
      wallets.getUnfrozenProfile(payer);
    }
    long payerShare = computePayerShare(claim);
    if (payerShare < amount && !coversShortfall) {
      throw new RefusalException(
          RefusalCode.INSUFFICIENT_FUNDS,
          "other payments have used the claim's serial or its allowance's ceiling, so the bank must cover it");
    }
    long advance = Math.max(0, payerShare - wallets.getAccount(payer).balance());
    shares.forEach(share -> reimbursements.requireReachable(share.recipient()));
    long coveredAmount = coversShortfall ? amount - payerShare + advance : 0;
    if (coveredAmount > 0) {
      transactions.coverClaim(new Deposit(payer, coveredAmount, "claim:" + claim.paymentId()));
    }
    // Refuses before the first share has moved.
    Account unused = wallets.getAccount(payer).debit(amount);
    for (Share share : shares) {
      FeedEvent.Compensated event =
          new FeedEvent.Compensated(
              clock.getTimeMillis(),
              payer,
              share.amount(),
              share.recipient(),
              claim.paymentId().toBytes());
      byte[] record =
          format.isAtLeast(EntryFormat.V4)
              ? FeedCodec.encodeClaimPayout(event, claim.payment().requestId().toBytes())
              : FeedCodec.encode(event);
      reimbursements.transferFunds(event, record, share.recipient());
    }
    // The payer's money may only be late: it can come from a write that has yet to be repeated.
    if (advance > 0 && format.isAtLeast(EntryFormat.V4)) {
      openWrites.addWrite(
          new OpenWrite(
              OpenWriteType.ADVANCE,
              payer,
              null,
              "advance:" + claim.paymentId(),
              advance,
              Table.NO_VALUE),
          new Reply.Refusal(
              RefusalCode.INSUFFICIENT_FUNDS, "the payer's balance did not cover the claim"));
    }
    return coveredAmount;
  }

  private long computePayerShare(Claim claim) {
    if (!claim.isOwedByPayer()) {
      return 0;
    }
    ClaimedAllowance allowance = claims.findAllowance(claim.payment());
    long remaining = allowance == null ? Long.MAX_VALUE : allowance.capacity();
    for (Claim other :
        allowance == null ? List.<Claim>of() : claims.listAllowance(allowance.terms())) {
      if (other.isPaid() && other.isOwedByPayer()) {
        remaining = Math.max(0, remaining - other.payment().amount());
      }
    }
    return Math.min(claim.payment().amount(), remaining);
  }

  /**
   * A claim that release 0.5.0 filed has no stored standing, and can share its serial with a
   * receipt.
   */
  private ClaimState describeClaim(Claim claim) {
    if (claim.mayBeCompensated() && claim.row().hasReceipt() && format.isAtLeast(EntryFormat.V5)) {
      return new ClaimState(
          claim.row(), claim.isOwedByPayer() ? Standing.PAYABLE : Standing.DISPLACED, 0);
    }
    if (claim.standing() != Standing.PAYABLE || claim.isSecured()) {
      return new ClaimState(claim.row(), claim.standing(), 0);
    }
    if (claims.listSerial(claim.payment().payer(), claim.payment().serial()).stream()
        .anyMatch(Claim::isSecured)) {
      return new ClaimState(claim.row(), Standing.REJECTED, 0);
    }
    long graceEndMillis = restore.getPoint().graceEndMillis();
    return new ClaimState(
        claim.row(),
        Standing.PAYABLE,
        clock.getConfirmedTimeMillis() < graceEndMillis ? graceEndMillis : 0);
  }
}
