package org.offpay.node;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.NotLeaderException;
import org.offpay.ledgerclient.shard.ShardHandler;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.node.replica.ShardReplica;

/** Passes shard calls to the local replica of their shard. */
final class ReplicaRouter implements ShardHandler {
  private final int nodeId;
  private final HostedReplicas replicas;
  private final DocumentWatcher<Topology> topology;

  ReplicaRouter(int nodeId, HostedReplicas replicas, DocumentWatcher<Topology> topology) {
    this.nodeId = nodeId;
    this.replicas = replicas;
    this.topology = topology;
  }

  @Override
  public CompletableFuture<SignedDecisions> answerPayments(int shard, VerdictRequest request) {
    return getReplica(shard).answerPayments(request);
  }

  @Override
  public CompletableFuture<long[]> decidePayments(int shard, ByteBuffer payments) {
    return getReplica(shard).decidePayments(payments);
  }

  @Override
  public CompletableFuture<long[]> decideOrDeferPayments(int shard, ByteBuffer payments) {
    return getReplica(shard).decideOrDeferPayments(payments);
  }

  @Override
  public CompletableFuture<Reply> executeRequest(
      int shard, ShardRequest<?> request, byte[] encodedRequest) {
    return getReplica(shard).executeRequest(request, encodedRequest);
  }

  @Override
  public CompletableFuture<List<Reply>> executeQueries(int shard, List<Query<?>> queries) {
    return getReplica(shard).executeQueries(queries);
  }

  @Override
  public boolean isShardActive(int shard) {
    return shard < topology.getValue().getActiveShardCount();
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus() {
    return CompletableFuture.completedFuture(
        new NodeStatus(
            nodeId,
            topology.getCurrent().version(),
            replicas.listStatuses(),
            ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now())));
  }

  private ShardReplica getReplica(int shard) {
    return replicas
        .findReplica(shard)
        .orElseThrow(() -> new NotLeaderException(OptionalInt.empty()));
  }
}
