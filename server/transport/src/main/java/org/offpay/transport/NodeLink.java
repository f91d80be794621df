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

  private static final int BACKLOG_BYTES = 16 << 10;

  /** Charged for each call, so that the byte bound also limits the number of small calls. */
  private static final int CALL_OVERHEAD_BYTES = 1024;

  private record Call(
      Service service, ByteBuf request, long deadlineNanos, CompletableFuture<byte[]> response) {}

  private final Transport transport;
  private final Identity node;
  private final Address address;
  private final EventLoop eventLoop;
  private final AtomicLong outstandingBytes = new AtomicLong();

  // Confined to the event loop. Requests are unsent, and owned here, until isConnected is set.
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private @Nullable Connection connection;
  private @Nullable RpcException lastFailure;
  private long lastFailureNanos;
  private long nextCallId;
  private int unansweredTickCount;
  private boolean isConnected;
  private boolean isUnresponsive;
  private boolean isTickScheduled;
  private boolean isClosed;

  NodeLink(Transport transport, Identity node, Address address, EventLoop eventLoop) {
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
    RpcException failure = prepareConnection(call);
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

  /** Starts to connect if needed, and returns why {@code call} cannot be made now, or null. */
  private @Nullable RpcException prepareConnection(Call call) {
    if (isClosed || eventLoop.isShuttingDown()) {
      return createError(Reason.UNREACHABLE, "the link is closed");
    }
    if (connection == null) {
      if (lastFailure != null && System.nanoTime() - lastFailureNanos < RECONNECT_DELAY_NANOS) {
        return lastFailure;
      }
      connection = new ClientConnection();
      unansweredTickCount = 0;
      transport.connect(address, eventLoop, connection);
    }
    return isUnresponsive && failsIfUnresponsive(call) ? createUnresponsiveError() : null;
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
    if (unansweredTickCount == PING_AFTER_TICKS && isConnected) {
      current.writeFrame(Connection.PING, 0, 0, Unpooled.EMPTY_BUFFER);
    } else if (unansweredTickCount == UNRESPONSIVE_AFTER_TICKS) {
      logger.warn("{} at {} is unresponsive", node.name(), address);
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

  private RpcException createUnresponsiveError() {
    return createError(Reason.UNRESPONSIVE, "the node does not respond");
  }

  private RpcException createError(Reason reason, String cause) {
    return new RpcException(reason, node.name() + " at " + address + ": " + cause);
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
        logger.info("Connected to {} at {}", node.name(), address);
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
        case PONG -> {}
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
        logger.info("No connection to {}", failure.getMessage());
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
