package org.offpay.gateway.sync;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.banking.BankContext;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.http.RequestHandler;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.gateway.http.UploadHandler;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

/** Serves {@code POST /v1/sync}. */
final class SyncRequestHandler implements RequestHandler {
  private static final Problem OVERLOAD =
      Problem.of(ErrorCode.OVERLOADED, "none of the packets has a verdict yet: upload them again");

  private final SyncService service;

  private SyncRequestHandler(SyncService service) {
    this.service = service;
  }

  static Route createRoute(SyncService service) {
    return new Route(
        "POST",
        PublicEndpoints.SYNC_PATH,
        UploadCodec.MAX_REQUEST_LENGTH,
        new SyncRequestHandler(service));
  }

  @Override
  public WorkClass getWorkClass() {
    return WorkClass.UPLOAD;
  }

  @Override
  public int estimateMinBytes(ByteBuf start) {
    return UploadHandler.estimatePacketBytes(start);
  }

  /** From here on the packets are delivered, whatever happens to the connection. */
  @Override
  public void handleRequest(ServerRequest http) {
    SyncRequest request = decodeRequest(http.takeBody());
    service
        .answerRequest(request, null, http, http.getEventLoop())
        .thenAcceptAsync(
            answer -> http.sendResponse(createResponse(request, answer)), http.getEventLoop());
  }

  @Override
  public void keepRefusedUpload(byte[] body) {
    service.keepRefusedPackets(decodeRequest(body).packets());
  }

  @Override
  public void prepareStop() {
    service.prepareStop();
  }

  @Override
  public ServerResponse createRefusal(Problem problem) {
    return problem.hasCode(ErrorCode.OVERLOADED)
        ? createError(
            problem, service.scheduleRetry(UploadCodec.MAX_PACKET_COUNT), RefusalScope.GATEWAY)
        : ServerResponse.ofProblem(problem);
  }

  private static SyncRequest decodeRequest(byte[] body) {
    try {
      return SyncRequest.decode(body);
    } catch (MalformedMessageException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  /** A request that achieved nothing gets an error status, on which every client backs off. */
  private ServerResponse createResponse(SyncRequest request, SyncService.Answer answer) {
    if (request.packets().isEmpty() && !service.hasBankInfo()) {
      return ServerResponse.ofProblem(BankContext.UNCONFIRMED);
    }
    Problem problem = answer.section().problem();
    boolean isRefused = answer.retryAfterSeconds() > 0 || request.packets().isEmpty();
    if (isRefused && answer.results().stream().allMatch(UploadResult.Undecided.RETRY::equals)) {
      if (!request.packets().isEmpty()) {
        return createError(OVERLOAD, answer.retryAfterSeconds(), answer.refusalScope());
      }
      if (problem != null
          && new ApiException(problem).isRetryable()
          && !hasUpdates(request, answer)) {
        return ServerResponse.ofProblem(problem);
      }
    }
    SyncResponse response = service.createResponse(request, null, answer);
    ServerResponse content = ServerResponse.ofContent(UploadCodec.CONTENT_TYPE, response.encode());
    // Version 1 has no field for the scope.
    return answer.refusalScope() == null
        ? content
        : UploadHandler.addRetryAfter(content, answer.retryAfterSeconds(), answer.refusalScope());
  }

  private boolean hasUpdates(SyncRequest request, SyncService.Answer answer) {
    return answer.section().status() != null || service.lacksBankInfo(request);
  }

  private static ServerResponse createError(
      Problem problem, long retryAfterSeconds, @Nullable RefusalScope scope) {
    return UploadHandler.addRetryAfter(ServerResponse.ofProblem(problem), retryAfterSeconds, scope);
  }
}
