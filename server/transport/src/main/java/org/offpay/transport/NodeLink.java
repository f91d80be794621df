package org.offpay.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;
import org.offpay.transport.RpcException.Reason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Calls to one node over one connection, which is reopened on demand. Thread-safe and non-blocking.
 * Calls reach the node in the order in which they were made and are never resent. Their futures
 * complete on an I/O thread, so dependent stages must not block.
 *
 * <p>A link that waits for responses and receives nothing sends a ping. If that is not answered
 * either, the node is <em>unresponsive</em>: calls fail at once until it sends anything again. Only
 * those of Raft wait until the connection is replaced. The wait is counted in timer ticks, not
 * elapsed time, so that a pause of this process is not attributed to the node.
 */
public final class NodeLink implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(NodeLink.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int PING_AFTER_TICKS = 2;
  private static final int UNRESPONSIVE_AFTER_TICKS = 6;

  /** After a partition heals, a new connection is quicker than TCP's retransmission backoff. */
  private static final int RECONNECT_AFTER_TICKS = 20;

  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_OUTSTANDING_BYTES = 2L * Transport.MAX_PAYLOAD_BYTES;

  private static final int BACKLOG_BYTES = 4 << 10;

  /** Charged for each call, so that the byte bound also limits the number of small calls. */
  private static final int CALL_OVERHEAD_BYTES = 1024;

  private record Call(
      Service service, ByteBuf request, long deadlineNanos, CompletableFuture<byte[]> response) {}

  private final Transport transport;
  private final Identity node;
  private final Address address;

  /** If present, {@code address} is that of a relay to this node. */
  private final OptionalInt relayTargetId;

  private final EventLoop eventLoop;
  private final AtomicLong outstandingBytes = new AtomicLong();

  // Confined to the event loop. Requests are unsent, and owned here, until isConnected is set.
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private @Nullable Connection connection;
  private @Nullable RpcException lastFailure;
  private long lastFailureNanos;
  private long nextCallId;
  private OptionalLong unansweredPingId = OptionalLong.empty();
  private int unansweredTickCount;
  private OptionalLong unreportedRoundTripMillis = OptionalLong.empty();
  private volatile boolean isConnected;
  private volatile boolean isUnresponsive;
  private boolean isTickScheduled;
  private boolean isClosed;

  NodeLink(
      Transport transport,
      Identity node,
      Address address,
      OptionalInt relayTargetId,
      EventLoop eventLoop) {
    this.relayTargetId = relayTargetId;
    this.transport = transport;
    this.node = node;
    this.address = address;
    this.eventLoop = eventLoop;
  }

  public Address getAddress() {
    return address;
  }

  /** Returns whether a new call could have to wait for the transmission of earlier requests. */
  boolean hasBacklog() {
    return outstandingBytes.get() > BACKLOG_BYTES;
  }

  boolean isResponsive() {
    return isConnected && !isUnresponsive;
  }

  /** Returns whether a connection is open or being opened. Call it on the event loop. */
  boolean hasConnection() {
    return connection != null;
  }

  boolean isIdle() {
    return outstandingBytes.get() == 0;
  }

  /** Starts to connect unless the link is connected. May be called on any thread. */
  void connectInAdvance() {
    if (!isConnected) {
      Scheduler.of(eventLoop).execute(this::probeNode);
    }
  }

  /** Connects or pings, so that {@link #isResponsive} stays current. Call it on the event loop. */
  void probeNode() {
    if (openConnection() == null) {
      sendPing();
      unansweredTickCount = Math.max(1, unansweredTickCount);
      scheduleTick();
    }
  }

  /**
   * Runs {@code action} if a ping takes longer than an idle node may be silent, although the node
   * is responsive. Data is then queued on the network, because a busy node still answers pings.
   * Call it on the event loop.
   */
  void checkCongestion(Runnable action) {
    Connection current = connection;
    if (current == null || !isResponsive() || unansweredPingId.isPresent()) {
      return;
    }
    unansweredPingId = OptionalLong.of(System.nanoTime());
    current.writeFrame(Connection.PING, 0, unansweredPingId.getAsLong(), Unpooled.EMPTY_BUFFER);
    OptionalLong pingId = unansweredPingId;
    Scheduler.of(eventLoop)
        .scheduleTask(
            () -> {
              if (unansweredPingId.equals(pingId)) {
                unansweredPingId = OptionalLong.empty();
                if (isResponsive()) {
                  action.run();
                }
              }
            },
            UNRESPONSIVE_AFTER_TICKS * TICK_NANOS);
  }

  /** Times a round trip and reports the previous one to the node, each second until the close. */
  void startMeasuringRoundTrips() {
    Scheduler.of(eventLoop).scheduleTask(this::measureRoundTrip, RoundTripWindow.INTERVAL_NANOS);
  }

  private void measureRoundTrip() {
    if (isClosed) {
      return;
    }
    startMeasuringRoundTrips();
    if (isConnected) {
      requireNonNull(connection)
          .writeFrame(
              Connection.PING,
              Connection.TIMED_PING,
              System.nanoTime(),
              Unpooled.copyLong(unreportedRoundTripMillis.stream().toArray()));
      unreportedRoundTripMillis = OptionalLong.empty();
    }
    probeNode();
  }

  /**
   * Calls {@code service}. The future fails with an {@link RpcException} if there is no response.
   */
  public CompletableFuture<byte[]> call(Service service, byte[] request, long timeoutMillis) {
    return call(service, Unpooled.wrappedBuffer(request), timeoutMillis);
  }

  /** Calls {@code service} and releases {@code request}. Timeouts are checked every 100 ms. */
  public CompletableFuture<byte[]> call(Service service, ByteBuf request, long timeoutMillis) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    Call call = new Call(service, request, deadlineNanos, new CompletableFuture<>());
    int requestBytes = request.readableBytes();
    long chargedBytes = (long) requestBytes + CALL_OVERHEAD_BYTES;
    long totalBytes = outstandingBytes.addAndGet(chargedBytes);
    call.response().whenComplete((response, error) -> outstandingBytes.addAndGet(-chargedBytes));
    if (requestBytes > Transport.MAX_PAYLOAD_BYTES) {
      rejectCall(
          call,
          createError(
              Reason.FAILED,
              "request of " + requestBytes + " bytes exceeds " + Transport.MAX_PAYLOAD_BYTES));
    } else if (totalBytes > MAX_OUTSTANDING_BYTES) {
      rejectCall(
          call,
          createError(
              Reason.OVERLOADED,
              "outstanding requests exceed " + MAX_OUTSTANDING_BYTES + " bytes"));
    } else {
      try {
        eventLoop.execute(() -> startCall(call));
      } catch (RejectedExecutionException e) {
        rejectCall(call, createError(Reason.UNREACHABLE, "the transport is closed"));
      }
    }
    return call.response();
  }

  private void startCall(Call call) {
    RpcException failure = openConnection();
    if (failure == null && isUnresponsive && failsIfUnresponsive(call)) {
      failure = createUnresponsiveError();
    }
    if (failure != null) {
      rejectCall(call, failure);
      return;
    }
    long callId = nextCallId++;
    calls.put(callId, call);
    scheduleTick();
    if (isConnected) {
      writeRequest(callId, call);
    }
  }

  /** Starts to connect if needed, and returns why that is impossible now, or null. */
  private @Nullable RpcException openConnection() {
    if (isClosed || eventLoop.isShuttingDown()) {
      return createError(Reason.UNREACHABLE, "the link is closed");
    }
    if (connection == null) {
      if (lastFailure != null && System.nanoTime() - lastFailureNanos < RECONNECT_DELAY_NANOS) {
        return lastFailure;
      }
      connection = new ClientConnection();
      unansweredTickCount = 0;
      transport.connect(address, relayTargetId, eventLoop, connection);
    }
    return null;
  }

  private void sendPing() {
    if (isConnected) {
      int flag = relayTargetId.isPresent() ? Connection.RELAYED_PING : 0;
      requireNonNull(connection).writeFrame(Connection.PING, flag, 0, Unpooled.EMPTY_BUFFER);
    }
  }

  /**
   * Raft has its own failure detection, and would resend its failed appends to the same node. On a
   * congested connection, they would queue behind the copies that TCP is still retransmitting.
   */
  private boolean failsIfUnresponsive(Call call) {
    return !isConnected || call.service() != Service.RAFT;
  }

  private void writeRequest(long callId, Call call) {
    requireNonNull(connection)
        .writeFrame(Connection.REQUEST, call.service().getNumber(), callId, call.request());
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      // Aligned, so that the links of one event loop share a wake-up.
      long delayNanos = TICK_NANOS - Math.floorMod(System.nanoTime(), TICK_NANOS);
      eventLoop.schedule(this::runTick, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    Connection current = connection;
    // A nonzero count means that the node has not been heard since a call that has timed out.
    if (current == null || (calls.isEmpty() && unansweredTickCount == 0)) {
      return;
    }

    unansweredTickCount++;
    if (unansweredTickCount == PING_AFTER_TICKS) {
      sendPing();
    } else if (unansweredTickCount == UNRESPONSIVE_AFTER_TICKS) {
      logState(Level.WARN, "is unresponsive");
      isUnresponsive = true;
      failCalls(this::failsIfUnresponsive, this::createUnresponsiveError);
    } else if (unansweredTickCount >= RECONNECT_AFTER_TICKS && isConnected) {
      current.close("no answer to a ping");
    }
    long nowNanos = System.nanoTime();
    failCalls(
        call -> nowNanos - call.deadlineNanos() >= 0,
        () -> createError(Reason.TIMEOUT, "no response within the timeout"));
    scheduleTick();
  }

  private void failCalls(Predicate<Call> condition, Supplier<RpcException> error) {
    for (Iterator<Call> iterator = calls.values().iterator(); iterator.hasNext(); ) {
      Call call = iterator.next();
      if (condition.test(call)) {
        iterator.remove();
        if (!isConnected) {
          call.request().release();
        }
        call.response().completeExceptionally(error.get());
      }
    }
  }

  private static void rejectCall(Call call, RpcException error) {
    call.request().release();
    call.response().completeExceptionally(error);
  }

  /** Relayed links to a stopped node fail again and again, and add nothing to the direct one. */
  private void logState(Level level, String state) {
    logger
        .atLevel(relayTargetId.isPresent() ? Level.DEBUG : level)
        .log("{} {}", describeNode(), state);
  }

  private String describeNode() {
    return node.name() + (relayTargetId.isPresent() ? " through " : " at ") + address;
  }

  private RpcException createUnresponsiveError() {
    return createError(Reason.UNRESPONSIVE, "the node does not respond");
  }

  private RpcException createError(Reason reason, String cause) {
    return new RpcException(reason, describeNode() + ": " + cause);
  }

  @Override
  public void close() {
    try {
      eventLoop.execute(
          () -> {
            isClosed = true;
            if (connection != null) {
              connection.close("the link is closed");
            }
          });
    } catch (RejectedExecutionException e) {
      logger.debug("The transport has already closed the link to {}", node.name());
    }
  }

  private final class ClientConnection extends Connection {
    ClientConnection() {
      super(transport.getCredentials());
    }

    @Override
    void onAuthenticated(Identity peer) throws SSLException {
      if (!peer.equals(node)) {
        throw new SSLPeerUnverifiedException(
            "expected the certificate of " + node + ", got " + peer);
      }
      if (lastFailure != null) {
        logState(Level.INFO, "is connected");
      }
      lastFailure = null;
      isConnected = true;
      recordActivity();
      calls.forEach(NodeLink.this::writeRequest);
    }

    @Override
    void onFrame(int type, int serviceNumber, long callId, ByteBuf payload) {
      recordActivity();
      switch (type) {
        case RESPONSE ->
            removeCall(callId)
                .ifPresent(response -> response.complete(ByteBufUtil.getBytes(payload)));
        case ERROR -> {
          RpcException error = RpcException.decode(payload);
          removeCall(callId).ifPresent(response -> response.completeExceptionally(error));
        }
        case PONG -> {
          if (unansweredPingId.equals(OptionalLong.of(callId))) {
            unansweredPingId = OptionalLong.empty();
          } else if (callId != 0) {
            unreportedRoundTripMillis =
                OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - callId));
          }
        }
        default -> refuse("unexpected frame type " + type);
      }
    }

    @Override
    void onPartialFrame() {
      recordActivity();
    }

    @Override
    void onClosed(String cause) {
      RpcException failure = createError(Reason.UNREACHABLE, cause);
      if (lastFailure == null && !isClosed && !eventLoop.isShuttingDown()) {
        logState(Level.INFO, "is not connected: " + cause);
      }
      lastFailure = failure;
      lastFailureNanos = System.nanoTime();
      connection = null;
      transport.removeConnection(this);
      failCalls(call -> true, () -> failure);
      isConnected = false;
    }

    /** Returns the call's future, or nothing if the call has already failed. */
    private Optional<CompletableFuture<byte[]>> removeCall(long callId) {
      return Optional.ofNullable(calls.remove(callId)).map(Call::response);
    }

    private void recordActivity() {
      unansweredTickCount = 0;
      isUnresponsive = false;
    }
  }
}
