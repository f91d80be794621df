package org.offpay.ledgerclient.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.ledgerclient.ScriptedCluster.createPayments;
import static org.offpay.ledgerclient.shard.PaymentSource.UPLOAD;
import static org.offpay.transport.TestNetwork.FREE_PORT;
import static org.offpay.transport.TestNetwork.TIMEOUT_MILLIS;
import static org.offpay.transport.TestNetwork.awaitFailure;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.ScriptedCluster;
import org.offpay.ledgerclient.ScriptedCluster.Batch;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Service;
import org.offpay.transport.TestNetwork;
import org.offpay.transport.Transport;

class ShardClientTest {
  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private ScriptedCluster cluster;
  private Transport transport;
  private ShardClient client;

  @BeforeEach
  void connect() throws IOException {
    cluster = new ScriptedCluster(network);
    transport = network.createTransport(Identity.ofGateway(0));
    client =
        network.closeAfterTest(new ShardClient(transport, cluster.createTopology(3), Map.of()));
    IntStream.range(0, 3).forEach(this::assertAnswered);
    cluster.batches.clear();
  }

  @Test
  void submitPayments_backlog_sharesBatchesAndSendsOldestFirst() {
    CompletableFuture<Void> resume = network.pauseTransport(transport);
    List<CompletableFuture<long[]>> results =
        IntStream.range(0, 5_000).mapToObj(serial -> submit(0, serial)).toList();
    CompletableFuture<Boolean> wasReplayEarly =
        client
            .submitPayments(0, createPayments(0, 7, 8), PaymentSource.REPLAY, TIMEOUT_MILLIS)
            .thenApply(decisions -> !results.get(1).isDone());
    resume.complete(null);

    for (int serial = 0; serial < results.size(); serial++) {
      assertThat(awaitResult(results.get(serial))).containsExactly(serial);
    }
    assertThat(awaitResult(wasReplayEarly)).isTrue();
    // The base credit alone covers 728 operations of one payment.
    assertThat(cluster.batches).hasSizeLessThan(20);
  }

  @Test
  void submitPayments_leadersKeepChanging_eachCallerGetsOwnDecisions() {
    Random random = new Random(1);
    Map<CompletableFuture<long[]>, long[]> expected = new HashMap<>();
    for (int index = 0; index < 3_000; index++) {
      long[] serials = random.longs(1 + random.nextInt(40)).toArray();
      CompletableFuture<long[]> result = submit(random.nextInt(3), serials);
      expected.put(result, serials);
      if (index % 100 == 0) {
        cluster.leaders.set(random.nextInt(3), random.nextInt(3));
        awaitResult(result);
      }
    }
    expected.forEach((result, serials) -> assertThat(awaitResult(result)).isEqualTo(serials));
  }

  @Test
  void call_batchedBalanceQueriesWithRefusals_eachCallerGetsOwnReply() {
    cluster.responder =
        (shard, request) -> {
          if (request instanceof ReadPendingCredits read) {
            return createCredits(read.wallet());
          }
          throw new RefusalException(RefusalCode.UNKNOWN_WALLET, request.toString());
        };
    cluster.leaders.set(1, 2);
    List<WalletId> wallets =
        IntStream.range(1, 700).mapToObj(index -> WalletId.of(index % 3, index)).toList();
    CompletableFuture<Void> resume = network.pauseTransport(transport);
    Map<WalletId, CompletableFuture<?>> results = new HashMap<>();
    for (WalletId wallet : wallets) {
      ShardRequest<?> query =
          wallet.shard() == 1 ? new ReadWallet(wallet) : new ReadPendingCredits(wallet);
      results.put(wallet, client.call(1, query, TIMEOUT_MILLIS));
    }
    resume.complete(null);

    results.forEach(
        (wallet, result) -> {
          if (wallet.shard() == 1) {
            assertThat(awaitFailure(result, RefusalException.class))
                .hasMessage(new ReadWallet(wallet).toString());
          } else {
            assertThat((Object) awaitResult(result)).isEqualTo(createCredits(wallet));
          }
        });
  }

  private static PendingCredits createCredits(WalletId wallet) {
    return new PendingCredits(
        1,
        wallet.value() % 2 == 0 ? List.of() : List.of(new PendingCredits.Credit(7, wallet.value())),
        wallet.value() % 7);
  }

  @Test
  void submitPayments_leaderKilled_waitsForElection() {
    cluster.nodes.get(0).server.close();
    CompletableFuture<long[]> result = submit(0, 42);
    waitUntil(() -> cluster.batches.stream().map(Batch::nodeId).distinct().count() == 2);
    assertThat(result).isNotDone();
    cluster.leaders.set(0, 2);
    assertThat(awaitResult(result)).containsExactly(42);
  }

  @Test
  void submitPayments_leaderSilent_failsOver() {
    network.pauseTransport(cluster.nodes.get(0).transport);
    cluster.leaders.set(0, 2);
    assertAnswered(0);
  }

  @Test
  void submitPayments_leaderAnswersOnlyPings_failsOver() {
    cluster.nodes.get(0).isStalled = true;
    cluster.leaders.set(0, 2);
    assertAnswered(0);
  }

  @Test
  void submitPayments_noLeader_timesOutAndNamesShard() {
    cluster.leaders.set(1, -1);
    ShardUnavailableException error =
        awaitFailure(
            client.submitPayments(1, createPayments(1, 1), UPLOAD, 300),
            ShardUnavailableException.class);
    assertThat(error).hasMessageContaining("shard 1 is unavailable");
    assertThat(error.isOverloaded()).isFalse();
    assertThat(client.isShardAvailable(1)).isFalse();

    cluster.leaders.set(1, 2);
    waitUntil(() -> client.isShardAvailable(1));
  }

  @Test
  void submitPayments_sharedBatch_keepsSeparateDeadlines() {
    cluster.nodes.get(0).isStalled = true;
    CompletableFuture<Void> resume = network.pauseTransport(transport);
    CompletableFuture<long[]> shortTimeout =
        client.submitPayments(0, createPayments(0, 1), UPLOAD, 200);
    CompletableFuture<long[]> longTimeout = submit(0, 2);
    resume.complete(null);
    awaitFailure(shortTimeout, ShardUnavailableException.class);
    cluster.leaders.set(0, 1);
    assertThat(awaitResult(longTimeout)).containsExactly(2);
  }

  @Test
  void submitPayments_slowLeaderAndFullWindow_countsUnsentPaymentsAndShedsNone() {
    cluster.nodes.get(0).decisionDelayMillis = 1_000;
    byte[] payments = createPayments(0, new long[1_536]);

    // Each submission uses all of the credit that this slow leader leaves.
    assertAnswered(0);
    List<CompletableFuture<long[]>> results =
        IntStream.range(0, 4)
            .mapToObj(index -> client.submitPayments(0, payments, UPLOAD, 4_000))
            .toList();

    assertThat(client.countUnsentPayments(0)).isGreaterThan(1_536);
    assertThat(awaitResult(Futures.collectResults(results))).hasSize(4);
    assertThat(client.countUnsentPayments(0)).isZero();
  }

  @Test
  void submitPayments_sentLateInItsTimeout_waitsWhileLeaderAnswers() {
    cluster.nodes.get(0).decisionDelayMillis = 2_000;
    byte[] payments = createPayments(0, new long[ShardClient.MAX_BATCH_PAYMENTS]);
    // The second is sent after 2 s and answered after 4 s.
    List<CompletableFuture<long[]>> results =
        IntStream.range(0, 2)
            .mapToObj(index -> client.submitPayments(0, payments, UPLOAD, 3_800))
            .toList();

    assertThat(awaitResult(Futures.collectResults(results))).hasSize(2);
  }

  @Test
  void submitPayments_queueOfDeadShardFull_refusesOnlyThatShard() {
    cluster.leaders.set(0, -1);
    long[] serials = new long[ShardClient.MAX_BATCH_PAYMENTS];
    List<CompletableFuture<long[]>> results =
        IntStream.range(0, 40).mapToObj(index -> submit(0, serials)).toList();
    assertThat(awaitFailure(results.get(39), ShardUnavailableException.class).isOverloaded())
        .isTrue();
    assertAnswered(1);

    cluster.leaders.set(0, 1);
    assertThat(awaitResult(Futures.collectResults(results.subList(0, 30)))).hasSize(30);
    assertAnswered(0);
  }

  @Test
  void submitPayments_leaderOverloaded_retriesUntilAccepted() {
    cluster.nodes.get(0).isOverloaded = true;
    CompletableFuture<long[]> result = submit(0, 5);
    waitUntil(() -> cluster.batches.size() >= 2);
    assertThat(
            awaitFailure(
                    client.submitPayments(0, createPayments(0, 1), UPLOAD, 100),
                    ShardUnavailableException.class)
                .isOverloaded())
        .isTrue();
    cluster.nodes.get(0).isOverloaded = false;
    assertThat(awaitResult(result)).containsExactly(5);
  }

  @Test
  void submitPayments_decisionMissing_returnsNoDecision() {
    cluster.nodes.get(0).omitsDecision = true;
    assertThat(awaitFailure(submit(0, 1, 2), RpcException.class))
        .hasMessageContaining("for 2 payments");
  }

  @Test
  void submitPayments_invalidBatch_isRefusedByClientAndServer() {
    assertThatThrownBy(() -> client.submitPayments(0, new byte[5], UPLOAD, 100))
        .hasMessageContaining("got 5 bytes");
    assertThatThrownBy(() -> client.submitPayments(0, createPayments(1, 1), UPLOAD, 100))
        .hasMessageContaining("belongs to shard 1");
    byte[] misrouted =
        ByteBufUtil.getBytes(
            Unpooled.wrappedBuffer(
                new byte[ShardMessages.REQUEST_HEADER_BYTES], createPayments(1, 1)));
    assertThat(
            awaitFailure(
                client.callNode(0, Service.PAYMENTS, misrouted, TIMEOUT_MILLIS),
                RpcException.class))
        .hasMessageContaining("belongs to shard 1");
    assertThat(cluster.batches).isEmpty();
  }

  @Test
  void call_refusal_reachesCaller() {
    cluster.responder =
        (shard, request) -> {
          throw new RefusalException(RefusalCode.NOT_FOUND, "no such reference");
        };
    RefusalException refusal =
        awaitFailure(client.call(2, new FindRegistration("a")), RefusalException.class);
    assertThat(refusal.getCode()).isEqualTo(RefusalCode.NOT_FOUND);
    assertThat(refusal).hasMessage("no such reference");
  }

  @Test
  void call_leaderKeepsRefusingItButAnswersOthers_failsWithTheLeadersReason() {
    FindRegistration refused = new FindRegistration("refused");
    cluster.responder =
        (shard, request) -> {
          throw request.equals(refused)
              ? new RpcException(RpcException.Reason.OVERLOADED, "requires log entry format 6")
              : new RefusalException(RefusalCode.NOT_FOUND, "no such reference");
        };

    CompletableFuture<?> result = client.call(2, refused, 3_000);
    while (!result.isDone()) {
      awaitFailure(client.call(2, new FindRegistration("other")), RuntimeException.class);
    }

    assertThat(awaitFailure(result, ShardUnavailableException.class))
        .hasMessageContaining("requires log entry format 6");
  }

  @Test
  void call_requestOutsideRole_isForbidden() {
    Deposit deposit = new Deposit(WalletId.of(0, 1), 5, "reference");
    ApplyTransfer transfer =
        new ApplyTransfer(1, 0, new TransferBatch(0, 1, new long[] {1}, new long[] {5}));
    PutDocument topology = new PutDocument(Topology.DOCUMENT_NAME, 0, new byte[1]);
    Map<Role, List<ShardRequest<?>>> forbidden =
        Map.of(
            Role.NODE,
            List.of(deposit, topology),
            Role.GATEWAY,
            List.of(transfer, topology, new SetShardCount(4)),
            Role.OPERATOR,
            List.of(transfer),
            Role.AUDITOR,
            List.of(deposit, transfer, topology),
            Role.FUNDING,
            List.of(deposit, Attributed.wrap(deposit, new Attribution("another", "")), topology),
            Role.INFRASTRUCTURE,
            List.of(deposit, transfer, new PutDocument("policy", 0, new byte[1])));
    forbidden.forEach(
        (role, requests) -> {
          ShardClient caller =
              new ShardClient(
                  network.createTransport(new Identity(role, role.name())),
                  cluster.createTopology(3),
                  Map.of());
          for (ShardRequest<?> request : requests) {
            assertThat(
                    awaitFailure(caller.call(0, request, TIMEOUT_MILLIS), RpcException.class)
                        .getReason())
                .isEqualTo(RpcException.Reason.FORBIDDEN);
          }
        });
  }

  @Test
  void getNodeStatus_replicaWithoutLeader_roundTrips() {
    cluster.leaders.set(0, -1);
    assertThat(awaitResult(client.getNodeStatus(1)))
        .isEqualTo(cluster.nodes.get(1).getStatus().join());
  }

  @Test
  void updateTopology_nodeMoved_usesNewAddressUnlessOverridden() throws IOException {
    ScriptedCluster.Node node = cluster.nodes.get(0);
    RpcServer movedServer = node.transport.listen(FREE_PORT);
    ShardServer.registerServices(movedServer, node);
    node.server.close();
    Topology topology = client.getTopology();
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    nodes.set(0, new Topology.Node(0, movedServer.getAddress(), "zone", 0));
    client.updateTopology(topology.withNodes(nodes));
    assertAnswered(0);

    client = new ShardClient(transport, topology, Map.of(0, movedServer.getAddress()));
    assertAnswered(0);
  }

  @Test
  void close_unansweredAndLaterCalls_fail() {
    cluster.leaders.set(0, -1);
    CompletableFuture<long[]> unanswered = submit(0, 1);
    client.close();
    transport.close();
    assertThat(awaitFailure(unanswered, RpcException.class)).hasMessageContaining("closed");
    assertThat(awaitFailure(submit(0, 1), RpcException.class)).hasMessageContaining("closed");
  }

  private CompletableFuture<long[]> submit(int shard, long... serials) {
    return client.submitPayments(shard, createPayments(shard, serials), UPLOAD, TIMEOUT_MILLIS);
  }

  private void assertAnswered(int shard) {
    assertThat(awaitResult(submit(shard, 11, 12))).containsExactly(11, 12);
  }
}
