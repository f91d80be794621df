package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.ChargeBack;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.EpochCommand;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.Query;
import org.offpay.protocol.Outcome;

/**
 * Shards joined by a network that loses, repeats and reorders messages. Every committed entry is
 * compared with the {@link ReferenceModel}.
 */
final class SimulatedCluster {
  final List<SimulatedGroup> groups = new ArrayList<>();
  final ReferenceModel model = new ReferenceModel();
  final Set<Outcome> seenOutcomes = new TreeSet<>();

  /** For each shard and epoch, the model's movement count at the cut. */
  final List<NavigableMap<Long, Integer>> cuts = new ArrayList<>();

  private final Random random;
  private final List<SimulatedExpiry> expiries = new ArrayList<>();
  private final double lossProbability;
  private final double repeatProbability;
  private final List<Runnable> messages = new ArrayList<>();
  private final List<List<Command<?>>> proposedCommands = new ArrayList<>();
  private final List<List<ScreenedPayment>> proposedPayments = new ArrayList<>();
  private final Set<ByteBuffer> appliedCommands = new HashSet<>();
  private final Map<ByteBuffer, Long> recordedDecisions = new HashMap<>();
  private long timeMillis = TestShard.START_MILLIS;

  /** Sees every success in log order, before the model does. */
  BiConsumer<Command<?>, Object> successListener = (command, result) -> {};

  /** The screening may be long before the commit, and on a lagging replica. */
  private record ScreenedPayment(TestPayment payment, boolean matchesAllowance) {}

  SimulatedCluster(int shardCount, Random random, @Nullable ShardControls controls) {
    this.random = random;
    lossProbability = random.nextDouble() * 0.3;
    repeatProbability = random.nextDouble() * 0.4;
    for (int shard = 0; shard < shardCount; shard++) {
      groups.add(new SimulatedGroup(shard, shardCount, random));
      expiries.add(new SimulatedExpiry(random, controls));
      cuts.add(new TreeMap<>(Map.of(0L, 0)));
      proposedCommands.add(new ArrayList<>());
      proposedPayments.add(new ArrayList<>());
    }
  }

  void advanceTime(long millis) {
    timeMillis += millis;
  }

  void send(Runnable delivery) {
    messages.add(delivery);
  }

  void sendCommand(int shard, Command<?> command) {
    send(() -> proposedCommands.get(shard).add(command));
  }

  void sendPayment(TestPayment payment) {
    int shard = payment.getPayer().shard();
    send(
        () -> {
          Ledger replica = groups.get(shard).pickReplica();
          PaymentScreening screening = payment.screenOn(replica);
          long stored = replica.findStoredDecisions(payment.bytes(), screening, () -> false)[0];
          if (stored == Decision.NONE) {
            proposedPayments
                .get(shard)
                .add(new ScreenedPayment(payment, screening.matchingIndexes().get(0)));
          } else {
            assertThat(stored).isEqualTo(recordedDecisions.get(payment.getBody()));
          }
        });
  }

  void sendTransfer(Ledger source, int destination) {
    ApplyTransfer transfer = source.getNextTransfer(destination);
    if (transfer != null) {
      sendCommand(destination, transfer);
    }
  }

  boolean deliverMessage() {
    if (messages.isEmpty()) {
      return false;
    }
    int index = random.nextInt(messages.size());
    Runnable message =
        random.nextDouble() < repeatProbability ? messages.get(index) : messages.remove(index);
    if (random.nextDouble() >= lossProbability) {
      message.run();
    }
    return true;
  }

  <R> R query(int shard, Query<R> query) {
    return TestShard.unwrap(query, groups.get(shard).readLeader().query(query));
  }

  <R> R execute(int shard, Command<R> command) {
    return TestShard.unwrap(command, commit(shard, List.of(command), List.of()).replies().get(0));
  }

  void commitProposals(int shard) {
    commit(
        shard,
        proposedCommands.set(shard, new ArrayList<>()),
        proposedPayments.set(shard, new ArrayList<>()));
  }

  boolean hasCreditsInTransit(int destination) {
    return groups.stream()
        .map(group -> group.readLeader().listOutboxes().get(destination))
        .anyMatch(
            outbox ->
                outbox.hasOpenCredits() || outbox.acknowledgedSequence() < outbox.sealedSequence());
  }

  private EntryResult commit(int shard, List<Command<?>> commands, List<ScreenedPayment> payments) {
    SimulatedExpiry expiry = expiries.get(shard);
    int requiredFormat = commands.stream().mapToInt(Command::getRequiredFormat).max().orElse(0);
    if (requiredFormat >= EntryFormat.V6) {
      expiry.endLegacyEntries();
      commitExpiryCommands(shard);
    }
    long epoch =
        commands.stream()
            .mapToLong(command -> command instanceof EpochCommand<?> marked ? marked.epoch() : 0)
            .max()
            .orElse(0);
    if (epoch > cuts.get(shard).lastKey()) {
      cuts.get(shard).put(epoch, model.getMovementCount());
    }
    SimulatedGroup group = groups.get(shard);
    int formatVersion = Math.max(requiredFormat, expiry.drawFormat());
    if (formatVersion >= EntryFormat.V3) {
      model.enableUnloading(shard);
    }
    LogEntryEncoder entry = expiry.startEntry(formatVersion, timeMillis, commands);
    payments.forEach(item -> entry.addPayment(item.payment().bytes(), 0, item.matchesAllowance()));
    EntryResult result = group.commit(entry.finishEntry());
    for (int index = 0; index < commands.size(); index++) {
      if (result.replies().get(index) instanceof Reply.Success success) {
        handleSuccess(shard, commands.get(index), success.result());
      }
    }
    for (int index = 0; index < payments.size(); index++) {
      checkDecision(payments.get(index).payment(), result.decisions()[index]);
    }
    finishExpiry(shard, formatVersion);
    commitExpiryCommands(shard);
    return result;
  }

  private void commitExpiryCommands(int shard) {
    List<Command<?>> commands = expiries.get(shard).drawCommands(timeMillis);
    if (!commands.isEmpty()) {
      model.enableUnloading(shard);
      groups.get(shard).commit(TestPayment.encodeEntry(timeMillis, true, commands, List.of()));
      finishExpiry(shard, EntryFormat.V6);
    }
  }

  /**
   * Checks the expiry time, and commits ticks until all that it has passed is released and retired.
   */
  private void finishExpiry(int shard, int formatVersion) {
    SimulatedGroup group = groups.get(shard);
    long expiryMillis = expiries.get(shard).getExpiryMillis();
    assertThat(group.readLeader().getState().expiryTimeMillis()).isEqualTo(expiryMillis);
    model.advanceExpiry(shard, expiryMillis);
    while (group.readLeader().isMaintenanceDue()) {
      group.commit(
          TestPayment.startEntry(formatVersion, timeMillis, true, List.of()).finishEntry());
    }
  }

  private void checkDecision(TestPayment payment, long packedDecision) {
    Decision decision = Decision.unpack(packedDecision);
    assertThat(decision).isEqualTo(Decision.unpack(model.decide(payment, timeMillis)));
    seenOutcomes.add(decision.outcome());
    if (decision.isRecorded()) {
      recordedDecisions.put(payment.getBody(), packedDecision);
    }
  }

  /** The model applies a command on its first success only, which checks idempotency. */
  private void handleSuccess(int shard, Command<?> command, Object result) {
    successListener.accept(command, result);
    if (command instanceof ApplyTransfer transfer) {
      sendCommand(transfer.sourceShard(), (AcknowledgeTransfer) result);
    }
    if (!appliedCommands.add(ByteBuffer.wrap(ShardCodec.encodeRequest(command)))) {
      return;
    }
    if (command instanceof Deposit deposit) {
      model.changeBalance(shard, deposit.wallet(), deposit.amount());
    } else if (command instanceof Withdraw withdrawal) {
      model.changeBalance(shard, withdrawal.wallet(), -withdrawal.amount());
    } else if (command instanceof Refund refund) {
      model.changeBalance(shard, refund.wallet(), -refund.amount());
      model.changeBalance(shard, refund.payer(), refund.amount());
      model.countRefund(refund.paymentId(), refund.amount(), refund.paymentAmount());
    } else if (command instanceof TransferFunds transfer) {
      model.transferOnce(transfer.wallet(), transfer.instruction());
    } else if (command instanceof ChargeBack chargeback) {
      if (model.transferOnce(chargeback.wallet(), chargeback.instruction())) {
        model.countRefund(
            chargeback.getSale().paymentId(),
            chargeback.instruction().amount(),
            chargeback.paymentAmount());
      }
    } else if (result instanceof AllowanceTerms terms) {
      model.issue(terms);
    }
  }
}
