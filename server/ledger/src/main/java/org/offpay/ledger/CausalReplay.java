package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/**
 * Orders the replay of the saved logs of all shards. An entry waits until the other shards have
 * applied the entries that caused it. Wherever the logs end, the replay thus stops at the latest
 * state that is consistent across shards, and never has to undo an entry. Thread-safe.
 */
public final class CausalReplay {
  /** Exceeds the difference between two shards' clocks. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  private final List<Ledger> ledgers;

  /** {@code ledgers} is indexed by shard. */
  public CausalReplay(List<Ledger> ledgers) {
    this.ledgers = ledgers;
  }

  /** Returns the time in a log entry. */
  public static long readTimeMillis(byte[] encodedEntry) {
    return LogEntry.decode(ByteBuffer.wrap(encodedEntry)).timeMillis();
  }

  /**
   * Applies the next entry of {@code shard}, or returns false if it must wait for another shard.
   */
  public boolean tryApplyEntry(int shard, byte[] encodedEntry) {
    for (Command<?> command : LogEntry.decode(ByteBuffer.wrap(encodedEntry)).commands()) {
      if (!isCauseApplied(shard, command)) {
        return false;
      }
    }
    ledgers.get(shard).apply(ByteBuffer.wrap(encodedEntry));
    return true;
  }

  private boolean isCauseApplied(int shard, Command<?> command) {
    if (command instanceof ApplyTransfer transfer) {
      return testShard(
          transfer.sourceShard(),
          source ->
              shard < source.transfers.getShardCount()
                  && hasReleased(
                      source.transfers.listOutboxes().get(shard), transfer.batch().sequence()));
    }
    if (command instanceof AcknowledgeTransfer acknowledgement) {
      return testShard(
          acknowledgement.destinationShard(),
          destination ->
              shard < destination.transfers.getShardCount()
                  && destination.transfers.getAppliedSequences()[shard]
                      >= acknowledgement.appliedSequence());
    }
    if (command instanceof CreateWallet creation) {
      return testShard(
          Registrations.getDirectoryShard(creation.wallet()),
          directory -> directory.registrations.isAssigned(creation.wallet()));
    }
    if (command instanceof CompensateClaim claim) {
      return testShard(
          claim.payer().shard(), home -> isDecidedOrRetired(home, claim.payer(), claim.serial()));
    }
    if (command instanceof RefundById refund) {
      return isPaymentApplied(
          shard, refund.instruction().payer(), refund.instruction().paymentId());
    }
    return !(command instanceof Refund refund)
        || isPaymentApplied(shard, refund.payer(), refund.paymentId());
  }

  /** A sealed batch still takes credits until it is the oldest unacknowledged one. */
  private static boolean hasReleased(OutboxStatus outbox, long sequence) {
    return outbox.sealedSequence() >= sequence && outbox.acknowledgedSequence() >= sequence - 1;
  }

  /** No further payment can settle under such a serial. */
  private static boolean isDecidedOrRetired(Shard home, WalletId payer, long serial) {
    AllowanceRow allowance = home.allowances.find(payer.value(), serial);
    return allowance == null
        ? serial < home.wallets.getAccount(payer).retiredSerial()
        : allowance.isDecided(serial);
  }

  private boolean isPaymentApplied(int shard, WalletId payer, byte[] paymentId) {
    if (payer.shard() >= ledgers.size()) {
      return false;
    }
    Ledger home = ledgers.get(payer.shard());
    // A shard that is far ahead has applied the payment, and may have retired it since.
    long leadMillis = home.getState().timeMillis() - ledgers.get(shard).getState().timeMillis();
    return payer.shard() == shard
        || leadMillis > MAX_CLOCK_SKEW_MILLIS
        || hasPayment(home, payer, new PaymentId(paymentId))
        || home.callWithShard(state -> state.claims.isPaid(payer, new PaymentId(paymentId)));
  }

  private static boolean hasPayment(Ledger home, WalletId payer, PaymentId paymentId) {
    return RestoredLedger.runQuery(home, new ListAllowances(payer, 0, Limits.MAX_PAGE_SIZE))
        .allowances()
        .stream()
        .map(AllowanceState::terms)
        .map(terms -> new ListPayments(payer, terms.firstSerial(), terms.serialCount()))
        .flatMap(query -> RestoredLedger.runQuery(home, query).records().stream())
        .anyMatch(
            record ->
                PaymentId.compute(record.bytes(), FeedCodec.PAYMENT_OFFSET).equals(paymentId));
  }

  private boolean testShard(int shard, Predicate<Shard> condition) {
    return shard < ledgers.size() && ledgers.get(shard).callWithShard(condition::test);
  }
}
