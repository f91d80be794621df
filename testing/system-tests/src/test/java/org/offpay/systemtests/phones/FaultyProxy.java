package org.offpay.systemtests.phones;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.offpay.admin.GatewayClients;

/** An HTTP proxy on loopback for a gateway. It loses answers, and holds requests to send late. */
final class FaultyProxy implements AutoCloseable {
  private static final List<String> FORWARDED_HEADERS = List.of("content-type", "authorization");

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final List<HttpRequest> heldRequests = new ArrayList<>();
  private HttpClient client;
  private URI gateway;
  private int remainingCount = Integer.MAX_VALUE;
  private boolean forwardsFailedRequest;

  FaultyProxy(GatewayClients clients) throws IOException {
    connectTo(clients);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  URI getUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Also drops the held requests, which would expire during a real restore. */
  synchronized void connectTo(GatewayClients clients) {
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(clients.publicTls().context())
            .build();
    gateway = clients.listPublicUris().get(0);
    heldRequests.clear();
  }

  /** Answers {@code requestCount} requests and none after them. The next may still take effect. */
  synchronized void failAfter(int requestCount, boolean forwardsNext) {
    remainingCount = requestCount;
    forwardsFailedRequest = forwardsNext;
  }

  void stopFailing() {
    failAfter(Integer.MAX_VALUE, false);
  }

  /** Sends one request that got no answer, perhaps not for the first time. */
  synchronized void sendHeldRequest(Random random) throws IOException {
    int index = random.nextInt(Integer.MAX_VALUE);
    if (!heldRequests.isEmpty()) {
      sendRequest(heldRequests.get(index % heldRequests.size()));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpRequest.Builder builder =
          HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      exchange
          .getRequestHeaders()
          .forEach(
              (name, values) -> {
                String lowerName = name.toLowerCase(Locale.ROOT);
                if (FORWARDED_HEADERS.contains(lowerName) || lowerName.startsWith("offpay")) {
                  builder.header(name, values.get(0));
                }
              });
      HttpRequest request = builder.build();
      if (--remainingCount < 0) {
        heldRequests.add(request);
        if (remainingCount == -1 && forwardsFailedRequest) {
          sendRequest(request);
        }
        return;
      }
      HttpResponse<byte[]> response = sendRequest(request);
      response
          .headers()
          .firstValue("Content-Type")
          .ifPresent(type -> exchange.getResponseHeaders().add("Content-Type", type));
      exchange.getResponseHeaders().add("Connection", "close");
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private HttpResponse<byte[]> sendRequest(HttpRequest request) throws IOException {
    try {
      return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }
}
