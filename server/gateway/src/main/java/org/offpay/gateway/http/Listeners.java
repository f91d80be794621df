package org.offpay.gateway.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The event loops and HTTPS servers of a gateway. Replaced TLS files take effect while it runs. */
public final class Listeners implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Listeners.class);

  /** If present, the public listener presents this key and chain, which browsers can trust. */
  private static final String PUBLIC_IDENTITY = "public-tls-identity.pem";

  private static final int MAX_CONNECTION_COUNT = 16_384;
  private static final int IDLE_TIMEOUT_SECONDS = 300;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 60;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final long RELOAD_INTERVAL_MILLIS = 1_000;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 3;

  /** The servers that share one address, one on each of its event loops. */
  public static final class Listener implements AutoCloseable {
    private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
    private final AtomicInteger connectionCount = new AtomicInteger();

    public int getPort() {
      return servers.get(0).actualPort();
    }

    /** Stops accepting, and closes each connection once its current request is answered. */
    @Override
    public void close() {
      Future.join(
              servers.stream()
                  .map(server -> server.shutdown(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                  .toList())
          .await();
      servers.clear();
    }

    private void acceptConnection(HttpConnection connection) {
      connection.closeHandler(unused -> connectionCount.decrementAndGet());
      connection.exceptionHandler(Listeners::logConnectionError);
      if (connectionCount.incrementAndGet() > MAX_CONNECTION_COUNT) {
        connection.close();
      }
    }
  }

  private final TlsCredentials credentials;
  private final int eventLoopCount;
  private final Vertx vertx;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService reloadThread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tls-reload", true));

  public Listeners(TlsCredentials credentials, int eventLoopCount) {
    this.credentials = credentials;
    this.eventLoopCount = eventLoopCount;
    vertx =
        Vertx.builder()
            .with(new VertxOptions().setEventLoopPoolSize(eventLoopCount))
            .withTransport(ConnectionAcceptor.createTransport())
            .build();
  }

  public Vertx getVertx() {
    return vertx;
  }

  /** Starts the listener for phones, with one handler from {@code handlers} on each event loop. */
  public Listener startPublicListener(
      Address address, Supplier<Handler<HttpServerRequest>> handlers) throws IOException {
    Path publicIdentity = credentials.getIdentityFile().resolveSibling(PUBLIC_IDENTITY);
    return startListener(
        address,
        handlers,
        new ListenerTls(
            () -> Files.exists(publicIdentity) ? publicIdentity : credentials.getIdentityFile(),
            Optional.empty()));
  }

  /** Starts the listener that requires a client certificate. */
  public Listener startBankListener(Address address, Handler<HttpServerRequest> handler)
      throws IOException {
    return startListener(
        address,
        () -> handler,
        new ListenerTls(
            credentials::getIdentityFile, Optional.of(credentials.getAuthoritiesFile())));
  }

  @Override
  public void close() {
    reloadThread.shutdownNow();
    listeners.forEach(Listener::close);
    vertx.close().await();
  }

  private Listener startListener(
      Address address, Supplier<Handler<HttpServerRequest>> handlers, ListenerTls tls)
      throws IOException {
    Listener listener = new Listener();

    // Vert.x shares one free port among the servers that ask for the same negative number.
    int port = address.port() == 0 ? -1 - listeners.size() : address.port();
    Supplier<Deployable> servers =
        () ->
            context ->
                vertx
                    .createHttpServer(createOptions(tls))
                    .connectionHandler(listener::acceptConnection)
                    .exceptionHandler(Listeners::logConnectionError)
                    .requestHandler(handlers.get())
                    .listen(port, address.host())
                    .onSuccess(listener.servers::add);
    try {
      vertx
          .deployVerticle(servers, new DeploymentOptions().setInstances(eventLoopCount))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot listen on " + address + ": " + Futures.unwrapError(e).getMessage(), e);
    }
    listeners.add(listener);

    reloadThread.scheduleWithFixedDelay(
        () -> reloadFiles(listener, tls),
        RELOAD_INTERVAL_MILLIS,
        RELOAD_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    return listener;
  }

  private static void reloadFiles(Listener listener, ListenerTls tls) {
    try {

      if (tls.reloadFiles()) {
        for (HttpServer server : listener.servers) {
          server
              .updateSSLOptions(createOptions(tls).getSslOptions(), /* force= */ true)
              .toCompletionStage()
              .toCompletableFuture()
              .join();
        }
      }
    } catch (RuntimeException e) {
      logger.error(
          "A listener keeps its previous TLS files: {}", Futures.unwrapError(e).getMessage());
    }
  }

  private static HttpServerOptions createOptions(ListenerTls tls) {
    return tls.applyTo(new HttpServerOptions())
        .setSslHandshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS)
        .setIdleTimeout(IDLE_TIMEOUT_SECONDS)
        .setAcceptBacklog(ACCEPT_BACKLOG)
        .setMaxChunkSize(MAX_CHUNK_BYTES)
        .setHandle100ContinueAutomatically(true)
        .setPerFrameWebSocketCompressionSupported(false)
        .setPerMessageWebSocketCompressionSupported(false);
  }

  /** Phones lose their connections all the time. */
  private static void logConnectionError(Throwable error) {
    logger.debug("A connection failed", error);
  }
}
