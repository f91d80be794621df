package org.offpay.gateway.warmup;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import javax.net.ssl.SSLException;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.http.EventLoops;
import org.offpay.protocol.sync.DatagramToken;

/**
 * Sends {@link SyntheticRequests} in a closed loop, each few on a new connection and with some
 * datagrams beside them.
 */
final class WarmUpClient implements AutoCloseable {
  /** Many, because each mostly waits for the shard client's paced dispatches. */
  private static final int CONCURRENT_SYNCHRONIZATIONS = 128;

  private final EventLoops eventLoops = new EventLoops("warm-up", 1);
  private final EventLoop eventLoop = eventLoops.listLoops().get(0);
  private final Address address;
  private final SyntheticRequests requests;
  private final SslContext tls;
  private final DatagramChannel datagrams;
  private final ByteBuffer answer = ByteBuffer.allocateDirect(DatagramToken.MAX_DATAGRAM_LENGTH);
  private volatile boolean hasAnswer;
  private final AtomicInteger connectionCount = new AtomicInteger();

  WarmUpClient(Address address, Address datagramAddress, SyntheticRequests requests)
      throws IOException {
    this.address = address;
    this.requests = requests;
    tls = createTlsContext();
    datagrams = DatagramChannel.open().connect(datagramAddress.resolve());
    datagrams.configureBlocking(false);
  }

  /**
   * Opens connections while {@code continueCondition} accepts their count, and returns that count.
   * Throws unless every request succeeds.
   */
  int sendRequests(IntPredicate continueCondition) {
    CompletableFuture<?>[] loops = new CompletableFuture<?>[CONCURRENT_SYNCHRONIZATIONS];
    for (int index = 0; index < loops.length; index++) {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      eventLoop.execute(() -> repeatSynchronization(continueCondition, completion));
      loops[index] = completion;
    }
    CompletableFuture.allOf(loops).join();
    if (connectionCount.get() > 2 * CONCURRENT_SYNCHRONIZATIONS && !hasAnswer) {
      throw new IllegalStateException("no synthetic datagram was answered");
    }
    return connectionCount.get();
  }

  @Override
  public void close() throws IOException {
    eventLoops.close();
    datagrams.close();
    ReferenceCountUtil.release(tls);
  }

  private void repeatSynchronization(
      IntPredicate continueCondition, CompletableFuture<Void> completion) {
    if (!continueCondition.test(connectionCount.get())) {
      completion.complete(null);
      return;
    }
    connectionCount.incrementAndGet();
    ScriptedConnection.sendRequests(eventLoop, address, tls, requests.createSynchronization())
        .thenRun(this::exchangeDatagrams)
        .thenRun(() -> repeatSynchronization(continueCondition, completion))
        .exceptionally(
            error -> {
              completion.completeExceptionally(error);
              return null;
            });
  }

  /** Reads the answers to earlier datagrams, and waits for none. */
  private void exchangeDatagrams() {
    try {
      while (datagrams.read(answer.clear()) > 0) {
        hasAnswer = true;
      }
      for (byte[] datagram : requests.createDatagrams()) {
        datagrams.write(ByteBuffer.wrap(datagram));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The peer is this process and the packets are worthless, so its certificate is not checked. */
  private static SslContext createTlsContext() throws SSLException {
    return SslContextBuilder.forClient()
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
        .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
        .option(OpenSslContextOption.USE_TASKS, false)
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null)
        .build();
  }
}
