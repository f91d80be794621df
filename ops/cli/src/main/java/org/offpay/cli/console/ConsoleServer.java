package org.offpay.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.offpay.admin.ClusterAdmin;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.web.ResourceTree;
import org.offpay.gateway.web.StaticFile;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.transport.Futures;

/**
 * Serves the console on the loopback interface. Each data request needs this process's access
 * token. The token is not a cookie, because a browser would send a cookie to every other port of
 * the host.
 */
public final class ConsoleServer implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_CONCURRENT_REQUESTS = 5;
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types lit-html";

  private interface DataReader {
    Object readData(RoutingContext request) throws IOException;
  }

  private final String accessToken =
      HexFormat.of().formatHex(SecretBytes.generate(new SecureRandom()).exposeBytes());
  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
  private final Router router = Router.router(vertx);
  private final ClusterMonitor monitor;
  private int boundPort;

  private ConsoleServer(ClusterAdmin admin) {
    monitor = new ClusterMonitor(admin);
    Lookups lookups = new Lookups(admin.getDirectory().configFile());
    router.route("/api/*").handler(this::checkAccessToken);
    addDataRoute("/api/overview", request -> monitor.getOverview());
    addDataRoute("/api/wallet", request -> lookups.readWallet(getParameter(request, "wallet")));
    addDataRoute(
        "/api/statement",
        request ->
            lookups.readStatement(
                WalletId.parse(getParameter(request, "wallet")),
                Cursor.parse(getParameter(request, "cursor"))));
    addDataRoute(
        "/api/payment",
        request ->
            lookups.readPayment(getParameter(request, "wallet"), getParameter(request, "payment")));
  }

  /** Starts to poll the cluster and to serve. A {@code port} of 0 binds a free port. */
  public static ConsoleServer start(ClusterAdmin admin, int port) throws IOException {
    Address address = new Address(HOST, port);
    ConsoleServer server = new ConsoleServer(admin);
    try {
      server.addFileRoutes();
      server.listen(address);
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /** Returns the link that opens the console, with the access token in its fragment. */
  public URI getLink() {
    return URI.create("http://" + new Address(HOST, boundPort) + "/#token=" + accessToken);
  }

  @Override
  public void close() {
    monitor.close();
    vertx.close().await();
  }

  private void listen(Address address) throws IOException {
    try {
      boundPort =
          vertx
              .createHttpServer()
              .requestHandler(router)
              .listen(address.port(), address.host())
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .actualPort();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot listen on " + address + ": " + Futures.unwrapError(e).getMessage(), e);
    }
  }

  private void addFileRoutes() throws IOException {
    Map<String, byte[]> contents = ResourceTree.readFiles("/console");
    contents.putAll(ResourceTree.readFiles("/web-wallet/lib/lit-html"));
    for (Map.Entry<String, byte[]> entry : contents.entrySet()) {
      String name = entry.getKey();
      StaticFile file = new StaticFile(name, entry.getValue(), SECURITY_POLICY);
      router
          .get(name.equals("index.html") ? "/" : "/" + name)
          .handler(context -> file.writeResponse(context.request()));
    }
  }

  /** Each route has its own limit, so that slow look-ups do not stop the overview. */
  private void addDataRoute(String path, DataReader reader) {
    Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
    router
        .get(path)
        .handler(
            context -> {
              if (!permits.tryAcquire()) {
                writeProblem(
                    context,
                    Problem.of(
                        ErrorCode.OVERLOADED,
                        MAX_CONCURRENT_REQUESTS + " requests are already running"));
                return;
              }
              vertx
                  .executeBlocking(() -> reader.readData(context), /* ordered= */ false)
                  .onComplete(result -> permits.release())
                  .onSuccess(data -> writeJson(context, HttpURLConnection.HTTP_OK, data))
                  .onFailure(error -> writeProblem(context, describeError(error)));
            });
  }

  private void checkAccessToken(RoutingContext context) {
    String header = Objects.toString(context.request().getHeader(HttpHeaders.AUTHORIZATION), "");
    if (MessageDigest.isEqual(("Bearer " + accessToken).getBytes(UTF_8), header.getBytes(UTF_8))) {
      context.next();
    } else {
      writeProblem(
          context,
          Problem.of(
              ErrorCode.UNAUTHENTICATED,
              "the access token is missing or outdated: open the link that 'offpay console' printed"));
    }
  }

  private static String getParameter(RoutingContext context, String name) {
    return Validation.require(name, context.request().getParam(name)).strip();
  }

  private static Problem describeError(Throwable error) {
    if (error instanceof ApiException refusal) {
      return refusal.getProblem();
    }
    return error instanceof IllegalArgumentException
        ? Problem.of(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()))
        : Problem.of(
            ErrorCode.UNAVAILABLE,
            "cannot read from the cluster: " + Futures.unwrapError(error).getMessage());
  }

  private static void writeProblem(RoutingContext context, Problem problem) {
    writeJson(context, problem.status(), problem);
  }

  private static void writeJson(RoutingContext context, int status, Object body) {
    context
        .response()
        .setStatusCode(status)
        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        .putHeader("X-Content-Type-Options", "nosniff")
        .end(Buffer.buffer(ApiJson.write(body)));
  }
}
