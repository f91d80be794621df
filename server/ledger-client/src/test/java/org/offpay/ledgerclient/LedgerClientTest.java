package org.offpay.ledgerclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.transport.TestNetwork.awaitFailure;
import static org.offpay.transport.TestNetwork.awaitResult;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.FlushOutbox;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadSnapshotCredits;
import org.offpay.ledger.api.query.ReadSnapshotFunds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.SnapshotQuery;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.protocol.WalletId;
import org.offpay.transport.TestNetwork;

/** The client starts with a stale topology: it knows two of the cluster's three shards. */
class LedgerClientTest {
  private static final WalletId WALLET = WalletId.of(0, 1);

  /** Shard 0 has applied batch 1 of each other shard. Their outboxes hold batches 1 and 2. */
  private static final long[] APPLIED_SEQUENCES = {0, 1, 1};

  private volatile long oldestSequence = 1;

  private record Call(int shard, ShardRequest<?> request) {}

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private ScriptedCluster cluster;
  private LedgerClient ledger;

  private volatile int emptyShard = -1;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ScriptedCluster(network);
    cluster.responder = (shard, request) -> new Document(0, null);
    ledger =
        network.closeAfterTest(
            new LedgerClient(
                network.createTransport(Identity.ofGateway(0)),
                cluster.createTopology(2),
                Map.of(),
                directory));
    awaitResult(ledger.getTopologyWatcher().refresh());
    Document topology = new Document(1, ConfigCodec.encode(cluster.createTopology(3)));
    cluster.responder =
        (shard, request) ->
            request instanceof GetDocument ? topology : answerRequest(shard, request);
  }

  @Test
  void readBalance_staleTopology_addsUnappliedCreditsOfAllShards() {
    WalletBalance balance = awaitResult(ledger.readBalance(WALLET, ReadConsistency.CONSISTENT));
    assertThat(balance.balance()).isEqualTo(1_000 + 10 + 20);
    assertThat(balance.isLowerBound()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2,1", "3,2", "0,2"})
  void readBalance_outboxMayHaveDroppedUnappliedBatch_readsHomeShardAgainAfterwards(
      long sequence, int expectedReadCount) {
    awaitResult(ledger.readBalance(WALLET, ReadConsistency.CONSISTENT));
    awaitResult(ledger.getTopologyWatcher().refresh());
    calls.clear();
    oldestSequence = sequence;

    awaitResult(ledger.readBalance(WALLET, ReadConsistency.CONSISTENT));

    assertThat(findCalls(ReadWallet.class)).hasSize(expectedReadCount);
  }

  @Test
  void readBalance_shardDown_failsOrReturnsLowerBound() {
    awaitResult(ledger.readBalance(WALLET, ReadConsistency.CONSISTENT));
    cluster.leaders.set(1, -1);
    CompletableFuture<WalletBalance> consistent =
        ledger.readBalance(WALLET, ReadConsistency.CONSISTENT);
    WalletBalance available = awaitResult(ledger.readBalance(WALLET, ReadConsistency.AVAILABLE));
    assertThat(available.balance()).isEqualTo(1_000 + 20);
    assertThat(available.unavailableShards()).containsExactly(1);
    assertThat(awaitFailure(consistent, ShardUnavailableException.class).getShard()).isEqualTo(1);
  }

  @Test
  void readBalance_shardDownAndShortTimeout_overtakesEarlierRead() {
    awaitResult(ledger.readBalance(WALLET, ReadConsistency.CONSISTENT));
    cluster.leaders.set(1, -1);
    CompletableFuture<WalletBalance> earlier =
        ledger.readBalance(WALLET, ReadConsistency.AVAILABLE);
    CompletableFuture<WalletBalance> later =
        ledger.readBalance(WALLET, ReadConsistency.AVAILABLE_SHORT_TIMEOUT);

    boolean wasEarlierDone = awaitResult(later.thenApply(balance -> earlier.isDone()));
    assertThat(wasEarlierDone).isFalse();
    assertThat(awaitResult(later).unavailableShards()).contains(1);
  }

  @Test
  void readBalance_manyWalletsInOneDispatch_shareOneCallToEachShard() {
    awaitResult(ledger.readBalance(WALLET, ReadConsistency.CONSISTENT));
    awaitResult(ledger.getTopologyWatcher().refresh());
    calls.clear();
    List<WalletId> wallets =
        IntStream.range(0, 500)
            .mapToObj(index -> index % 100 == 7 ? WALLET : WalletId.of(0, 1_000 + index))
            .toList();

    List<CompletableFuture<WalletBalance>> reads =
        awaitResult(
            CompletableFuture.supplyAsync(
                () ->
                    wallets.stream()
                        .map(wallet -> ledger.readBalance(wallet, ReadConsistency.CONSISTENT))
                        .toList(),
                ledger.getShardClient().getScheduler()));

    for (int index = 0; index < wallets.size(); index++) {
      assertThat(awaitResult(reads.get(index)).balance())
          .isEqualTo(wallets.get(index).equals(WALLET) ? 1_030 : 1_000);
    }
    assertThat(findCalls(ListPendingCredits.class).map(Call::shard))
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void executeDebit_shardHoldsNoCreditForTheWallet_doesNotFlushIt() {
    emptyShard = 1;
    awaitResult(ledger.executeDebit(new Withdraw(WALLET, 1_020, "reference")));
    assertThat(findCalls(FlushOutbox.class).map(Call::shard)).containsOnly(0, 2);
  }

  @Test
  void readBalance_nonexistentShard_isUnknownWallet() {
    assertThat(
            awaitFailure(
                    ledger.readBalance(WalletId.of(3, 1), ReadConsistency.CONSISTENT),
                    RefusalException.class)
                .getCode())
        .isEqualTo(RefusalCode.UNKNOWN_WALLET);
  }

  @Test
  void executeDebit_homeBalanceSuffices_callsOnlyHomeShard() {
    assertThat(awaitResult(ledger.executeDebit(new Withdraw(WALLET, 1_000, "reference"))).amount())
        .isEqualTo(1_000);
    assertThat(calls).extracting(Call::shard).containsOnly(0);
  }

  @Test
  void executeDebit_needsCreditsInTransit_flushesAllOutboxes() {
    assertThat(awaitResult(ledger.executeDebit(new Withdraw(WALLET, 1_030, "reference"))).amount())
        .isEqualTo(1_030);
    assertThat(
            awaitFailure(
                    ledger.executeDebit(new Withdraw(WALLET, 1_031, "other")),
                    RefusalException.class)
                .getCode())
        .isEqualTo(RefusalCode.INSUFFICIENT_FUNDS);
  }

  @Test
  void executeDebit_insufficientFunds_flushesTheHomeShardToo() {
    awaitResult(ledger.executeDebit(new Withdraw(WALLET, 1_030, "reference")));
    assertThat(findCalls(FlushOutbox.class).map(Call::shard)).containsOnly(0, 1, 2);
  }

  @Test
  void registerWallet_interruptedEarlier_createsWalletOnAssignedShard() {
    assertThat(awaitFailure(ledger.findRegistration("customer"), RefusalException.class).getCode())
        .isEqualTo(RefusalCode.NOT_FOUND);
    WalletId wallet = awaitResult(ledger.registerWallet("customer", "", null)).wallet();
    assertThat(calls)
        .filteredOn(call -> call.request() instanceof RegisterWallet)
        .extracting(Call::shard)
        .containsOnly(0);
    assertThat(awaitResult(ledger.findRegistration("customer"))).isEqualTo(wallet);
  }

  @Test
  void selectShard_crc32cCheckValue_isStable() {
    assertThat(RegisterWallet.selectShard("123456789", 1_000)).isEqualTo(0xE3069283L % 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 12, 16, 48})
  void selectShard_sequentialReferences_spreadsEvenly(int shardCount) {
    int[] counts = new int[shardCount];
    for (int index = 0; index < 5_000 * shardCount; index++) {
      counts[RegisterWallet.selectShard("customer-" + index, shardCount)]++;
    }
    assertThat(IntStream.of(counts).max().orElseThrow()).isLessThan(5_300);
  }

  @Test
  void takeSnapshot_cutMissing_retriesAndCountsCreditsInTransit() {
    LedgerSnapshot snapshot = awaitResult(ledger.getSnapshots().takeSnapshot());
    assertThat(snapshot.epoch()).isEqualTo(2);
    assertThat(snapshot.shards()).hasSize(3);
    assertThat(snapshot.totals().inTransitTotal()).isEqualTo(30);
    SnapshotExport export = awaitResult(ledger.getSnapshots().openExport(snapshot, 0));
    assertThat(awaitResult(export.readRows(WALLET, 10)))
        .containsExactly(new ReadSnapshotRows.Row(WALLET, "customer", 1_030, 5));
    assertThat(awaitResult(export.readFunds(new long[] {WALLET.value()})).balances())
        .containsExactly(1_030);
  }

  private Object answerRequest(int shard, ShardRequest<?> request) {
    calls.add(new Call(shard, request));
    if (request instanceof SnapshotQuery<?> query) {
      return answerSnapshotQuery(shard, query);
    } else if (request instanceof Query<?> query) {
      return answerQuery(shard, query);
    } else if (request instanceof Withdraw withdraw) {
      long flushedAmount =
          findCalls(FlushOutbox.class).distinct().mapToLong(call -> 10L * call.shard()).sum();
      require(withdraw.amount() <= 1_000 + flushedAmount, RefusalCode.INSUFFICIENT_FUNDS);
      return new ExternalTransaction(
          ExternalTransaction.Kind.WITHDRAWAL, withdraw.amount(), 0, false);
    }
    return request instanceof RegisterWallet
        ? new RegisterWallet.Result(WalletId.of(2, 9), true)
        : new Done();
  }

  private Object answerQuery(int shard, Query<?> query) {
    if (query instanceof ListPendingCredits list) {
      long[] indexes =
          IntStream.range(0, list.wallets().length)
              .filter(index -> list.wallets()[index] == WALLET.value() && shard != emptyShard)
              .asLongStream()
              .toArray();
      return new ListPendingCredits.Result(
          shard,
          new long[] {oldestSequence},
          indexes,
          Collections.nCopies(
              indexes.length,
              List.of(
                  new PendingCredits.Credit(1, 500), new PendingCredits.Credit(2, 10L * shard))));
    } else if (query instanceof ReadWallet) {
      require(
          shard == 0 || findCalls(CreateWallet.class).anyMatch(call -> call.shard() == shard),
          RefusalCode.UNKNOWN_WALLET);
      return new WalletState(
          new WalletProfile("customer", "", null, 0, WalletStatus.ACTIVE),
          1_000,
          5,
          0,
          APPLIED_SEQUENCES,
          0);
    } else if (query instanceof FindRegistration) {
      return WalletId.of(2, 9);
    }
    long epoch = findCalls(CutSnapshot.class).map(Call::request).distinct().count();
    return new ShardState(shard, 3, epoch, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  private static Object answerSnapshotQuery(int shard, SnapshotQuery<?> query) {
    require(query.epoch() > 1 || shard != 1, RefusalCode.SNAPSHOT_MISSING);
    if (query instanceof ReadSnapshotCredits credits) {
      return new TransferBatch(
          0,
          credits.sequence(),
          new long[] {WALLET.value()},
          new long[] {credits.sequence() == 1 ? 500 : 10L * shard});
    } else if (query instanceof ReadSnapshotFunds) {
      return new ReadSnapshotFunds.Result(new long[] {1_000}, new long[] {5});
    } else if (query instanceof ReadSnapshotRows) {
      return new ReadSnapshotRows.Result(
          List.of(new ReadSnapshotRows.Row(WALLET, "customer", 1_000, 5)));
    }
    List<SnapshotSummary.BatchTotal> outbox =
        shard == 0
            ? List.of()
            : List.of(
                new SnapshotSummary.BatchTotal(0, 1, 500),
                new SnapshotSummary.BatchTotal(0, 2, 10L * shard));
    return new SnapshotSummary(shard, 0, 0, 1, 1, 1_000, 5, 0, 0, APPLIED_SEQUENCES, outbox);
  }

  private Stream<Call> findCalls(Class<?> requestType) {
    return calls.stream().filter(call -> requestType.isInstance(call.request()));
  }

  private static void require(boolean condition, RefusalCode code) {
    if (!condition) {
      throw new RefusalException(code, code.name());
    }
  }
}
