package org.offpay.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.gateway.packets.PacketPipeline;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** Serves {@code POST /v1/packets}: the only caller of the packet pipeline. */
public final class UploadHandler implements RequestHandler {
  /**
   * A refusal waits this long, which shows whether its client has hung up and slows its retries.
   */
  private static final long REFUSAL_DELAY_MILLIS = 200;

  private static final Map<String, String> RESULT_HEADERS =
      Map.of(ServerResponse.CONTENT_TYPE, UploadCodec.CONTENT_TYPE);

  private final PacketPipeline pipeline;
  private final MeterRegistry registry;
  private final Timer latency;

  private UploadHandler(PacketPipeline pipeline, MeterRegistry registry) {
    this.pipeline = pipeline;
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

  public static Route createRoute(PacketPipeline pipeline, MeterRegistry registry) {
    return new Route(
        "POST",
        PublicEndpoints.PACKETS_PATH,
        UploadCodec.MAX_REQUEST_LENGTH,
        new UploadHandler(pipeline, registry));
  }

  /** From here on the packets are delivered, whatever happens to the connection. */
  @Override
  public void handleRequest(ServerRequest request) {
    long startNanos = System.nanoTime();
    List<byte[]> packets;
    try {
      packets = UploadCodec.decodeRequest(request.getBody());
    } catch (MalformedMessageException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    pipeline
        .uploadPackets(packets)
        .thenAccept(
            results -> {
              latency.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
              request
                  .getEventLoop()
                  .schedule(
                      () -> sendResults(request, packets, results),
                      results.contains(Undecided.RETRY) ? REFUSAL_DELAY_MILLIS : 0,
                      TimeUnit.MILLISECONDS);
            });
  }

  private void sendResults(
      ServerRequest request, List<byte[]> packets, List<UploadResult> results) {
    if (request.isConnected()) {
      request.sendResponse(createResponse(results));
    } else {
      pipeline.handleHangUp(packets, results);
    }
  }

  @Override
  public void recordRefusal(Problem problem) {
    registry.counter("offpay.gateway.upload.errors", "code", problem.code()).increment();
  }

  private ServerResponse createResponse(List<UploadResult> results) {
    if (results.isEmpty() || !results.stream().allMatch(Undecided.RETRY::equals)) {
      return new ServerResponse(
          HttpURLConnection.HTTP_OK, RESULT_HEADERS, UploadCodec.encodeResponse(results));
    }
    Problem problem =
        Problem.of(ErrorCode.OVERLOADED, "none of the " + results.size() + " packets was taken");
    recordRefusal(problem);
    return ServerResponse.ofProblem(problem)
        .withHeader(
            ServerResponse.RETRY_AFTER, Long.toString(pipeline.scheduleRetry(results.size())));
  }
}
