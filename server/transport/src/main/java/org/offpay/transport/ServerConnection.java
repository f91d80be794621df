package org.offpay.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.transport.RpcException.Reason;
import org.offpay.transport.RpcServer.Registration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's end of a connection: checks each call's role and runs its handler. */
final class ServerConnection extends Connection {
  private static final Logger logger = LoggerFactory.getLogger(ServerConnection.class);
  private static final int MAX_RUNNING_CALLS = 65_536;
  private static final long MAX_UNSENT_BYTES = 4L * Transport.MAX_PAYLOAD_BYTES;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A relay that was needed for fewer pings may only have covered a pause of this node. */
  private static final int MIN_RELAYED_PING_COUNT = 2;

  private static final long RELAYED_PING_LIFETIME_NANOS =
      TimeUnit.MILLISECONDS.toNanos(3 * NodeRoute.PROBE_INTERVAL_MILLIS);

  private final RpcServer server;
  private final EventLoop nodeEventLoop;
  private final RoundTripWindow roundTrips = new RoundTripWindow();
  private @Nullable Channel channel;
  private @Nullable Identity caller;
  private int runningCallCount;
  private long lastWriteNanos = System.nanoTime();
  private long relayedPingCount;
  private volatile long relayedUntilNanos = System.nanoTime();

  /** The connection moves to {@code nodeEventLoop} if its peer is a node. */
  ServerConnection(TlsCredentials credentials, RpcServer server, EventLoop nodeEventLoop) {
    super(credentials);
    this.server = server;
    this.nodeEventLoop = nodeEventLoop;
  }

  /** Returns whether the peer reports that it has no direct connection. Thread-safe. */
  boolean isRelayed() {
    return System.nanoTime() - relayedUntilNanos < 0;
  }

  /** Returns the round trip that the peer has reported throughout the last seconds. Thread-safe. */
  OptionalLong findRoundTripMillis() {
    return roundTrips.findMinimumMillis(System.nanoTime());
  }

  @Override
  public void channelActive(ChannelHandlerContext ctx) {
    channel = ctx.channel();
    server.addChannel(channel);
  }

  @Override
  void onAuthenticated(Identity peer) {
    caller = peer;
    server.addCaller(this, peer);
    if (peer.role() == Role.NODE) {
      moveToEventLoop(nodeEventLoop);
    }
  }

  @Override
  void onFrame(int type, int serviceNumber, long callId, ByteBuf payload) {
    switch (type) {
      case REQUEST -> runCall(serviceNumber, callId, payload);
      case PING -> answerPing(serviceNumber, callId, payload);
      case RELAY -> startRelay(callId);
      default -> refuse("unexpected frame type " + type);
    }
  }

  /** A ping cannot overtake a large request on a slow network, so progress is reported unasked. */
  @Override
  void onPartialFrame() {
    if (System.nanoTime() - lastWriteNanos > PROGRESS_INTERVAL_NANOS) {
      writeReply(PONG, 0, Unpooled.EMPTY_BUFFER);
    }
  }

  @Override
  void onClosed(String cause) {
    if (caller == null) {
      logger.info("Closed an unauthenticated connection {}: {}", channel, cause);
    } else {
      logger.debug("Closed the connection from {}: {}", caller, cause);
      server.removeCaller(this, caller);
    }
  }

  private void answerPing(int flag, long callId, ByteBuf payload) {
    if (flag == TIMED_PING && payload.isReadable(Long.BYTES)) {
      roundTrips.addSample(payload.readLong(), System.nanoTime());
    }
    if (flag == RELAYED_PING && ++relayedPingCount >= MIN_RELAYED_PING_COUNT) {
      relayedUntilNanos = System.nanoTime() + RELAYED_PING_LIFETIME_NANOS;
    }
    writeReply(PONG, callId, Unpooled.EMPTY_BUFFER);
  }

  private void startRelay(long nodeId) {
    if (runningCallCount > 0 || !server.startRelay(requireNonNull(channel), this, nodeId)) {
      refuse("cannot relay to node " + nodeId);
    }
  }

  private void runCall(int serviceNumber, long callId, ByteBuf request) {
    CompletableFuture<byte[]> result =
        Futures.captureError(
            () -> selectHandler(serviceNumber).handleCall(requireNonNull(caller), request));
    runningCallCount++;
    EventLoop eventLoop = requireNonNull(channel).eventLoop();
    result.whenComplete(
        (response, error) ->
            ResponseBatch.submitResponse(eventLoop, () -> finishCall(callId, response, error)));
  }

  private ServiceHandler selectHandler(int serviceNumber) {
    Registration registration = server.findRegistration(serviceNumber);
    if (registration == null) {
      throw new RpcException(Reason.UNREACHABLE, "service " + serviceNumber + " is not running");
    }
    if (!registration.service().allowsRole(requireNonNull(caller).role())) {
      throw new RpcException(
          Reason.FORBIDDEN, caller + " may not call service " + registration.service());
    }
    if (runningCallCount >= MAX_RUNNING_CALLS) {
      throw new RpcException(
          Reason.OVERLOADED, "the connection has " + runningCallCount + " running calls");
    }
    return registration.handler();
  }

  private void finishCall(long callId, byte[] response, @Nullable Throwable error) {
    runningCallCount--;
    if (error == null && response.length <= Transport.MAX_PAYLOAD_BYTES) {
      writeReply(RESPONSE, callId, Unpooled.wrappedBuffer(response));
      return;
    }
    RpcException failure =
        error != null
            ? RpcException.from(error)
            : new RpcException(
                Reason.FAILED,
                "response of " + response.length + " bytes exceeds " + Transport.MAX_PAYLOAD_BYTES);
    writeReply(ERROR, callId, Unpooled.wrappedBuffer(failure.encode()));
  }

  private void writeReply(int type, long callId, ByteBuf payload) {
    if (isReady() && requireNonNull(channel).bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      close("the peer has left more than " + MAX_UNSENT_BYTES + " bytes unread");
    }
    if (isReady()) {
      lastWriteNanos = System.nanoTime();
      writeFrame(type, 0, callId, payload);
    }
  }
}
