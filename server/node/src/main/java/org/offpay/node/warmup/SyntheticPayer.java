package org.offpay.node.warmup;

import java.nio.ByteBuffer;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * A funded wallet with one allowance, whose payments are unsigned. A shard accepts them as payments
 * that their sender has verified. For ledgers that hold no real money.
 */
public record SyntheticPayer(WalletId wallet) {
  public static final long CEILING = 1_000_000;

  public static RegisterWallet createRegistration(String externalReference, int shard) {
    return new RegisterWallet(externalReference, shard, "", new byte[Limits.PUBLIC_KEY_LENGTH]);
  }

  public Deposit createDeposit() {
    return new Deposit(wallet, CEILING, "synthetic");
  }

  /** The upload deadline is {@code lifetimeMillis} after the issue. */
  public IssueAllowance createAllowanceRequest(
      int serialCount, long lifetimeMillis, long retentionMillis) {
    return createAllowanceRequest(
        new byte[Limits.PUBLIC_KEY_LENGTH], serialCount, lifetimeMillis, retentionMillis);
  }

  /** The same for a {@link SigningPayer} with {@code payerKey}. */
  public IssueAllowance createAllowanceRequest(
      byte[] payerKey, int serialCount, long lifetimeMillis, long retentionMillis) {
    return new IssueAllowance(
        wallet,
        new VerifiedAuthorization(0, 1, new byte[Limits.DIGEST_LENGTH], Long.MAX_VALUE),
        new IssueAllowance.Parameters(
            new byte[Limits.ALLOWANCE_ID_LENGTH],
            payerKey,
            CEILING,
            CEILING,
            serialCount,
            lifetimeMillis,
            0,
            retentionMillis,
            0),
        true);
  }

  /** Appends a payment of one minor unit to {@code batch}, whose remaining bytes are zero. */
  public void appendPayment(ByteBuffer batch, long serial, WalletId payee) {
    int offset = batch.position();
    batch
        .putLong(offset + PaymentLayout.PAYER_OFFSET, wallet.value())
        .putLong(offset + PaymentLayout.SERIAL_OFFSET, serial)
        .putLong(offset + PaymentLayout.PAYEE_OFFSET, payee.value())
        .putLong(offset + PaymentLayout.AMOUNT_OFFSET, 1)
        .position(offset + Decision.PAYMENT_LENGTH);
  }
}
