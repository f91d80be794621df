package org.offpay.gateway.http;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.impl.HttpServerConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.gateway.packets.PacketPipeline;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** Serves {@code POST /v1/packets} on one event loop, and passes other requests to a router. */
public final class UploadHandler implements Handler<HttpServerRequest> {
  private static final long MAX_BUFFERED_BYTES = 48 << 20;

  /** Charged to every request, so that the byte bound also limits their number. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  /**
   * A refusal waits this long, which shows whether its client has hung up and slows its retries.
   */
  private static final long REFUSAL_DELAY_MILLIS = 200;

  private static final CharSequence CONTENT_TYPE =
      HttpHeaders.createOptimized(UploadCodec.CONTENT_TYPE);

  private final BufferBudget budget = new BufferBudget(MAX_BUFFERED_BYTES);
  private final Context eventLoop = requireNonNull(Vertx.currentContext());
  private final PacketPipeline pipeline;
  private final Handler<HttpServerRequest> router;
  private final MeterRegistry registry;
  private final Timer latency;

  public UploadHandler(
      PacketPipeline pipeline, Handler<HttpServerRequest> router, MeterRegistry registry) {
    this.pipeline = pipeline;
    this.router = router;
    this.registry = registry;
    latency =
        Timer.builder("offpay.gateway.upload.duration")
            .description("From the last byte of an upload request to its results")
            .serviceLevelObjectives(
                LongStream.of(5, 10, 25, 50, 100, 250, 500, 1000, 2500)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
  }

  @Override
  public void handle(HttpServerRequest request) {
    if (request.response().writeQueueFull()) {
      // The client pipelines requests and does not read the responses.
      abortConnection(request);
    } else if (request.method().equals(HttpMethod.POST)
        && PublicEndpoints.PACKETS_PATH.equals(request.path())) {
      new Exchange(request).start();
    } else {
      router.handle(request);
    }
  }

  /** {@code HttpConnection.close} would first wait for the client to read what is buffered. */
  private static void abortConnection(HttpServerRequest request) {
    ((HttpServerConnection) request.connection()).channelHandlerContext().close();
  }

  /** One request and its response. */
  private final class Exchange {
    private final HttpServerRequest request;
    private final BufferBudget.Lease lease;

    /** Null once the body is complete or refused. */
    private @Nullable Buffer body = Buffer.buffer();

    Exchange(HttpServerRequest request) {
      this.request = request;
      lease = budget.openLease(() -> abortConnection(request));
    }

    void start() {
      request.handler(this::appendChunk).endHandler(unused -> submitBody());
      request.exceptionHandler(error -> discardBody());
      reserveBytes(REQUEST_OVERHEAD_BYTES);
      String declaredLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
      if (declaredLength != null) {
        checkLength(Long.parseLong(declaredLength));
      }
    }

    private void appendChunk(Buffer chunk) {
      if (body != null) {
        checkLength(body.appendBuffer(chunk).length());
        reserveBytes(chunk.length());
      }
    }

    private void checkLength(long length) {
      if (length > UploadCodec.MAX_REQUEST_LENGTH) {
        refuseRequest(
            ErrorCode.REQUEST_TOO_LARGE,
            "the body has " + length + " bytes, the limit is " + UploadCodec.MAX_REQUEST_LENGTH);
      }
    }

    private void reserveBytes(int count) {
      if (!lease.reserveBytes(count)) {
        refuseRequest(ErrorCode.OVERLOADED, "the buffers for upload requests are full");
      }
    }

    /** From here on the packets are delivered, whatever happens to the connection. */
    private void submitBody() {
      if (body == null) {
        return;
      }
      long startNanos = System.nanoTime();
      List<byte[]> packets;
      try {
        packets = UploadCodec.decodeRequest(body.getBytes());
      } catch (MalformedMessageException e) {
        refuseRequest(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
        return;
      }
      reserveBytes(packets.size() * Verdict.LENGTH);
      if (body == null) {
        return;
      }
      body = null;
      lease.setEvictable(false);
      pipeline
          .uploadPackets(packets)
          .thenAccept(
              results ->
                  eventLoop.runOnContext(
                      unused -> {
                        latency.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
                        if (results.contains(Undecided.RETRY)) {
                          eventLoop
                              .owner()
                              .setTimer(
                                  REFUSAL_DELAY_MILLIS, timer -> writeResponse(packets, results));
                        } else {
                          writeResponse(packets, results);
                        }
                      }));
    }

    private void writeResponse(List<byte[]> packets, List<UploadResult> results) {
      if (request.response().closed()) {
        pipeline.handleHangUp(packets, results);
        lease.release();
      } else if (!results.isEmpty() && results.stream().allMatch(Undecided.RETRY::equals)) {
        lease.release();
        writeProblem(
            ErrorCode.OVERLOADED,
            "none of the " + packets.size() + " packets was taken",
            packets.size());
      } else {
        writeResults(results);
      }
    }

    private void writeResults(List<UploadResult> results) {
      lease.setEvictable(true);
      request
          .response()
          .putHeader(HttpHeaders.CONTENT_TYPE, CONTENT_TYPE)
          .end(Buffer.buffer(UploadCodec.encodeResponse(results)))
          .onComplete(unused -> lease.release());
    }

    private void refuseRequest(ErrorCode code, String detail) {
      if (body == null) {
        return;
      }
      discardBody();
      writeProblem(code, detail, 0);
    }

    private void writeProblem(ErrorCode code, String detail, int packetCount) {
      registry.counter("offpay.gateway.upload.errors", "code", code.getWireName()).increment();
      HttpServerResponse response = request.response().setStatusCode(code.getHttpStatus());
      if (code == ErrorCode.OVERLOADED) {
        response.putHeader(
            HttpHeaders.RETRY_AFTER, Long.toString(pipeline.scheduleRetry(packetCount)));
      }
      response
          .putHeader(HttpHeaders.CONTENT_TYPE, Problem.MEDIA_TYPE)
          .end(Buffer.buffer(ApiJson.write(Problem.of(code, detail))));
    }

    private void discardBody() {
      if (body != null) {
        body = null;
        lease.release();
      }
    }
  }
}
