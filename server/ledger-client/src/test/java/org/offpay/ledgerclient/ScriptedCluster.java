package org.offpay.ledgerclient;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.NotLeaderException;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.ledgerclient.shard.ShardHandler;
import org.offpay.ledgerclient.shard.ShardServer;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcServer;
import org.offpay.transport.TestNetwork;
import org.offpay.transport.Transport;

/** Three real shard servers with three shards, whose leaders and answers the test controls. */
public final class ScriptedCluster {
  public static final int NODE_COUNT = 3;

  /** A batch of payments as a node received it. */
  public record Batch(int nodeId, int paymentCount) {}

  public final List<Node> nodes = new ArrayList<>();
  public final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  /** The leader of each shard; -1 for none. */
  public final AtomicIntegerArray leaders = new AtomicIntegerArray(new int[] {0, 1, 2});

  /** Returns a request's result, or a future of it. */
  public volatile BiFunction<Integer, ShardRequest<?>, Object> responder =
      (shard, request) -> new Done();

  public ScriptedCluster(TestNetwork network) throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Node node = new Node(nodeId, network.createTransport(Identity.ofNode(nodeId)));
      ShardServer.registerServices(node.server, node);
      nodes.add(node);
    }
  }

  /** Returns a topology with {@code shardCount} shards, of which the first is the founding one. */
  public Topology createTopology(int shardCount) {
    return new Topology(
        1,
        nodes.stream()
            .map(node -> new Topology.Node(node.id, node.server.getAddress(), "zone", 0))
            .toList(),
        List.of(),
        IntStream.range(0, shardCount)
            .mapToObj(
                id -> new Topology.Shard(id, List.of(0, 1, 2), id, Topology.ShardState.ACTIVE))
            .toList(),
        List.of());
  }

  /** Returns payments with the given serials. A node answers each payment with its serial. */
  public static byte[] createPayments(int shard, long... serials) {
    ByteBuffer payments = ByteBuffer.allocate(serials.length * Decision.PAYMENT_LENGTH);
    for (int index = 0; index < serials.length; index++) {
      int offset = index * Decision.PAYMENT_LENGTH;
      payments.putLong(offset + PaymentLayout.PAYER_OFFSET, WalletId.of(shard, 1).value());
      payments.putLong(offset + PaymentLayout.SERIAL_OFFSET, serials[index]);
    }
    return payments.array();
  }

  /** One server. */
  public final class Node implements ShardHandler {
    public final Transport transport;
    public final RpcServer server;
    public volatile boolean isOverloaded;
    public volatile boolean isStalled;
    public volatile boolean omitsDecision;
    public volatile long decisionDelayMillis;
    private final int id;

    Node(int id, Transport transport) throws IOException {
      this.id = id;
      this.transport = transport;
      server = transport.listen(TestNetwork.FREE_PORT);
    }

    @Override
    public CompletableFuture<SignedDecisions> answerPayments(int shard, VerdictRequest request) {
      return decidePayments(shard, ByteBuffer.wrap(request.payments()))
          .thenApply(
              decisions -> {
                SignedDecisions answers = SignedDecisions.allocate(decisions.length);
                for (int index = 0; index < decisions.length; index++) {
                  answers.setDecision(index, decisions[index]);
                }
                return answers;
              });
    }

    @Override
    public CompletableFuture<long[]> decidePayments(int shard, ByteBuffer payments) {
      int paymentCount = payments.remaining() / Decision.PAYMENT_LENGTH;
      batches.add(new Batch(id, paymentCount));
      if (isStalled) {
        return new CompletableFuture<>();
      }
      checkAvailable(shard);
      long[] decisions =
          IntStream.range(omitsDecision ? 1 : 0, paymentCount)
              .mapToLong(
                  index ->
                      payments.getLong(
                          payments.position()
                              + index * Decision.PAYMENT_LENGTH
                              + PaymentLayout.SERIAL_OFFSET))
              .toArray();
      return new CompletableFuture<long[]>()
          .completeOnTimeout(decisions, decisionDelayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Reply> executeRequest(
        int shard, ShardRequest<?> request, byte[] encodedRequest) {
      checkAvailable(shard);
      Object result = responder.apply(shard, request);
      return result instanceof CompletableFuture<?> future
          ? future.thenApply(Reply.Success::new)
          : CompletableFuture.completedFuture(new Reply.Success(result));
    }

    @Override
    public CompletableFuture<NodeStatus> getStatus() {
      return CompletableFuture.completedFuture(
          new NodeStatus(
              id,
              0,
              IntStream.range(0, leaders.length()).mapToObj(this::getReplicaStatus).toList(),
              0));
    }

    private ReplicaStatus getReplicaStatus(int shard) {
      int leaderId = leaders.get(shard);
      return new ReplicaStatus(
          shard,
          leaderId == id ? ReplicaRole.LEADER : ReplicaRole.FOLLOWER,
          1,
          leaderId < 0 ? null : leaderId,
          List.of(0, 1, 2),
          9,
          8,
          true,
          List.of(),
          "",
          7,
          6,
          5,
          0,
          0);
    }

    private void checkAvailable(int shard) {
      int leaderId = leaders.get(shard);
      if (leaderId != id) {
        throw new NotLeaderException(leaderId < 0 ? OptionalInt.empty() : OptionalInt.of(leaderId));
      }
      if (isOverloaded) {
        throw new RpcException(RpcException.Reason.OVERLOADED, "too many proposals");
      }
    }
  }
}
