package org.offpay.ledgerclient.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.protocol.BankId;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcException.Reason;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;
import org.offpay.transport.Transport;

/**
 * Sends payments and requests to the leaders of their shards, and retries until their timeout.
 * Concurrent calls are not ordered. Thread-safe and non-blocking. Futures complete on the client's
 * one I/O thread, so dependent stages must move blocking or expensive work elsewhere.
 *
 * <p>A future fails with {@code RefusalException} if the shard refused the request. Any other
 * failure, usually {@link ShardUnavailableException}, leaves the outcome unknown.
 */
public final class ShardClient implements AutoCloseable {
  /** The most payments in one submission, and in one batch on the wire. */
  public static final int MAX_BATCH_PAYMENTS = 4096;

  /** Covers several elections. */
  public static final long DEFAULT_TIMEOUT_MILLIS = 5_000;

  private static final long RECENT_PAYMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STATUS_TIMEOUT_MILLIS = 2_000;

  private final Scheduler scheduler;
  private final NodeCaller links;
  private final Map<Integer, ShardRoute> routes = new ConcurrentHashMap<>();
  private final Dispatcher dispatcher;

  private volatile Topology topology;
  private volatile boolean isClosed;
  private volatile long lastPaymentNanos;

  /** {@code peerAddresses} overrides, by node id, the addresses in {@code topology}. */
  public ShardClient(Transport transport, Topology topology, Map<Integer, Address> peerAddresses) {
    this(transport, topology, peerAddresses, transport.selectEventLoop());
  }

  private ShardClient(
      Transport transport,
      Topology topology,
      Map<Integer, Address> peerAddresses,
      EventLoop eventLoop) {
    this(
        new NodeLinks(transport, topology, peerAddresses, () -> eventLoop),
        Scheduler.of(eventLoop),
        topology);
  }

  /** The calls of {@code links} must complete on {@code scheduler}. */
  public ShardClient(NodeCaller links, Scheduler scheduler, Topology topology) {
    this.links = links;
    this.scheduler = scheduler;
    this.topology = topology;
    lastPaymentNanos = scheduler.getNowNanos() - RECENT_PAYMENT_NANOS;
    dispatcher = new Dispatcher(scheduler, routes.values(), this::getNodeStatus);
    updateTopology(topology);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /**
   * Returns the time until {@code leadNanos} before a dispatch, or 0 if this client is quiet and
   * writes at once. Work that takes {@code leadNanos} can wait that long at no cost in latency.
   */
  public long getBatchingDelayNanos(long leadNanos) {
    return dispatcher.getBatchingDelayNanos(leadNanos);
  }

  /**
   * Returns {@code work}, which the caller must run once. Until it has, a dispatch that the next
   * would follow only after a long period waits briefly for what it submits.
   */
  public Runnable holdDispatchFor(Runnable work) {
    return dispatcher.holdDispatchFor(work);
  }

  /** Counts uploads that a cache has answered toward the load, which sets the dispatch period. */
  public void recordCopies(int count) {
    dispatcher.recordCopies(count);
  }

  /** Returns the timers of this client's stages, to which its process adds the others. */
  public StageTimers getStageTimers() {
    return dispatcher.getStageTimers();
  }

  /** Runs {@code task} on the scheduler just before the next dispatch, which sends its calls. */
  public void runBeforeDispatch(Runnable task) {
    dispatcher.addPreparation(task);
    // After a close, the scheduler may have stopped. The task's calls then fail at once.
    if (isClosed) {
      dispatcher.runPreparations();
    } else {
      dispatcher.requestDispatch();
    }
  }

  public Topology getTopology() {
    return topology;
  }

  public synchronized void updateTopology(Topology newTopology) {
    links.updateTopology(newTopology);
    int clientCount = Math.max(1, newTopology.gateways().size());
    for (Topology.Shard shard : newTopology.shards()) {
      ShardRoute route =
          routes.computeIfAbsent(shard.id(), id -> new ShardRoute(shard, links, dispatcher));
      scheduler.execute(() -> route.updatePlacement(shard, clientCount));
    }
    topology = newTopology;
  }

  /**
   * Has {@code shard} decide verified payments, and returns one packed {@link Decision} for each,
   * in order.
   *
   * @param payments 1 to {@link #MAX_BATCH_PAYMENTS} records of {@link Decision#PAYMENT_LENGTH}
   *     bytes. The array must not be modified unless the future has completed normally.
   * @param timeoutMillis how long the shard may commit nothing. A quarter of it applies without a
   *     leader. While the shard commits others, the payments wait, so the caller bounds them.
   */
  public CompletableFuture<long[]> submitPayments(
      int shard, byte[] payments, PaymentSource source, long timeoutMillis) {
    return submitPayments(
        shard, CallFormat.DECISIONS, payments, source, timeoutMillis, ShardClient::readDecisions);
  }

  /**
   * Like {@link #submitPayments}, but the shard also verifies the payments and signs its decisions.
   *
   * @param records as {@link VerdictRequest#encodePayment} writes them
   */
  public CompletableFuture<SignedDecisions> requestVerdicts(
      int shard, BankId bankId, byte[] records, PaymentSource source, long timeoutMillis) {
    return submitPayments(
        shard,
        CallFormat.ofVerdicts(bankId),
        records,
        source,
        timeoutMillis,
        (answer, count) -> {
          SignedDecisions decisions = SignedDecisions.allocate(count);
          answer.get(decisions.bytes());
          return decisions;
        });
  }

  private <R> CompletableFuture<R> submitPayments(
      int shard,
      CallFormat format,
      byte[] payments,
      PaymentSource source,
      long timeoutMillis,
      BiFunction<ByteBuffer, Integer, R> decoder) {
    lastPaymentNanos = scheduler.getNowNanos();
    int paymentCount =
        ShardMessages.validatePayments(shard, ByteBuffer.wrap(payments), format.paymentBytes());
    return submitOperation(
        shard,
        TrafficClass.PAYMENTS,
        createOperation(
            payments,
            source == PaymentSource.REPLAY,
            format,
            timeoutMillis,
            answer -> decoder.apply(answer, paymentCount)));
  }

  /** Returns false from a timeout of payments until {@code shard} has decided those payments. */
  public boolean isShardAvailable(int shard) {
    ShardRoute route = routes.get(shard);
    return route == null || route.getQueue(TrafficClass.PAYMENTS).isAvailable();
  }

  /** Returns whether payments wait for a new leader of {@code shard}. */
  public boolean isFailingOver(int shard) {
    ShardRoute route = routes.get(shard);
    return route != null && route.getQueue(TrafficClass.PAYMENTS).isFailingOver();
  }

  /** Returns how many payments of {@link #requestVerdicts} wait for the credit of {@code shard}. */
  public int countUnsentPayments(int shard) {
    ShardRoute route = routes.get(shard);
    long byteCount = route == null ? 0 : route.getQueue(TrafficClass.PAYMENTS).getUnsentBytes();
    return (int) (byteCount / VerdictRequest.RECORD_LENGTH);
  }

  /** Returns whether payments are being submitted, so that bulk work should yield to them. */
  public boolean hasRecentPayments() {
    return scheduler.getNowNanos() - lastPaymentNanos < RECENT_PAYMENT_NANOS;
  }

  public <R> CompletableFuture<R> call(int shard, ShardRequest<R> request) {
    return call(shard, request, DEFAULT_TIMEOUT_MILLIS);
  }

  public <R> CompletableFuture<R> call(int shard, ShardRequest<R> request, long timeoutMillis) {
    byte[] balanceQuery = BalanceMessages.encodeQuery(shard, request);
    if (balanceQuery != null) {
      return submitOperation(
          shard,
          TrafficClass.BALANCES,
          createOperation(
              balanceQuery,
              /* isReplay= */ false,
              CallFormat.BALANCES,
              timeoutMillis,
              answer -> BalanceMessages.decodeReply(shard, request, answer)));
    }
    return submitOperation(
        shard,
        selectTrafficClass(request),
        createOperation(
            ShardCodec.encodeRequest(request),
            /* isReplay= */ false,
            CallFormat.REQUEST,
            timeoutMillis,
            answer -> ShardMessages.decodeReply(request, answer)));
  }

  /** Sends {@code request} to the replica on {@code nodeId}; for example, to compare replicas. */
  public <R> CompletableFuture<R> callReplica(
      int nodeId, int shard, ShardRequest<R> request, long timeoutMillis) {
    byte[] body = ShardCodec.encodeRequest(request);
    ByteBuf message = ShardMessages.allocateRequest(shard, body.length).writeBytes(body);
    byte[] payload = ByteBufUtil.getBytes(message);
    message.release();
    return callNode(nodeId, Service.SHARD, payload, timeoutMillis)
        .thenApply(
            response -> ShardMessages.decodeReply(request, ShardMessages.readAnswer(response)));
  }

  /** Calls one node without waiting for a dispatch. See {@link NodeCaller#callWithFallback}. */
  public CompletableFuture<byte[]> callNode(
      int nodeId, Service service, byte[] request, long timeoutMillis) {
    return isClosed
        ? CompletableFuture.failedFuture(createClosedError())
        : links.callWithFallback(nodeId, service, request, timeoutMillis);
  }

  /**
   * Asks one node for its status. Fails at once if the node is down, and in about 2 s if it is
   * silent.
   */
  public CompletableFuture<NodeStatus> getNodeStatus(int nodeId) {
    return callNode(nodeId, Service.STATUS, new byte[0], STATUS_TIMEOUT_MILLIS)
        .thenApply(response -> Cbor.decode(response, NodeStatus.class));
  }

  private <R> Operation<R> createOperation(
      byte[] body,
      boolean isReplay,
      CallFormat format,
      long timeoutMillis,
      Function<ByteBuffer, R> decoder) {
    return new Operation<>(
        body,
        isReplay,
        format,
        scheduler.getNowNanos(),
        TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
        decoder,
        new CompletableFuture<>());
  }

  private <R> CompletableFuture<R> submitOperation(
      int shard, TrafficClass trafficClass, Operation<R> operation) {
    ShardRoute route = routes.get(shard);
    if (route == null) {
      return CompletableFuture.failedFuture(
          new ShardUnavailableException(shard, false, "it is not in this process's topology"));
    }
    if (!isClosed) {
      route.getQueue(trafficClass).offer(operation);
    }
    // Read again: a concurrent close may have drained the queue before the offer.
    if (isClosed) {
      operation.result().completeExceptionally(createClosedError());
    } else {
      dispatcher.requestDispatch();
    }
    return operation.result();
  }

  private static TrafficClass selectTrafficClass(ShardRequest<?> request) {
    if (request instanceof ListPendingCredits) {
      return TrafficClass.TRANSIT;
    }
    return request instanceof ReadEntryFormat ? TrafficClass.PROBES : TrafficClass.REQUESTS;
  }

  private static long[] readDecisions(ByteBuffer answer, int paymentCount) {
    long[] decisions = new long[paymentCount];
    for (int index = 0; index < paymentCount; index++) {
      decisions[index] = answer.getLong();
    }
    return decisions;
  }

  private static RpcException createClosedError() {
    return new RpcException(Reason.UNREACHABLE, "the shard client is closed");
  }

  /** Fails every unanswered call. Close the client before its transport. */
  @Override
  public synchronized void close() {
    isClosed = true;
    dispatcher.runPreparations();
    scheduler.execute(
        () ->
            routes.values().stream()
                .flatMap(route -> route.getQueues().stream())
                .forEach(queue -> queue.failAllOperations(createClosedError())));
    links.close();
  }
}
