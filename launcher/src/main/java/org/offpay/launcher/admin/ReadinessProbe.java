package org.offpay.launcher.admin;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.offpay.rpc.config.Address;

/** Reads a server's {@code /ready} endpoint. */
public final class ReadinessProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private ReadinessProbe() {}

  /** Returns why the server is not ready, or nothing if it is. Never fails. */
  public static CompletableFuture<Optional<String>> findProblem(Address monitoringAddress) {
    URI uri = URI.create("http://" + monitoringAddress + "/ready");
    return sendRequest(uri)
        .thenApply(ReadinessProbe::getProblem)
        .exceptionally(error -> Optional.of("no response from " + uri));
  }

  static CompletableFuture<HttpResponse<String>> sendRequest(URI uri) {
    return HTTP.sendAsync(
        HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), BodyHandlers.ofString());
  }

  private static Optional<String> getProblem(HttpResponse<String> response) {
    return response.statusCode() == 200 ? Optional.empty() : Optional.of(response.body().strip());
  }
}
