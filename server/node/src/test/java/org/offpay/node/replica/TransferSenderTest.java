package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.ledger.EntryResult;
import org.offpay.ledger.LedgerMemory;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.node.proposal.EntryPacer;
import org.offpay.node.proposal.Proposer;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.WalletId;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;

/**
 * Runs the sender between two ledgers on real stores. A crash keeps only the snapshot and the log.
 */
class TransferSenderTest {
  private static final int SOURCE = 0;
  private static final int DESTINATION = 1;

  @TempDir Path directory;
  private final DatabaseEnvironment environment = new DatabaseEnvironment();
  private final List<DurableShard> shards = new ArrayList<>();
  private SyntheticPayer payer;
  private WalletId hotPayee;
  private int paymentCount;

  @BeforeEach
  void createShards() throws IOException {
    shards.add(new DurableShard(SOURCE));
    shards.add(new DurableShard(DESTINATION));
    hotPayee =
        commitCommand(DESTINATION, SyntheticPayer.createRegistration("payee", DESTINATION))
            .join()
            .wallet();
    payer =
        new SyntheticPayer(
            commitCommand(SOURCE, SyntheticPayer.createRegistration("payer", SOURCE))
                .join()
                .wallet());
    commitCommand(SOURCE, payer.createDeposit());
    commitCommand(SOURCE, payer.createAllowanceRequest(100, 1_000, 0));
  }

  @AfterEach
  void closeShards() {
    shards.forEach(shard -> shard.stateMachine.close());
    environment.close();
  }

  static Stream<Arguments> listCrashPoints() {
    return Stream.of(SealOutbox.class, ApplyTransfer.class, AcknowledgeTransfer.class)
        .flatMap(
            step ->
                Stream.of(
                    Arguments.of(step, false, false),
                    Arguments.of(step, true, false),
                    Arguments.of(step, true, true)));
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void flushOutbox_bothShardsCrashAtStep_creditsHotPayeeOnce(
      Class<?> step, boolean isCommitted, boolean isInSnapshot) throws IOException {
    settlePayments(30);
    TransferSender crashingSender =
        createSender(
            (shard, command) -> {
              if (step.isInstance(command)) {
                if (isCommitted) {
                  commitCommand(shard, command);
                }
                throw new IllegalStateException("crash");
              }
            },
            Runnable::run);
    assertThatThrownBy(crashingSender.flushOutbox(DESTINATION)::join).hasRootCauseMessage("crash");
    assertThat(crashingSender.getFailureCount()).isEqualTo(1);

    for (DurableShard shard : shards) {
      shard.restartFromDisk(isInSnapshot);
    }
    assertThat(readPayee().computeBalance(List.of(readPendingCredits()))).isEqualTo(30);
    settlePayments(5);
    createSender((shard, command) -> {}, Runnable::run).flushPendingOutboxes();

    assertThat(readPayee().homeBalance()).isEqualTo(35);
    assertThat(readPendingCredits().credits()).isEmpty();
  }

  @Test
  void flushPendingOutboxes_destinationDown_keepsNettingInOpenBatch() {
    TransferSender sender =
        createSender(
            (shard, command) -> {
              if (shard == DESTINATION) {
                throw new IllegalStateException("unreachable");
              }
            },
            Runnable::run);

    for (int round = 0; round < 10; round++) {
      settlePayments(2);
      sender.flushPendingOutboxes();
    }

    assertThat(readPendingCredits().credits())
        .containsExactly(new PendingCredits.Credit(1, 2), new PendingCredits.Credit(2, 18));
  }

  @Test
  void flushOutbox_calledAfterRunningRoundHasSealed_waitsForOneSharedLaterBatch() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    TransferSender sender = createSender((shard, command) -> {}, tasks::add);
    settlePayments(1);
    sender.flushOutbox(DESTINATION);
    while (readPayee().homeBalance() == 0) {
      tasks.remove().run();
    }

    List<CompletableFuture<Long>> balances = new ArrayList<>();
    for (int caller = 0; caller < 9; caller++) {
      settlePayments(1);
      balances.add(sender.flushOutbox(DESTINATION).thenApply(done -> readPayee().homeBalance()));
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(balances).allSatisfy(balance -> assertThat(balance).isCompletedWithValue(10L));
    assertThat(readPayee().appliedSequences()[SOURCE]).isEqualTo(2);
  }

  @Test
  void flushPendingOutboxes_manyShards_deliversToADestinationOnlyInItsTurns() {
    commitCommand(SOURCE, new SetShardCount(48)).join();
    List<Command<?>> commands = new ArrayList<>();
    TransferSender sender = createSender((shard, command) -> commands.add(command), Runnable::run);

    for (int second = 0; second < 12; second++) {
      settlePayments(1);
      sender.flushPendingOutboxes();
    }

    assertThat(commands).filteredOn(ApplyTransfer.class::isInstance).hasSize(3);
  }

  private TransferSender createSender(
      BiConsumer<Integer, Command<?>> faultInjector, Executor executor) {
    TransferSender.CommandExecutor commands =
        new TransferSender.CommandExecutor() {
          @Override
          public <R> CompletableFuture<R> executeCommand(int shard, Command<R> command) {
            faultInjector.accept(shard, command);
            return commitCommand(shard, command);
          }
        };
    return new TransferSender(
        SOURCE, shards.get(SOURCE).stateMachine::getLedger, commands, executor);
  }

  private <R> CompletableFuture<R> commitCommand(int shard, Command<R> command) {
    EntryResult result =
        shards
            .get(shard)
            .commitEntry(startEntry(List.of(ShardCodec.encodeRequest(command))).finishEntry());
    return CompletableFuture.completedFuture(decodeReply(command, result.replies().get(0)));
  }

  private void settlePayments(int count) {
    LogEntryEncoder entry = startEntry(List.of());
    byte[] payment = new byte[Decision.PAYMENT_LENGTH];
    for (int index = 0; index < count; index++) {
      payer.appendPayment(ByteBuffer.wrap(payment), paymentCount++, hotPayee);
      entry.addPayment(payment, 0, false);
    }
    shards.get(SOURCE).commitEntry(entry.finishEntry());
  }

  private static LogEntryEncoder startEntry(List<byte[]> commands) {
    return new LogEntryEncoder(LogEntryEncoder.LATEST_FORMAT, 1, false, commands, 0);
  }

  private WalletState readPayee() {
    return queryShard(DESTINATION, new ReadWallet(hotPayee));
  }

  private PendingCredits readPendingCredits() {
    return queryShard(SOURCE, new ReadPendingCredits(hotPayee));
  }

  private <R> R queryShard(int shard, Query<R> query) {
    return decodeReply(query, shards.get(shard).stateMachine.getLedger().query(query));
  }

  private static <R> R decodeReply(ShardRequest<R> request, Reply reply) {
    return ShardCodec.decodeReply(request, ShardCodec.encodeReply(reply));
  }

  private final class DurableShard {
    final int shard;
    final List<ByteBuffer> log = new ArrayList<>();
    LedgerStateMachine stateMachine;

    DurableShard(int shard) throws IOException {
      this.shard = shard;
      stateMachine = createStateMachine();
    }

    EntryResult commitEntry(ByteBuffer entry) {
      log.add(entry);
      return stateMachine.getLedger().apply(entry);
    }

    void restartFromDisk(boolean hasSnapshot) throws IOException {
      Path snapshot = Files.createDirectory(directory.resolve("snapshot-" + shard));
      stateMachine.saveSnapshot(snapshot).join();
      stateMachine.close();
      stateMachine = createStateMachine();
      if (hasSnapshot) {
        stateMachine.loadSnapshot(snapshot);
      } else {
        for (int index = 0; index < log.size(); index++) {
          stateMachine.applyEntry(index + 1L, log.get(index), null);
        }
      }
    }

    private LedgerStateMachine createStateMachine() throws IOException {
      return new LedgerStateMachine(
          shard,
          2,
          environment,
          new LedgerMemory(1 << 20, 1 << 20),
          directory.resolve("store-" + shard),
          new Proposer(Runnable::run, new StageTimers(), new EntryPacer(System.nanoTime())),
          new TimeLowerBound(),
          StoreLimits.DEFAULT);
    }
  }
}
