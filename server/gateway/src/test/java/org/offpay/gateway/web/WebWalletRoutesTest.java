package org.offpay.gateway.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.http.EventLoops;
import org.offpay.gateway.http.HttpListener;

class WebWalletRoutesTest {
  private static final EventLoops EVENT_LOOPS = new EventLoops("test", 1);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static volatile List<URI> gatewayUrls = List.of();
  private static int port;

  @BeforeAll
  static void startServer() throws IOException {
    port =
        HttpListener.startPlain(
                new Address("127.0.0.1", 0),
                WebWalletRoutes.createRoutes(() -> gatewayUrls),
                EVENT_LOOPS)
            .getPort();
  }

  @AfterAll
  static void stopServer() {
    EVENT_LOOPS.close();
  }

  @Test
  void get_page_hasAStrictSecurityPolicy() throws Exception {
    assertThat(fetchPath("/wallet/").headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'none'", "script-src 'self' 'sha256-", "frame-ancestors 'none'")
        .doesNotContain("unsafe");
  }

  @Test
  void get_serviceWorker_listsTheDigestOfWhatIsServed() throws Exception {
    String digest = StaticFile.formatDigest(fetchPath("/wallet/lib/qr-codec.js").body());

    assertThat(new String(fetchPath("/wallet/service-worker.js").body(), UTF_8))
        .contains("\"lib/qr-codec.js\":\"" + digest + "\"");
  }

  @Test
  void get_gatewayUrlsHaveChanged_allowsThemInANewRelease() throws Exception {
    String oldTag = fetchPath("/wallet/").headers().firstValue("ETag").orElseThrow();
    byte[] oldWorker = fetchPath("/wallet/service-worker.js").body();

    gatewayUrls = List.of(URI.create("https://west.test:8443/offpay"));

    HttpResponse<byte[]> page = fetchPath("/wallet/", "If-None-Match", oldTag);
    assertThat(page.statusCode()).isEqualTo(200);
    assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("connect-src 'self' https://west.test:8443;");
    assertThat(new String(fetchPath("/wallet/service-worker.js").body(), UTF_8))
        .isNotEqualTo(new String(oldWorker, UTF_8))
        .contains("\"\":\"" + StaticFile.formatDigest(page.body()) + "\"");
  }

  @Test
  void get_withGzipOrCurrentEntityTag_sendsFewerBytes() throws Exception {
    HttpResponse<byte[]> plain = fetchPath("/wallet/main.js");
    String entityTag = plain.headers().firstValue("ETag").orElseThrow();
    byte[] compressed = fetchPath("/wallet/main.js", "Accept-Encoding", "gzip, br").body();

    assertThat(new GZIPInputStream(new ByteArrayInputStream(compressed)))
        .hasBinaryContent(plain.body());
    assertThat(fetchPath("/wallet/main.js", "If-None-Match", entityTag).statusCode())
        .isEqualTo(304);
    assertThat(fetchPath("/wallet/style.css", "If-None-Match", entityTag).statusCode())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      gzip;q=0               | false
      br, GZIP ; q=0.000     | false
      gzip;q=0, *            | false
      gzip;q=0.5, identity   | false
      notgzip                | false
      gzip;q=0.5, br         | true
      *                      | true
      """)
  void get_acceptEncoding_followsTheWeights(String codings, boolean isCompressed) throws Exception {
    HttpResponse<byte[]> response = fetchPath("/wallet/", "Accept-Encoding", codings);

    assertThat(response.headers().firstValue("Content-Encoding").isPresent())
        .isEqualTo(isCompressed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      If-None-Match | *            | 304
      If-None-Match | "a", W/TAG   | 304
      If-None-Match | TAG          | 304
      If-None-Match | "a"          | 200
      If-Match      | *            | 200
      If-Match      | "a"          | 412
      """)
  void get_precondition_isEvaluated(String header, String value, int status) throws Exception {
    String tag = fetchPath("/wallet/").headers().firstValue("ETag").orElseThrow().substring(2);

    assertThat(fetchPath("/wallet/", header, value.replace("TAG", tag)).statusCode())
        .isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/wallet"})
  void get_shortPath_redirectsToThePage(String path) throws Exception {
    String location = fetchPath(path).headers().firstValue("Location").orElseThrow();

    assertThat(URI.create(path).resolve(location)).hasToString("/wallet/");
    assertThat(URI.create("/prefix" + path).resolve(location)).hasToString("/prefix/wallet/");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/wallet/missing.js", "/wallet/lib/", "/wallet/../META-INF/MANIFEST.MF"})
  void get_unknownFile_isNotFound(String path) throws Exception {
    assertThat(fetchPath(path).statusCode()).isEqualTo(404);
  }

  private static HttpResponse<byte[]> fetchPath(String path, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return CLIENT.send(request.build(), BodyHandlers.ofByteArray());
  }
}
