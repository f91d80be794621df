package org.offpay.gateway.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.BankInfo;
import org.offpay.banking.BankOperations;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.http.EventLoops;
import org.offpay.gateway.http.HttpListener;
import org.offpay.ledgerclient.shard.ShardUnavailableException;

class RouteTableTest {
  private static final String STATEMENT_PATH = "/v1/wallets/0000000000000001/statement";
  private static final String FULL_PAGE_TARGET = STATEMENT_PATH + "?limit=1000";

  private final EventLoops eventLoops = new EventLoops("test", 1);
  private final RouteTable routes =
      new RouteTable(eventLoop -> eventLoop, null, CompletableFuture::completedFuture);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int port;

  @AfterEach
  void stopServer() {
    eventLoops.close();
  }

  @Test
  void listRoutes_bothListeners_matchOpenApiDocument() throws Exception {
    Constructor<?> constructor = BankOperations.class.getConstructors()[0];
    BankOperations uncalled =
        (BankOperations) constructor.newInstance(new Object[constructor.getParameterCount()]);
    PublicRoutes.addRoutes(routes, uncalled, null);
    BankRoutes.addRoutes(routes, uncalled);
    routes.addDocumentRoute(Runnable::run);
    List<String> mounted =
        new ArrayList<>(
            List.of(
                "POST " + PublicEndpoints.PACKETS_PATH,
                "POST " + PublicEndpoints.SYNC_PATH,
                "GET " + PublicEndpoints.LIST_GATEWAYS.path()));
    routes.listRoutes().forEach(route -> mounted.add(route.toString()));

    List<String> documented = new ArrayList<>(List.of("GET " + PublicEndpoints.OPENAPI_PATH));
    new ObjectMapper()
        .readTree(OpenApiDocument.RESPONSE.body())
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) ->
                        documented.add(method.toUpperCase(Locale.ROOT) + " " + path)));
    assertThat(mounted).containsExactlyInAnyOrderElementsOf(documented);
  }

  @Test
  void handleRequest_budgetExhausted_refusesOnlyLargePagesAndRecovers() throws IOException {
    CompletableFuture<StatementPage> stalled = new CompletableFuture<>();
    AtomicInteger admittedCount = new AtomicInteger();
    routes.addRoute(
        PublicEndpoints.GET_STATEMENT,
        request -> {
          admittedCount.incrementAndGet();
          return stalled;
        });
    routes.addRoute(
        PublicEndpoints.GET_KEYS, request -> completedFuture(new BankInfo(null, null, null, null)));
    startServer();

    List<CompletableFuture<HttpResponse<String>>> responses =
        Stream.generate(() -> sendGet(FULL_PAGE_TARGET)).limit(40).toList();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                admittedCount.get() + responses.stream().filter(CompletableFuture::isDone).count()
                    == responses.size());
    HttpResponse<String> refusal = sendGet(FULL_PAGE_TARGET).join();
    assertThat(refusal.statusCode()).isEqualTo(429);
    assertThat(refusal.headers().firstValue("Retry-After")).contains("1");
    assertThat(sendGet("/v1/keys").join().statusCode()).isEqualTo(200);

    stalled.completeExceptionally(new ShardUnavailableException(2, false, "no leader"));
    HttpResponse<String> admitted = sendGet(FULL_PAGE_TARGET).join();
    assertThat(admitted.statusCode()).isEqualTo(503);
    assertThat(admitted.body()).contains("shard 2");
  }

  @Test
  void handleRequest_manyOneEntryStatements_admitsAll() throws IOException {
    AtomicInteger admittedCount = new AtomicInteger();
    routes.addRoute(
        PublicEndpoints.GET_STATEMENT,
        request -> {
          admittedCount.incrementAndGet();
          return new CompletableFuture<>();
        });
    startServer();

    List<CompletableFuture<HttpResponse<String>>> responses =
        Stream.generate(() -> sendGet(STATEMENT_PATH + "?limit=1")).limit(200).toList();

    await().atMost(Duration.ofMinutes(1)).until(() -> admittedCount.get() == responses.size());
    assertThat(responses).noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/keys,500,internal_error",
    "/v1/absent,404,not_found",
    "/v1/enrolments,405,method_not_allowed",
    "/v1/keys?limit=1,400,is unknown",
    STATEMENT_PATH + "?limit=1&limit=2,400,is repeated",
    STATEMENT_PATH + "?wallet=0000000000000002,400,is repeated"
  })
  void handleRequest_failure_returnsProblemWithoutInternals(String target, int status, String text)
      throws IOException {
    routes.addRoute(
        PublicEndpoints.GET_KEYS, request -> failedFuture(new IllegalStateException("secret")));
    routes.addRoute(PublicEndpoints.ENROL, request -> new CompletableFuture<>());
    routes.addRoute(PublicEndpoints.GET_STATEMENT, request -> failedFuture(new AssertionError()));
    startServer();

    HttpResponse<String> response = sendGet(target).join();
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).contains(Problem.MEDIA_TYPE);
    assertThat(response.body()).contains(text).doesNotContain("secret");
  }

  private void startServer() throws IOException {
    port =
        HttpListener.startPlain(new Address("127.0.0.1", 0), routes.listRoutes(), eventLoops)
            .getPort();
  }

  private CompletableFuture<HttpResponse<String>> sendGet(String target) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target))
            .timeout(Duration.ofMinutes(1))
            .build(),
        BodyHandlers.ofString());
  }
}
