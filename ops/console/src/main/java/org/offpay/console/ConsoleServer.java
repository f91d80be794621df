package org.offpay.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.offpay.admin.ClusterAdmin;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.http.EventLoops;
import org.offpay.gateway.http.HttpListener;
import org.offpay.gateway.http.RequestHandler;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.gateway.web.ResourceTree;
import org.offpay.gateway.web.StaticFile;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.transport.Futures;
import org.offpay.transport.SocketErrors;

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
  private static final ServerResponse UNAUTHENTICATED =
      ServerResponse.ofProblem(
              Problem.of(
                  ErrorCode.UNAUTHENTICATED,
                  "the access token is missing or outdated: open the link that 'offpay console'"
                      + " printed"))
          .withHeader("WWW-Authenticate", "Bearer");

  private interface DataReader {
    Object readData(ServerRequest request) throws IOException;
  }

  private final String accessToken =
      HexFormat.of().formatHex(SecretBytes.generate(new SecureRandom()).exposeBytes());
  private final EventLoops eventLoops = new EventLoops("console", 1);

  /** Each route's request limit bounds the thread count. */
  private final ExecutorService readerThreads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("console-reader", true));

  private final List<Route> routes = new ArrayList<>();
  private final ClusterMonitor monitor;
  private int boundPort;

  private ConsoleServer(ClusterAdmin admin) {
    monitor = new ClusterMonitor(admin);
    Lookups lookups = new Lookups(admin.getDirectory().configFile(), monitor);

    addDataRoute("/api/overview", request -> monitor.getOverview());
    addDataRoute("/api/wallet", request -> lookups.readWallet(getParameter(request, "wallet")));
    addDataRoute("/api/controls", request -> lookups.readControls());
    addDataRoute("/api/days", request -> lookups.readDays(getParameter(request, "days")));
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
      server.boundPort =
          HttpListener.startPlain(address, server.routes, server.eventLoops).getPort();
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
    eventLoops.close();
    readerThreads.shutdownNow();
  }

  private void addFileRoutes() throws IOException {
    Map<String, byte[]> contents = ResourceTree.readFiles("/web-console");
    contents.putAll(ResourceTree.readFiles("/web-wallet/lib/lit-html"));
    for (Map.Entry<String, byte[]> entry : contents.entrySet()) {
      String name = entry.getKey();
      StaticFile file = new StaticFile(name, entry.getValue(), SECURITY_POLICY);
      routes.add(
          new Route(
              "GET", name.equals("index.html") ? "/" : "/" + name, /* maxBodyBytes= */ 0, file));
    }
  }

  /** Each route has its own limit, so that slow look-ups do not stop the overview. */
  private void addDataRoute(String path, DataReader reader) {
    Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
    RequestHandler handler =
        request -> {
          if (!hasAccessToken(request)) {
            request.sendResponse(UNAUTHENTICATED);
            return;
          }
          if (!permits.tryAcquire()) {
            throw new ApiException(
                ErrorCode.OVERLOADED, MAX_CONCURRENT_REQUESTS + " requests are already running");
          }
          readerThreads.execute(
              () -> {
                ServerResponse response = createResponse(reader, request);
                permits.release();
                request.sendResponse(response.withHeader("X-Content-Type-Options", "nosniff"));
              });
        };
    routes.add(new Route("GET", path, /* maxBodyBytes= */ 0, handler));
  }

  private static ServerResponse createResponse(DataReader reader, ServerRequest request) {
    try {
      return ServerResponse.ofJson(reader.readData(request));
    } catch (IOException | RuntimeException e) {
      return ServerResponse.ofProblem(describeError(e));
    }
  }

  private boolean hasAccessToken(ServerRequest request) {
    String header = Objects.toString(request.getHeader("Authorization"), "");
    return MessageDigest.isEqual(("Bearer " + accessToken).getBytes(UTF_8), header.getBytes(UTF_8));
  }

  private static String getParameter(ServerRequest request, String name) {
    return Validation.require(name, request.parseQuery().get(name)).get(0).strip();
  }

  private static Problem describeError(Throwable error) {
    if (error instanceof ApiException refusal) {
      return refusal.getProblem();
    }
    if (error instanceof IOException) {
      return Problem.of(
          ErrorCode.UNAVAILABLE,
          "no gateway answers; the last one tried: " + SocketErrors.describeError(error));
    }
    return error instanceof IllegalArgumentException
        ? Problem.of(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()))
        : Problem.of(
            ErrorCode.UNAVAILABLE,
            "cannot read from the cluster: " + Futures.unwrapError(error).getMessage());
  }
}
