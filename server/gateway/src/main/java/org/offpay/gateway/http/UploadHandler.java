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
      packets = UploadCodec.decodeRequest(request.takeBody());
    } catch (MalformedMessageException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    pipeline.submitUpload(
        packets,
        new PacketPipeline.Sender() {
          @Override
          public boolean isConnected() {
            return request.isConnected();
          }

          @Override
          public void handleResults(List<UploadResult> results, long retryAfterSeconds) {
            latency.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            ServerResponse response = createResponse(results);
            request.sendResponse(
                retryAfterSeconds == 0
                    ? response
                    : response.withHeader(
                        ServerResponse.RETRY_AFTER, Long.toString(retryAfterSeconds)));
          }
        });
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
    return ServerResponse.ofProblem(problem);
  }
}
