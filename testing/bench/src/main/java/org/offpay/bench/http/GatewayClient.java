package org.offpay.bench.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.GatewayList;
import org.offpay.bench.http.ConnectionPool.Target;
import org.offpay.client.ApiCall;
import org.offpay.client.GatewayDirectory;
import org.offpay.cluster.config.Address;
import org.offpay.protocol.sync.DatagramToken;

/** Sends operations to one listener of a cluster's gateways without blocking. Thread-safe. */
public final class GatewayClient implements AutoCloseable {
  private static final int PERSISTENT_THREAD_COUNT = 8;
  private static final int HANDSHAKING_THREAD_COUNT = 16;

  /** Fast and slow connections together stay below the ephemeral ports of one address. */
  private static final int MAX_CONNECTIONS_PER_SPEED = 12_000;

  /** A decoded response, with the attempt that got it. */
  public record Reply<R>(R value, Attempt attempt) {}

  private final EventLoopGroup eventLoops;
  private final List<RetryLoop> retryLoops;
  private final GatewayActivity activity;
  private final Queue<DatagramToken> tokens = new ConcurrentLinkedQueue<>();

  public GatewayClient(List<Address> gateways, SslContext sslContext, ConnectionProfile profile) {
    this(gateways, new GatewayList(List.of()), sslContext, profile);
  }

  /** Creates a client whose phones have stored {@code knownList} at an earlier synchronization. */
  public GatewayClient(
      List<Address> gateways,
      GatewayList knownList,
      SslContext sslContext,
      ConnectionProfile profile) {
    GatewayDirectory directory =
        new GatewayDirectory(
            gateways.stream().map(address -> URI.create("https://" + address)).toList(), knownList);
    int threadCount =
        Math.min(
            profile.isPersistent() ? PERSISTENT_THREAD_COUNT : HANDSHAKING_THREAD_COUNT,
            Runtime.getRuntime().availableProcessors());
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("bench-io", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    List<Target> targets =
        gateways.stream()
            .map(address -> new Target(address, address.resolve(), sslContext))
            .toList();
    activity = new GatewayActivity(gateways.size(), profile.stallTimeout());
    // Fast, slow and abandoned connections share four fifths of the descriptors.
    long descriptorCount = getMaxDescriptorCount() / 5 * 4 / threadCount;
    int speedCount = profile.uplink().slowFraction() > 0 ? 2 : 1;
    long abandonedLimit = profile.uplink().abandonedFraction() > 0 ? descriptorCount / 4 * 3 : 0;
    int limit =
        (int)
            Math.min(
                MAX_CONNECTIONS_PER_SPEED / threadCount,
                (descriptorCount - abandonedLimit) / speedCount);
    retryLoops =
        Stream.generate(
                () ->
                    new RetryLoop(
                        eventLoops.next(),
                        targets,
                        directory,
                        profile,
                        activity,
                        tokens,
                        limit,
                        (int) abandonedLimit))
            .limit(threadCount)
            .toList();
  }

  /** Returns a new phone, which carries {@code upload} if that is not null. */
  public PhoneSession openSession(@Nullable UploadOperation upload) {
    return new PhoneSession(drawLoop(), upload);
  }

  /**
   * Repeats {@code operation} without pause on a connection of its own, until this client closes.
   */
  public void repeatOperation(RetriedRequest operation) {
    drawLoop().repeatOperation(operation);
  }

  /** Sends a call until it succeeds or is refused. Each attempt builds, and so signs, it anew. */
  public <R> CompletableFuture<Reply<R>> sendCall(Supplier<ApiCall<R>> callFactory) {
    return openSession(null).sendCall(callFactory);
  }

  /** Adds tokens for the phones that send datagrams. */
  void addTokens(List<DatagramToken> issued) {
    tokens.addAll(issued);
  }

  /** Starts to open about this many fast connections, spread like the traffic. */
  void openConnections(double uploadCount, double callCount) {
    retryLoops.forEach(
        loop ->
            loop.openConnections(uploadCount / retryLoops.size(), callCount / retryLoops.size()));
  }

  public GatewayActivity getActivity() {
    return activity;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private RetryLoop drawLoop() {
    return retryLoops.get(ThreadLocalRandom.current().nextInt(retryLoops.size()));
  }

  private static long getMaxDescriptorCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
