package org.offpay.gateway.banking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.fraud.Compensation;
import org.offpay.api.fraud.FraudProof;
import org.offpay.api.policy.Guarantee;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** Pays the payee of a payment that passed every offline check and was then rejected as fraud. */
public final class Compensations {
  private final BankContext bank;
  private final Policies policies;
  private final Payments payments;

  Compensations(BankContext bank, Policies policies, Payments payments) {
    this.bank = bank;
    this.policies = policies;
    this.payments = payments;
  }

  /**
   * A shard keeps only some evidence per allowance, so the rejection is derived again from the
   * allowance and from the decision recorded for the serial. Both are immutable.
   */
  public CompletableFuture<Compensation> compensatePayee(SignedPayment signed) {
    Payment claim = signed.payment();
    requireEligible(
        signed.verifySignature(bank.crypto(), bank.getKeys().getBankId()),
        claim,
        "has an invalid signature");
    WalletId payee = claim.payee().wallet();
    return bank.ledger()
        .callHomeShard(claim.payer(), new ListAllowances(claim.payer(), claim.serial(), 1))
        .thenAccept(listed -> checkAllowance(claim, listed.allowances()))
        .thenCompose(unused -> payments.readPayment(claim.payer(), claim.serial()))
        .thenAccept(
            recorded ->
                requireEligible(
                    recorded.outcome() != Outcome.SETTLED
                        || !recorded.paymentId().equals(claim.computeId()),
                    claim,
                    "has settled"))
        // A credit to a wallet that does not exist could never be delivered.
        .thenCompose(unused -> bank.ledger().callHomeShard(payee, new ReadWallet(payee)))
        .thenCompose(existingPayee -> policies.readPolicy())
        .thenCompose(
            latest -> bank.ledger().executeDebit(createCommand(claim, latest.policy().guarantee())))
        .thenApply(
            paid ->
                new Compensation(
                    claim.computeId(), payee, paid.amount(), paid.timeMillis(), paid.repeated()));
  }

  private static void checkAllowance(Payment claim, List<AllowanceState> candidates) {
    requireEligible(!candidates.isEmpty(), claim, "has no retained allowance");
    Allowance allowance = Allowances.toAllowance(candidates.get(0).terms());
    requireEligible(
        FraudProof.isUnderAllowance(claim, allowance), claim, "has no retained allowance");
    requireEligible(
        claim.createdAtMillis() <= allowance.expiresAtMillis()
            && claim.amount() <= allowance.maxPaymentAmount(),
        claim,
        "exceeds its allowance's expiry or amount per payment, which a payee checks offline");
  }

  private static Compensate createCommand(Payment claim, @Nullable Guarantee guarantee) {
    if (guarantee == null) {
      throw new ApiException(ErrorCode.POLICY_VIOLATION, "the policy names no guarantee wallet");
    }
    return new Compensate(
        guarantee.wallet(),
        claim.computeId().toBytes(),
        claim.allowanceId().toBytes(),
        claim.payee().wallet(),
        claim.amount(),
        guarantee.allowanceCap(),
        guarantee.payeeCap());
  }

  private static void requireEligible(boolean condition, Payment claim, String reason) {
    if (!condition) {
      throw new ApiException(
          ErrorCode.PAYMENT_NOT_ELIGIBLE, "payment " + claim.computeId() + " " + reason);
    }
  }
}
