package org.offpay.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.packets.PacketPipeline;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** Serves {@code POST /v1/packets}. */
public final class UploadHandler implements RequestHandler {
  private static final int PACKET_COUNT_OFFSET = 1;

  private static final Map<String, String> RESULT_HEADERS =
      Map.of(ServerResponse.CONTENT_TYPE, UploadCodec.CONTENT_TYPE);

  private static final Problem OVERLOAD =
      Problem.of(ErrorCode.OVERLOADED, "none of the packets has a verdict yet: upload them again");
  private static final ServerResponse OVERLOAD_RESPONSE = ServerResponse.ofProblem(OVERLOAD);

  private final PacketPipeline pipeline;
  private final MeterRegistry registry;
  private final UploadLatency latency;

  private UploadHandler(PacketPipeline pipeline, MeterRegistry registry) {
    this.pipeline = pipeline;
    this.registry = registry;
    latency = new UploadLatency(registry);
  }

  public static Route createRoute(PacketPipeline pipeline, MeterRegistry registry) {
    return new Route(
        "POST",
        PublicEndpoints.PACKETS_PATH,
        UploadCodec.MAX_REQUEST_LENGTH,
        new UploadHandler(pipeline, registry));
  }

  @Override
  public WorkClass getWorkClass() {
    return WorkClass.UPLOAD;
  }

  /**
   * Returns the length of as many whole packets as an upload or sync request announces, because the
   * objects of a packet take that memory however short it is.
   */
  public static int estimatePacketBytes(ByteBuf start) {
    int packetCount =
        start.readableBytes() < PACKET_COUNT_OFFSET + Short.BYTES
            ? 0
            : start.getUnsignedShort(start.readerIndex() + PACKET_COUNT_OFFSET);
    return Math.min(packetCount, UploadCodec.MAX_PACKET_COUNT) * PacketHeader.PACKET_LENGTH;
  }

  @Override
  public int estimateMinBytes(ByteBuf start) {
    return estimatePacketBytes(start);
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
          public void watchRefusal(int byteCount, Runnable unreadHandler) {
            request.watchRefusal(byteCount, unreadHandler);
          }

          @Override
          public void handleResults(List<UploadResult> results, long retryAfterSeconds) {
            latency.recordUpload(startNanos, results);
            request.sendResponse(createResponse(results, retryAfterSeconds));
          }
        });
  }

  @Override
  public void prepareStop() {
    pipeline.prepareStop();
  }

  @Override
  public ServerResponse createRefusal(Problem problem) {
    countRefusal(problem);
    return problem.hasCode(ErrorCode.OVERLOADED)
        ? addRetryAfter(OVERLOAD_RESPONSE, pipeline.refuseUpload(UploadCodec.MAX_PACKET_COUNT))
        : ServerResponse.ofProblem(problem);
  }

  private ServerResponse createResponse(List<UploadResult> results, long retryAfterSeconds) {
    if (retryAfterSeconds > 0 && results.stream().allMatch(Undecided.RETRY::equals)) {
      countRefusal(OVERLOAD);
      return addRetryAfter(OVERLOAD_RESPONSE, retryAfterSeconds);
    }
    ServerResponse response =
        new ServerResponse(
            HttpURLConnection.HTTP_OK, RESULT_HEADERS, UploadCodec.encodeResponse(results));
    return results.contains(Undecided.RETRY)
        ? addRetryAfter(response, retryAfterSeconds)
        : response;
  }

  private void countRefusal(Problem problem) {
    registry.counter("offpay.gateway.upload.errors", "code", problem.code()).increment();
  }

  private static ServerResponse addRetryAfter(ServerResponse response, long seconds) {
    return response.withHeader(ServerResponse.RETRY_AFTER, Long.toString(seconds));
  }
}
