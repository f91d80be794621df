package org.offpay.node.proposal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.ledger.EntryResult;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.WalletId;

@Timeout(60)
class ProposerTest {
  private final BlockingQueue<ProposedEntry> proposed = new LinkedBlockingQueue<>();
  private volatile long syncMillis;
  private Executor readExecutor = Runnable::run;
  private final Proposer proposer =
      new Proposer(
          task -> readExecutor.execute(task), new StageTimers(), new EntryPacer(System.nanoTime()));
  private final BlockingQueue<CompletableFuture<Long>> readIndexes = new LinkedBlockingQueue<>();

  @AfterEach
  void closeProposer() {
    proposer.close();
  }

  @Test
  void submitPayments_allHaveStoredDecisions_needsNoEntry() {
    assertThat(
            proposer
                .submitPayments(encodePayments(1, 0, 1), new long[] {7, 8}, new BitSet())
                .getNow(null))
        .containsExactly(7, 8);
  }

  @Test
  void submitPayments_copiesInSameAndLaterBatch_shareOneProposal() throws InterruptedException {
    CompletableFuture<long[]> first = submitPayments(1, 0, 1, 0);
    startProposer();
    ProposedEntry firstEntry = proposed.take();
    CompletableFuture<long[]> second = submitPayments(1, 2, 1);
    ProposedEntry secondEntry = proposed.take();

    completeEntry(firstEntry, 10, 11);
    assertThat(second).isNotDone();
    completeEntry(secondEntry, 12);

    assertThat(first.join()).containsExactly(10, 11, 10);
    assertThat(second.join()).containsExactly(12, 11);
  }

  @Test
  void requestOptionalTick_slowDisk_neverPrecedesOrFollowsAPaymentAtOnce()
      throws InterruptedException {
    syncMillis = 3_000;
    startProposer();
    proposer.startTerm();
    assertThat(proposed.poll(100, TimeUnit.MILLISECONDS)).isNull();
    CompletableFuture<long[]> decisions = submitPayments(1, 0);
    ProposedEntry entry = proposed.take();
    proposer.requestOptionalTick();
    completeEntry(entry, 10);
    assertThat(decisions.join()).containsExactly(10);
    assertThat(proposed.poll(100, TimeUnit.MILLISECONDS)).isNull();

    while (proposed.poll(100, TimeUnit.MILLISECONDS) == null) {
      proposer.requestOptionalTick();
    }
  }

  @Test
  void submitCommand_bankTransferWithAnEpoch_doesNotOvertakeOtherCommands()
      throws InterruptedException {
    WalletId wallet = new WalletId(1);
    List<CompletableFuture<Reply>> replies =
        Stream.<Command<?>>of(
                new Deposit(wallet, 1, "deposit"),
                new TransferFunds(
                    wallet,
                    new TransferInstruction(
                        "fee", 1, wallet, null, null, "", new Attribution("", "")),
                    new ReadRecipient.Result(wallet, "fees", 0, Long.MAX_VALUE, false)))
            .map(command -> proposer.submitCommand(command, ShardCodec.encodeRequest(command)))
            .toList();
    startProposer();
    List<Reply> inLogOrder = List.of(new Reply.Success(1), new Reply.Success(2));

    proposed.take().complete(new EntryResult(inLogOrder, new long[0]));

    assertThat(replies).map(CompletableFuture::join).isEqualTo(inLogOrder);
  }

  @Test
  void submitPayments_sameSerialWithOtherBody_proposesBoth() throws InterruptedException {
    CompletableFuture<long[]> first = submitPayments(1, 0);
    CompletableFuture<long[]> conflicting = submitPayments(2, 0);
    startProposer();

    completeEntry(proposed.take(), 10, 11);

    assertThat(first.join()).containsExactly(10);
    assertThat(conflicting.join()).containsExactly(11);
  }

  @Test
  void submitPayments_sharedEntryFails_failsCopyAndProposesRetryAgain()
      throws InterruptedException {
    startProposer();
    submitPayments(1, 0);
    ProposedEntry failing = proposed.take();
    CompletableFuture<long[]> copy = submitPayments(1, 0, 1);
    completeEntry(proposed.take(), 11);

    failing.fail(
        new ReplicaUnavailableException(
            ReplicaUnavailableException.Reason.NOT_LEADER, "lost leadership"));
    CompletableFuture<long[]> retry = submitPayments(1, 0);
    completeEntry(proposed.take(), 10);

    assertThatThrownBy(copy::join).hasCauseInstanceOf(ReplicaUnavailableException.class);
    assertThat(retry.join()).containsExactly(10);
  }

  @Test
  void submitPayments_partialEntriesInFlight_laterCallersShareNextEntry()
      throws InterruptedException {
    startProposer();
    submitPayments(1, 0);
    ProposedEntry first = proposed.take();
    long startNanos = System.nanoTime();
    submitPayments(1, 1);
    proposed.take();

    LongStream.range(2, 100).forEach(serial -> submitPayments(1, serial));
    // Only a pause of this thread lets the interval of 200 ms release a part of them.
    long maxEntryCount = 1 + (System.nanoTime() - startNanos) / MILLISECONDS.toNanos(200);
    completeEntry(first, 10);

    int paymentCount = 0;
    for (int entryCount = 0; entryCount < maxEntryCount && paymentCount < 98; entryCount++) {
      paymentCount += proposed.take().getPaymentCount();
    }
    assertThat(paymentCount).isEqualTo(98);
  }

  @Test
  void submitPayments_earlierEntriesStayInFlight_proposesAndReadsWithoutThem()
      throws InterruptedException {
    startProposer();
    for (int serial = 0; serial < 2; serial++) {
      submitPayments(1, serial);
      proposed.take();
    }

    submitPayments(1, 2);
    CompletableFuture<String> read = proposer.submitRead(() -> "balance");

    assertThat(proposed.take().getPaymentCount()).isEqualTo(1);
    assertThat(read).isNotDone();
    readIndexes.take().complete(0L);
    assertThat(read.join()).isEqualTo("balance");
  }

  @Test
  void submitRead_queuedWithPayment_runsOnlyAfterThatEntry() throws InterruptedException {
    submitPayments(1, 0);
    CompletableFuture<String> read = proposer.submitRead(() -> "balance");
    startProposer();
    ProposedEntry entry = proposed.take();

    assertThat(read).isNotDone();
    completeEntry(entry, 10);

    assertThat(read).isCompletedWithValue("balance");
    assertThat(readIndexes).isEmpty();
  }

  @Test
  void submitRead_slowReadsOfOneEntry_leaveTheApplyThread() throws InterruptedException {
    BlockingQueue<Runnable> readTasks = new LinkedBlockingQueue<>();
    readExecutor = readTasks::add;
    CompletableFuture<long[]> payment = submitPayments(1, 0);
    proposer.submitRead(
        () -> new CompletableFuture<>().completeOnTimeout(1, 20, MILLISECONDS).join());
    CompletableFuture<String> later = proposer.submitRead(() -> "balance");
    startProposer();

    completeEntry(proposed.take(), 10);

    assertThat(payment).isDone();
    assertThat(later).isNotDone();
    readTasks.take().run();
    assertThat(later).isCompletedWithValue("balance");
  }

  @Test
  void submitRead_afterEntryWasProposed_needsItsOwnConfirmation() throws InterruptedException {
    startProposer();
    submitPayments(1, 0);
    ProposedEntry earlier = proposed.take();
    CompletableFuture<String> read = proposer.submitRead(() -> "stale balance");

    completeEntry(earlier, 10);
    readIndexes.take().completeExceptionally(new IllegalStateException("lost leadership"));

    assertThatThrownBy(read::join).hasRootCauseMessage("lost leadership");
  }

  @SuppressWarnings("unchecked")
  private void startProposer() {
    proposer.start(
        "proposer",
        (RaftGroup<ProposedEntry>)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftGroup.class},
                (group, method, arguments) ->
                    switch (method.getName()) {
                      case "getMajorityTimeMillis" -> 1L;
                      case "getSyncMillis" -> syncMillis;
                      case "awaitReadIndex" -> {
                        CompletableFuture<Long> readIndex = new CompletableFuture<>();
                        readIndexes.add(readIndex);
                        yield readIndex;
                      }
                      case "proposeEntry" -> proposed.add((ProposedEntry) arguments[1]);
                      default -> throw new UnsupportedOperationException(method.getName());
                    }),
        () -> LogEntryEncoder.LATEST_FORMAT,
        timeMillis -> new EntryTiming(timeMillis, List.of()));
  }

  private CompletableFuture<long[]> submitPayments(long payee, long... serials) {
    return proposer.submitPayments(
        encodePayments(payee, serials), new long[serials.length], new BitSet());
  }

  private static byte[] encodePayments(long payee, long... serials) {
    byte[] payments = new byte[serials.length * Decision.PAYMENT_LENGTH];
    ByteBuffer batch = ByteBuffer.wrap(payments);
    for (long serial : serials) {
      new SyntheticPayer(new WalletId(9)).appendPayment(batch, serial, new WalletId(payee));
    }
    return payments;
  }

  private static void completeEntry(ProposedEntry entry, long... decisions) {
    assertThat(entry.getPaymentCount()).isEqualTo(decisions.length);
    entry.complete(new EntryResult(List.of(), decisions));
  }
}
