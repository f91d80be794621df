package org.offpay.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.packets.UploadAnswer;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.RefusalScope;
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

  private final Intake intake;
  private final MeterRegistry registry;
  private final UploadLatency latency;

  private UploadHandler(Intake intake, MeterRegistry registry) {
    this.intake = intake;
    this.registry = registry;
    latency = new UploadLatency(registry);
  }

  public static Route createRoute(Intake intake, MeterRegistry registry) {
    return new Route(
        "POST",
        PublicEndpoints.PACKETS_PATH,
        UploadCodec.MAX_REQUEST_LENGTH,
        new UploadHandler(intake, registry));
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
    intake.submitUpload(
        decodePackets(request.takeBody()),
        Intake.DEFAULT_TIMEOUT_MILLIS,
        answer -> {
          latency.recordUpload(startNanos, answer.results());
          request.sendResponse(createResponse(answer));
        });
  }

  @Override
  public void keepRefusedUpload(byte[] body) {
    intake.keepRefusedPackets(decodePackets(body));
  }

  @Override
  public void prepareStop() {
    intake.prepareStop();
  }

  @Override
  public ServerResponse createRefusal(Problem problem) {
    countRefusal(problem);
    return problem.hasCode(ErrorCode.OVERLOADED)
        ? addRetryAfter(
            OVERLOAD_RESPONSE,
            intake.scheduleRetry(UploadCodec.MAX_PACKET_COUNT),
            RefusalScope.GATEWAY)
        : ServerResponse.ofProblem(problem);
  }

  private static List<byte[]> decodePackets(byte[] body) {
    try {
      return UploadCodec.decodeRequest(body);
    } catch (MalformedMessageException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private ServerResponse createResponse(UploadAnswer answer) {
    List<UploadResult> results = answer.results();
    long retryAfterSeconds = answer.retryAfterSeconds();
    if (answer.isRefused()) {
      countRefusal(OVERLOAD);
      return addRetryAfter(OVERLOAD_RESPONSE, retryAfterSeconds, answer.refusalScope());
    }
    ServerResponse response =
        new ServerResponse(
            HttpURLConnection.HTTP_OK, RESULT_HEADERS, UploadCodec.encodeResponse(results));
    return results.contains(Undecided.RETRY)
        ? addRetryAfter(response, retryAfterSeconds, answer.refusalScope())
        : response;
  }

  private void countRefusal(Problem problem) {
    registry.counter("offpay.gateway.upload.errors", "code", problem.code()).increment();
  }

  /** Adds the headers of a refusal, or without {@code scope} those of packets in progress. */
  public static ServerResponse addRetryAfter(
      ServerResponse response, long seconds, @Nullable RefusalScope scope) {
    ServerResponse timed = response.withHeader(ServerResponse.RETRY_AFTER, Long.toString(seconds));
    return scope == null ? timed : timed.withHeader(RefusalScope.HEADER, scope.getHeaderValue());
  }
}
