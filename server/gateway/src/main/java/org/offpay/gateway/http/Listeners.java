package org.offpay.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.gateway.budget.ByteBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTPS listeners of a gateway. The bank's has its own thread and connection limit, so phones
 * cannot delay it. Replaced TLS files take effect while they run.
 */
public final class Listeners implements AutoCloseable {
  /** Holds two cursors of 1,024 shards, whose positions have 16 digits after a restore. */
  private static final int MAX_BANK_REQUEST_LINE_BYTES = 40 << 10;

  private static final Logger logger = LoggerFactory.getLogger(Listeners.class);

  /** If present, the public listener presents this key and chain, which browsers can trust. */
  private static final String PUBLIC_IDENTITY = "public-tls-identity.pem";

  /** The bank's loop never sleeps: its few clients send their requests in sequence. */
  private static final Duration PUBLIC_SLEEP_TIME = Duration.ofMillis(10);

  private static final long RELOAD_INTERVAL_MILLIS = 1_000;

  private final ListenerTls publicTls;
  private final ListenerTls bankTls;
  private final EventLoops publicLoops;
  private final EventLoops bankLoops;
  private final ConnectionLimits limits;
  private final ByteBudget budget;
  private final IntSupplier shardCount;
  private final List<HttpListener> listeners = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService reloadThread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tls-reload", true));

  public Listeners(
      TlsCredentials credentials, int eventLoopCount, ByteBudget budget, IntSupplier shardCount) {
    this(
        credentials,
        eventLoopCount,
        budget,
        shardCount,
        ConnectionLimits.detect(shardCount.getAsInt()));
  }

  Listeners(
      TlsCredentials credentials,
      int eventLoopCount,
      ByteBudget budget,
      IntSupplier shardCount,
      ConnectionLimits limits) {
    this.shardCount = shardCount;
    this.budget = budget;
    this.limits = limits;
    Path publicIdentity = credentials.getIdentityFile().resolveSibling(PUBLIC_IDENTITY);
    publicTls =
        new ListenerTls(
            () -> Files.exists(publicIdentity) ? publicIdentity : credentials.getIdentityFile(),
            Optional.empty());
    bankTls =
        new ListenerTls(
            credentials::getIdentityFile, Optional.of(credentials.getAuthoritiesFile()));
    publicLoops = new EventLoops("http-public", eventLoopCount, PUBLIC_SLEEP_TIME);
    bankLoops = new EventLoops("http-bank", 1);
    reloadThread.scheduleWithFixedDelay(
        () -> List.of(publicTls, bankTls).forEach(Listeners::reloadFiles),
        RELOAD_INTERVAL_MILLIS,
        RELOAD_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Starts a listener for phones. */
  public HttpListener startPublicListener(
      Address address, List<Route> routes, MeterRegistry registry) throws IOException {
    ListenerOptions options =
        new ListenerOptions(
            "public",
            address,
            Optional.of(publicTls::getContext),
            limits.publicCount(),
            budget,
            () -> ConnectionLimits.computeRequestLineBytes(shardCount.getAsInt()));
    return addListener(new HttpListener(options, routes, publicLoops, registry));
  }

  /** Starts the listener that requires a client certificate. */
  public HttpListener startBankListener(Address address, List<Route> routes, MeterRegistry registry)
      throws IOException {
    ListenerOptions options =
        new ListenerOptions(
            "bank",
            address,
            Optional.of(bankTls::getContext),
            limits.bankCount(),
            budget,
            () -> MAX_BANK_REQUEST_LINE_BYTES);
    return addListener(new HttpListener(options, routes, bankLoops, registry));
  }

  @Override
  public void close() {
    reloadThread.shutdownNow();
    listeners.forEach(HttpListener::close);
    publicLoops.close();
    bankLoops.close();
  }

  private HttpListener addListener(HttpListener listener) {
    listeners.add(listener);
    return listener;
  }

  private static void reloadFiles(ListenerTls tls) {
    try {
      tls.reloadFiles();
    } catch (RuntimeException e) {
      logger.error("A listener keeps its previous TLS files: {}", e.getMessage());
    }
  }
}
