package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.ClaimRows.Claim;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.ChargeBack;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.PayCompensatedClaim;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/**
 * Orders the replay of the saved logs of all shards. An entry waits until the other shards have
 * applied the entries that caused it. Wherever the logs end, the replay thus stops at the latest
 * state that is consistent across shards, and never has to undo an entry. Each condition stays true
 * however far its shard runs ahead, so the result does not depend on scheduling. Thread-safe.
 */
public final class CausalReplay {
  private final List<Ledger> ledgers;

  /** For each shard whose next entry waits, the shard that it waits for. */
  private final Map<Integer, Integer> awaitedShards = new ConcurrentHashMap<>();

  /** A condition that held on {@code shard} before a command was proposed. */
  private record Cause(int shard, Predicate<Shard> condition) {}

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
      Cause cause = findCause(shard, command);
      if (cause != null && cause.shard() != shard && !isApplied(cause)) {
        awaitedShards.put(shard, cause.shard());
        return false;
      }
    }
    awaitedShards.remove(shard);
    ledgers.get(shard).apply(ByteBuffer.wrap(encodedEntry));
    return true;
  }

  /**
   * Once no shard can continue, returns a shard that waits for itself through others. Logs of one
   * cluster have no such cycle: each wait leads to a shard whose log has ended.
   */
  public OptionalInt findDeadlockedShard() {
    for (int start : awaitedShards.keySet()) {
      Integer shard = start;
      for (int step = 0; step < ledgers.size() && shard != null; step++) {
        shard = awaitedShards.get(shard);
      }
      if (shard != null) {
        return OptionalInt.of(shard);
      }
    }
    return OptionalInt.empty();
  }

  /**
   * Describes a pair of shards that disagree on the transfers between them, as after one has lost
   * commits. The totals can balance nevertheless, if equal amounts are missing in both directions.
   */
  public Optional<String> findTransferMismatch() {
    List<long[]> appliedSequences =
        ledgers.stream()
            .map(ledger -> ledger.callWithShard(shard -> shard.transfers.getAppliedSequences()))
            .toList();
    for (int source = 0; source < ledgers.size(); source++) {
      for (OutboxStatus outbox :
          ledgers.get(source).callWithShard(shard -> shard.transfers.listOutboxes())) {
        long[] sequences = appliedSequences.get(outbox.destinationShard());
        long applied = source < sequences.length ? sequences[source] : 0;
        if (applied < outbox.acknowledgedSequence() || !hasReleased(outbox, applied)) {
          return Optional.of(
              "shard %d has applied %d transfer batches of shard %d, which has sealed %d and has acknowledgements for %d"
                  .formatted(
                      outbox.destinationShard(),
                      applied,
                      source,
                      outbox.sealedSequence(),
                      outbox.acknowledgedSequence()));
        }
      }
    }
    return Optional.empty();
  }

  private boolean isApplied(Cause cause) {
    return cause.shard() < ledgers.size()
        && ledgers.get(cause.shard()).callWithShard(cause.condition()::test);
  }

  private @Nullable Cause findCause(int shard, Command<?> command) {
    if (command instanceof Attributed<?> attributed) {
      return attributed.decodeCommand().map(inner -> findCause(shard, inner)).orElse(null);
    }
    if (command instanceof ApplyTransfer transfer) {
      return new Cause(
          transfer.sourceShard(),
          source ->
              shard < source.transfers.getShardCount()
                  && hasReleased(
                      source.transfers.listOutboxes().get(shard), transfer.batch().sequence()));
    }
    if (command instanceof AcknowledgeTransfer acknowledgement) {
      return new Cause(
          acknowledgement.destinationShard(),
          destination ->
              shard < destination.transfers.getShardCount()
                  && destination.transfers.getAppliedSequences()[shard]
                      >= acknowledgement.appliedSequence());
    }
    if (command instanceof CreateWallet creation) {
      return new Cause(
          Registrations.getDirectoryShard(creation.wallet()),
          directory -> directory.registrations.isAssigned(creation.wallet()));
    }
    if (command instanceof CompensateClaim claim) {
      return new Cause(
          claim.payer().shard(),
          home ->
              isDecidedOrRetired(home, claim.payer(), claim.serial())
                  || isCompensable(home, claim));
    }
    if (command instanceof PayCompensatedClaim claim) {
      return new Cause(
          claim.guarantee().shard(),
          home -> home.reimbursements.isCompensationClosed(claim.payout().paymentId()));
    }
    if (command instanceof RefundById refund) {
      RefundInstruction instruction = refund.instruction();
      return awaitPayment(instruction.payer(), instruction.serial(), instruction.paymentId());
    }
    if (command instanceof ChargeBack chargeback) {
      return awaitPayment(
          chargeback.getPayer(), chargeback.getSale().serial(), chargeback.getSale().paymentId());
    }
    if (command instanceof TransferFunds transfer) {
      WalletId recipient = transfer.recipient().wallet();
      return new Cause(recipient.shard(), home -> home.wallets.contains(recipient));
    }
    return command instanceof Refund refund
        ? new Cause(refund.payer().shard(), home -> isPaymentApplied(home, refund))
        : null;
  }

  /** A sealed batch still takes credits until it is the oldest unacknowledged one. */
  private static boolean hasReleased(OutboxStatus outbox, long sequence) {
    return outbox.sealedSequence() >= sequence && outbox.acknowledgedSequence() >= sequence - 1;
  }

  /** Retirement also passes over the serials that a restore skipped, which only claims decide. */
  private static boolean isDecidedOrRetired(Shard home, WalletId payer, long serial) {
    AllowanceRow allowance = home.allowances.find(payer.value(), serial);
    Account account = home.wallets.getAccount(payer);
    return allowance == null
        ? serial < account.retiredSerial() && !home.restore.isSkipped(payer, account, serial)
        : allowance.isDecided(serial);
  }

  private static boolean isCompensable(Shard home, CompensateClaim command) {
    Claim claim =
        home.claims.findClaim(
            command.payer(), command.serial(), new PaymentId(command.payout().paymentId()));
    return claim != null && claim.mayBeCompensated();
  }

  private static Cause awaitPayment(WalletId payer, long serial, byte[] paymentId) {
    return new Cause(
        payer.shard(),
        home ->
            isDecidedOrRetired(home, payer, serial)
                || home.claims.isPaid(payer, serial, new PaymentId(paymentId)));
  }

  /**
   * This command names no serial, so a payment that retention may have deleted counts as applied.
   * If it was lost instead, its refund only precedes its repeated upload.
   */
  private boolean isPaymentApplied(Shard home, Refund refund) {
    WalletId payer = refund.payer();
    PaymentId paymentId = new PaymentId(refund.paymentId());
    return home.wallets.getAccount(payer).retiredSerial() > 0
        || listPaymentIds(home, payer).anyMatch(paymentId::equals)
        || home.claims.isPaid(payer, paymentId);
  }

  private Stream<PaymentId> listPaymentIds(Shard home, WalletId payer) {
    Ledger ledger = ledgers.get(payer.shard());
    return Stream.iterate(
            findNextAllowance(home, payer, 0),
            Optional::isPresent,
            terms -> findNextAllowance(home, payer, terms.orElseThrow().getLastSerial() + 1))
        .map(Optional::orElseThrow)
        .map(terms -> new ListPayments(payer, terms.firstSerial(), terms.serialCount()))
        .flatMap(query -> RestoredLedger.runQuery(ledger, query).records().stream())
        .map(record -> PaymentId.compute(record.bytes(), FeedCodec.PAYMENT_OFFSET));
  }

  private static Optional<AllowanceTerms> findNextAllowance(
      Shard home, WalletId payer, long fromSerial) {
    return home.allowances.list(new ListAllowances(payer, fromSerial, 1)).allowances().stream()
        .map(AllowanceState::terms)
        .findFirst();
  }
}
