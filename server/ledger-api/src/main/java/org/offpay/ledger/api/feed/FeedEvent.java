package org.offpay.ledger.api.feed;

import java.nio.ByteBuffer;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.StatusCause;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * A money movement or an {@link AccountEvent}, recorded on the home shard of {@link #wallet()}.
 * Batches between shards are not events: they only deliver the credits of events.
 */
public sealed interface FeedEvent {
  long timeMillis();

  /** Returns the wallet that the event starts from. */
  WalletId wallet();

  long amount();

  /** The bank added {@code amount} to the balance. */
  record Deposited(long timeMillis, WalletId wallet, long amount, String externalReference)
      implements FeedEvent {}

  /** The bank removed {@code amount} from the balance. */
  record Withdrawn(long timeMillis, WalletId wallet, long amount, String externalReference)
      implements FeedEvent {}

  /** The allowance's ceiling moved from balance to escrow. */
  record AllowanceIssued(long timeMillis, AllowanceTerms terms) implements FeedEvent {
    @Override
    public WalletId wallet() {
      return terms.wallet();
    }

    @Override
    public long amount() {
      return terms.ceiling();
    }
  }

  /** The unspent {@code amount}, possibly 0, moved from escrow back to the balance. */
  record EscrowReleased(long timeMillis, WalletId wallet, long amount, byte[] allowanceId)
      implements FeedEvent {}

  /**
   * A recorded decision. If {@code SETTLED}, the amount moved from the payer's escrow to the
   * payee's balance; if {@code OVERSPEND}, no money moved.
   */
  record PaymentDecided(Decision decision, byte[] signedPayment) implements FeedEvent {
    @Override
    public long timeMillis() {
      return decision.decidedAtMillis();
    }

    @Override
    public WalletId wallet() {
      return new WalletId(readField(PaymentLayout.PAYER_OFFSET));
    }

    @Override
    public long amount() {
      return readField(PaymentLayout.AMOUNT_OFFSET);
    }

    public WalletId payee() {
      return new WalletId(readField(PaymentLayout.PAYEE_OFFSET));
    }

    public long serial() {
      return readField(PaymentLayout.SERIAL_OFFSET);
    }

    private long readField(int offset) {
      return ByteBuffer.wrap(signedPayment).getLong(offset);
    }
  }

  /** The payee of a payment, or the bank, moved {@code amount} from its balance to the payer's. */
  record Refunded(
      long timeMillis, WalletId wallet, long amount, WalletId recipient, byte[] paymentId)
      implements FeedEvent {}

  /** The guarantee wallet moved {@code amount} from its balance to a defrauded payee's. */
  record Compensated(
      long timeMillis, WalletId wallet, long amount, WalletId recipient, byte[] paymentId)
      implements FeedEvent {}

  /** The bank moved {@code amount} from the balance to that of {@code recipient}. */
  record Transferred(
      long timeMillis, WalletId wallet, long amount, WalletId recipient, String externalReference)
      implements FeedEvent {}

  /** It moves no money, and is on no statement. */
  sealed interface AccountEvent extends FeedEvent {
    @Override
    default long amount() {
      return 0;
    }
  }

  /** The wallet was created. */
  record Registered(long timeMillis, WalletId wallet, String externalReference)
      implements AccountEvent {}

  /**
   * The bank or a fraud set the wallet's status. A repetition after a restore has an older cause.
   */
  record StatusChanged(long timeMillis, WalletId wallet, StatusCause cause)
      implements AccountEvent {}

  /** The bank or an enrolment replaced, removed or set the primary key. */
  record KeyChanged(long timeMillis, WalletId wallet, int keyVersion) implements AccountEvent {}

  /** The bank added or revoked a device. */
  record DeviceChanged(long timeMillis, WalletId wallet, String name, boolean isRevoked)
      implements AccountEvent {}

  /**
   * The bank changed a setting. {@code value} is a profile's name, or empty: it is never personal.
   */
  record Amended(long timeMillis, WalletId wallet, Change change, String value)
      implements AccountEvent {
    /** Archives store the names. */
    public enum Change {
      NAME_CHANGE,
      PROFILE_CHANGE,
      SALES_BLOCK,
      SALES_UNBLOCK,
      CLOSURE,
      ERASURE
    }
  }

  /** The first copy of a payment that was rejected because another payment has its serial. */
  record DoubleSpent(long timeMillis, byte[] signedPayment) implements AccountEvent {
    @Override
    public WalletId wallet() {
      return new WalletId(BigEndian.getLong(signedPayment, PaymentLayout.PAYER_OFFSET));
    }

    @Override
    public long amount() {
      return BigEndian.getLong(signedPayment, PaymentLayout.AMOUNT_OFFSET);
    }
  }
}
