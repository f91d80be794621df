package org.offpay.ledger.api.command;

import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.Reply;
import org.offpay.protocol.WalletId;

/**
 * Makes a refusal the answer to a write, unless the write has an answer already, and returns the
 * answer that is stored. A gateway reports no refusal of a write before this has committed.
 *
 * @param <R> the result type of the write
 */
public sealed interface RecordRefusal<R> extends Command<R> {
  Reply.Refusal refusal();

  @Override
  default int getRequiredFormat() {
    return EntryFormat.V3;
  }

  /** Refuses a {@link Deposit}, {@link Withdraw} or {@link SetWalletStatus}. */
  record OfTransaction(
      WalletId wallet,
      String externalReference,
      ExternalTransaction.Kind kind,
      long amount,
      Reply.Refusal refusal)
      implements RecordRefusal<ExternalTransaction> {
    public OfTransaction {
      Limits.requirePresent("wallet", wallet);
      Limits.requireText("external_reference", externalReference);
      Limits.requirePresent("kind", kind);
      Limits.requirePresent("refusal", refusal);
    }
  }

  /** Refuses a {@link TransferFunds} or {@link ChargeBack}. */
  record OfTransfer(WalletId wallet, TransferInstruction instruction, Reply.Refusal refusal)
      implements RecordRefusal<ExternalTransaction> {
    public OfTransfer {
      Limits.requirePresent("wallet", wallet);
      Limits.requirePresent("instruction", instruction);
      Limits.requirePresent("refusal", refusal);
    }

    @Override
    public int getRequiredFormat() {
      return EntryFormat.V6;
    }
  }

  /** Refuses an {@link AmendWallet}. */
  record OfAmendment(AmendWallet command, Reply.Refusal refusal)
      implements RecordRefusal<ExternalTransaction> {
    public OfAmendment {
      Limits.requirePresent("command", command);
      Limits.requirePresent("refusal", refusal);
    }

    @Override
    public int getRequiredFormat() {
      return EntryFormat.V6;
    }
  }

  /** Refuses an {@link IssueAllowance}. */
  record OfAllowance(WalletId wallet, VerifiedAuthorization authorization, Reply.Refusal refusal)
      implements RecordRefusal<AllowanceTerms> {
    public OfAllowance {
      Limits.requirePresent("wallet", wallet);
      Limits.requirePresent("authorization", authorization);
      Limits.requirePresent("refusal", refusal);
    }
  }

  /** Refuses a {@link Refund}. */
  record OfRefund(WalletId wallet, VerifiedAuthorization authorization, Reply.Refusal refusal)
      implements RecordRefusal<Refund.Result> {
    public OfRefund {
      Limits.requirePresent("wallet", wallet);
      Limits.requirePresent("authorization", authorization);
      Limits.requirePresent("refusal", refusal);
    }
  }

  /** Refuses a {@link RefundById}. */
  record OfRefundById(RefundInstruction instruction, Reply.Refusal refusal)
      implements RecordRefusal<Refund.Result> {
    public OfRefundById {
      Limits.requirePresent("instruction", instruction);
      Limits.requirePresent("refusal", refusal);
    }
  }

  /**
   * Keeps open the refund that its sender says a restore has lost, even after the recovery period.
   */
  record OfRepeatedRefund(OfRefundById attempt) implements RecordRefusal<Refund.Result> {
    public OfRepeatedRefund {
      Limits.requirePresent("attempt", attempt);
    }

    @Override
    public Reply.Refusal refusal() {
      return attempt.refusal();
    }

    @Override
    public int getRequiredFormat() {
      return EntryFormat.V4;
    }
  }

  /** Refuses a {@link CompensateClaim}. */
  record OfClaim(byte[] paymentId, String reference, Reply.Refusal refusal)
      implements RecordRefusal<Compensate.Result> {
    public OfClaim {
      Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
      Limits.requirePresent("reference", reference);
      Limits.requirePresent("refusal", refusal);
    }
  }
}
