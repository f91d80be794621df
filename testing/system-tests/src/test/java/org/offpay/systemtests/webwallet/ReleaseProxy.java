package org.offpay.systemtests.webwallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.gateway.web.ResourceTree;
import org.offpay.gateway.web.StaticFile;

/** Forwards to a gateway, but can interrupt a file of the web wallet or serve another release. */
final class ReleaseProxy implements Closeable {
  private static final String TREE_OF_RELEASE_040 =
      "1ba53ae:web-wallet/src/main/resources/web-wallet";
  private static final String SERVICE_WORKER = "service-worker.js";

  private final URI gateway;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger interruptionCount = new AtomicInteger();
  private volatile Map<String, byte[]> contentsByPath = Map.of();
  private volatile Predicate<HttpExchange> isInterrupted = exchange -> false;

  ReleaseProxy(URI gateway) throws IOException {
    this.gateway = gateway;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  URI getOrigin() {
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  int getInterruptionCount() {
    return interruptionCount.get();
  }

  void interruptFile(String name) {
    isInterrupted =
        exchange -> exchange.getRequestURI().getPath().equals(WebWalletLinks.PATH + name);
  }

  /** Interrupts the browser's own request for a worker's script, but not its download as a file. */
  void interruptRegistration(String name) {
    interruptFile(name);
    isInterrupted =
        isInterrupted.and(exchange -> exchange.getRequestHeaders().containsKey("Service-Worker"));
  }

  void serveCurrentRelease() {
    isInterrupted = exchange -> false;
    contentsByPath = Map.of();
  }

  void serveChangedRelease(String name, String text, String replacement) throws IOException {
    Map<String, byte[]> files = ResourceTree.readFiles("/web-wallet");
    files.put(name, replaceText(files.get(name), text, replacement));
    serveRelease("changed", files);
  }

  /** Takes the sources from git, and the unchanged libraries from this build. */
  void serveRelease040() throws IOException, InterruptedException {
    Map<String, byte[]> files = ResourceTree.readFiles("/web-wallet");
    files.keySet().removeIf(name -> !name.startsWith("lib/"));
    Process git =
        new ProcessBuilder("git", "archive", "--format=zip", TREE_OF_RELEASE_040)
            .directory(Path.of("..", "..").toFile())
            .start();
    try (ZipInputStream archive = new ZipInputStream(git.getInputStream())) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory()) {
          files.put(entry.getName(), archive.readAllBytes());
        }
      }
      assumeTrue(git.waitFor() == 0, "this checkout lacks the history of release 0.4.0");
    }
    serveRelease("0.4.0", files);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serveRelease(String releaseName, Map<String, byte[]> files) throws IOException {
    byte[] worker = files.remove(SERVICE_WORKER);
    files.put("", files.remove("index.html"));
    Map<String, String> digests = new HashMap<>();
    files.forEach((name, content) -> digests.put(name, StaticFile.formatDigest(content)));
    String release =
        new ObjectMapper()
            .writeValueAsString(Map.of("digest", releaseName, "digests_by_path", digests));
    files.put(SERVICE_WORKER, replaceText(worker, "@RELEASE@", release));
    Map<String, byte[]> contents = new HashMap<>();
    files.forEach((name, content) -> contents.put(WebWalletLinks.PATH + name, content));
    contentsByPath = contents;
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (isInterrupted.test(exchange)) {
        interruptionCount.incrementAndGet();
        return;
      }
      byte[] requestBody = exchange.getRequestBody().readAllBytes();
      HttpRequest.Builder request =
          HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(requestBody));
      for (String name : List.of("Authorization", "Content-Type")) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(value -> request.header(name, value));
      }
      HttpResponse<byte[]> response =
          client.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
      byte[] body = contentsByPath.getOrDefault(path, response.body());
      for (String name : List.of("Content-Type", "Service-Worker-Allowed")) {
        exchange.getResponseHeaders().put(name, response.headers().allValues(name));
      }
      exchange.sendResponseHeaders(response.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] replaceText(byte[] content, String text, String replacement) {
    return new String(content, UTF_8).replace(text, replacement).getBytes(UTF_8);
  }
}
