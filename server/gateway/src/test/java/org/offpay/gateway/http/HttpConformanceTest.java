package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.http.RawClient.RawResponse;

/** The requirements of RFC 9110 and RFC 9112. */
@Timeout(120)
class HttpConformanceTest {
  private final EventLoops eventLoops = new EventLoops("test", 1);
  private final BlockingQueue<ServerRequest> heldRequests = new LinkedBlockingQueue<>();
  private HttpListener listener;
  private RawClient client;

  @BeforeEach
  void startListener() throws IOException {
    RequestHandler describe =
        request ->
            request.sendResponse(
                ServerResponse.ofJson(
                    List.of(
                        request.getPathParameters(), request.parseQuery(), request.getTarget())));
    List<Route> routes =
        List.of(
            new Route("GET", "/items/{id}", 0, describe),
            new Route("PUT", "/items/{id}", 10, describe),
            new Route("GET", "/held", 0, heldRequests::add));
    listener = HttpListener.startPlain(new Address("127.0.0.1", 0), routes, eventLoops);
    client = new RawClient(listener.getPort(), SocketFactory.getDefault());
  }

  @AfterEach
  void stopListener() throws IOException {
    client.close();
    eventLoops.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      /items/a%20b+c?q=1+2        | 200 | [{"id":"a b+c"},{"q":["1 2"]}
      /items/7/                   | 200 | "id":"7"
      https://example/items/7?q=1 | 200 | ,"/items/7?q=1"]
      /items/7?q=c7;              | 200 | {"q":["c7;"]}
      /items/7?q=a;r=b&&s         | 200 | {"q":["a;r=b"],"s":[""]}
      /items/7?=q=c7              | 200 | {"":["q=c7"]}
      /items/7?q=%C3%A9           | 200 | "q":
      /items/7?q=c7#x             | 400 | not percent-encoded
      /items/7?q=c7%FF            | 400 | not UTF-8
      /items/%C3                  | 400 | not UTF-8
      /items/%zz                  | 400 | is not a valid URI
      /items/7?q=%zz              | 400 | percent-encoding
      /items                      | 404 | not_found
      /items/7/8                  | 404 | not_found
      items/7                     | 404 | not_found
      *                           | 404 | not_found
      """)
  void get_target_isRoutedOrRefused(String target, int status, String text) throws IOException {
    RawResponse response = client.writeGet(target).readResponse();

    assertThat(response.status()).isEqualTo(status);
    assertThat(response.body()).contains(text);
    assertThat(response.headers()).containsKey("Date");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      400 | not HTTP
      400 | GET /items/1 HTTP/1.1
      400 | GET /items/1 HTTP/1.1~Host: a~Host: b
      400 | GET /items/1 HTTP/1.0~Host: a~Host: b
      400 | GET /items/1 HTTP/1.1~Host: a/b
      400 | GET /items/1 HTTP/1.1~Host : a
      400 | PUT /items/1 HTTP/1.1~Host: a~Content-Length: -1
      400 | PUT /items/1 HTTP/1.1~Host: a~Content-Length: 1~Content-Length: 2
      400 | PUT /items/1 HTTP/1.1~Host: a~Content-Length: 1~Transfer-Encoding: chunked
      400 | PUT /items/1 HTTP/1.1~Host: a~Transfer-Encoding: gzip
      400 | PUT /items/1 HTTP/1.1~Host: a~Transfer-Encoding: chunked~~xyz
      404 | PUT /absent HTTP/1.1~Host: a~Transfer-Encoding: chunked~~xyz
      404 | PUT /absent HTTP/1.1~Host: a~Expect: 100-continue~Content-Length: 1
      413 | PUT /items/1 HTTP/1.1~Host: a~Expect: 100-continue~Content-Length: 11
      414 | GET /items/LONG HTTP/1.1~Host: a
      431 | GET /items/1 HTTP/1.1~Host: LONG
      431 | GET /items/1 HTTP/1.1~Host: aFIELDS
      431 | PUT /items/1 HTTP/1.1~Host: a~Transfer-Encoding: chunked~~0FIELDS
      501 | PUT /items/1 HTTP/1.1~Host: a~Transfer-Encoding: gzip, chunked
      505 | GET /items/1 HTTP/2.0~Host: a
      200 | GET /items/1 HTTP/1.0
      200 | GET /items/1 HTTP/1.1~Host: [::1]:80~Connection: close
      """)
  void request_endsConnection_getsExactlyOneResponse(int status, String lines) throws IOException {
    writeLines(lines.replace("LONG", "x".repeat(8192)).replace("FIELDS", "~a:".repeat(100)));

    assertThat(client.readResponse().status()).isEqualTo(status);
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void get_hundredFieldsInEachRequest_isServed() throws IOException {
    for (int index = 0; index < 2; index++) {
      writeLines("GET /items/1 HTTP/1.1~Host: a" + "~a:".repeat(99));
      assertThat(client.readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void request_malformedWhileClientStillSends_isAnsweredWithoutReset() throws IOException {
    writeLines("PUT /items/1 HTTP/1.1~Content-Length: 99999999").writeText("x".repeat(32 << 20));

    assertThat(client.readResponse().body()).contains("expected one valid Host header");
    client.close();
    await().until(() -> listener.getConnectionCount() == 0);
  }

  @Test
  void head_routeForGet_hasItsHeadersAndKeepsLaterResponsesFramed() throws IOException {
    int length = client.writeGet("/items/1").readResponse().body().length();

    assertThat(writeLines("HEAD /items/1 HTTP/1.1~Host: a").readHead().headers())
        .containsEntry("Content-Length", Integer.toString(length));
    assertThat(writeLines("GET / HTTP/1.1~no colon").readResponse().body())
        .contains("malformed HTTP request");
  }

  @Test
  void put_expectContinue_getsInterimResponse() throws IOException {
    writeLines("PUT /items/1 HTTP/1.1~Host: a~Content-Length: 2~Expect: 100-continue");

    assertThat(client.readResponse().status()).isEqualTo(100);
    assertThat(client.writeText("ab").readResponse().status()).isEqualTo(200);
  }

  @Test
  void delete_pathOfOtherMethods_listsThem() throws IOException {
    RawResponse response = writeLines("DELETE /items/1 HTTP/1.1~Host: a").readResponse();

    assertThat(response.body()).contains("method_not_allowed");
    assertThat(response.headers()).containsEntry("Allow", "GET, HEAD, PUT");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void halfClose_afterCompleteRequests_answersEachAndCloses(int requestCount) throws Exception {
    for (int index = 0; index < requestCount; index++) {
      client.writeGet("/held");
    }
    client.writeText("GET /incomplete").closeOutput();

    for (int index = 0; index < requestCount; index++) {
      heldRequests.take().sendResponse(ServerResponse.ofJson(index));
      assertThat(client.readResponse().body()).isEqualTo(Integer.toString(index));
    }
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void halfClose_responseExceedsSocketBuffer_isWrittenCompletely() throws Exception {
    client.writeGet("/held").closeOutput();
    ServerRequest request = heldRequests.take();
    await().until(() -> !request.isConnected());

    request.sendResponse(ServerResponse.ofContent("text/plain", new byte[15 << 20]));

    assertThat(client.readResponse().body().length()).isEqualTo(15 << 20);
  }

  @Test
  void formatTime_singleDigitDay_isImfFixdate() {
    assertThat(
            DateHeader.formatTime(Instant.parse("1994-09-06T08:49:37Z").toEpochMilli()).toString())
        .isEqualTo("Tue, 06 Sep 1994 08:49:37 GMT");
  }

  private RawClient writeLines(String lines) throws IOException {
    return client.writeText(lines.replace("~", "\r\n") + "\r\n\r\n");
  }
}
