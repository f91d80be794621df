package org.offpay.bench.http;

import static org.offpay.bench.history.HistoryClock.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.client.ApiCall;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.upload.UploadResult;

/** One upload request. Each retry carries the packets that still have no verdict. */
public final class UploadOperation implements RetriedRequest {
  private static final int MAX_UNTIMED_REQUESTS_IN_FLIGHT = 32;

  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final History history;
  private final UploadLog log;
  private final UploadSchedule schedule;
  private final int request;
  private final IntArrayList unansweredUploads;
  private @Nullable ApiCall<List<UploadResult>> call;

  UploadOperation(History history, UploadLog log, int request) {
    this.history = history;
    this.log = log;
    this.schedule = log.getSchedule();
    this.request = request;
    unansweredUploads =
        IntArrayList.wrap(
            IntStream.range(schedule.getFirstUpload(request), schedule.getEndUpload(request))
                .toArray());
  }

  /** Sends one request of a log's schedule, and records its results there. */
  public static CompletableFuture<Void> sendRequest(
      GatewayClient client, History history, UploadLog log, int request, long startMicros) {
    log.recordStart(request, startMicros);
    UploadOperation operation = new UploadOperation(history, log, request);
    client.submit(operation);
    return operation.completion;
  }

  /** Uploads one copy of each payment in a closed loop, and adds the results to the history. */
  public static void uploadOnce(GatewayClient client, History history, int[] payments)
      throws InterruptedException {
    UploadLog log = history.addUploadLog(UploadSchedule.createUntimed(payments));
    ClosedLoop.runTasks(
        log.getSchedule().getRequestCount(),
        MAX_UNTIMED_REQUESTS_IN_FLIGHT,
        request -> sendRequest(client, history, log, request, HistoryClock.getMicros()));
  }

  @Override
  public boolean isUpload() {
    return true;
  }

  @Override
  public boolean isSlow() {
    return schedule.isSlow(request);
  }

  @Override
  public boolean isHangup() {
    return schedule.isHangup(request);
  }

  @Override
  public ApiCall<?> createCall() {
    call =
        PublicCalls.uploadPackets(
            unansweredUploads
                .intStream()
                .map(upload -> history.plan().getPacket(schedule, upload))
                .mapToObj(history.packets()::getPacket)
                .toList());
    return call;
  }

  @Override
  public boolean handleAttempt(Attempt attempt) {
    List<UploadResult> results = parseResults(attempt.response());
    // A request that waits for its retry must not hold its body.
    call = null;
    recordDelivery(attempt, results);
    recordResults(attempt, results);
    boolean isComplete = unansweredUploads.isEmpty() || (isHangup() && attempt.isSent());
    if (isComplete) {
      completion.complete(null);
    }
    return isComplete;
  }

  @Override
  public void abandon(Attempt lastAttempt) {
    completion.completeExceptionally(
        new BenchmarkException(
            "an upload got no verdict, last on " + lastAttempt.describeResult()));
  }

  /** Returns one result for each packet, or none if the attempt failed as a whole. */
  private List<UploadResult> parseResults(@Nullable Response response) {
    if (response == null || call == null) {
      return List.of();
    }
    try {
      return call.parseResponse(response.status(), response.body());
    } catch (IOException | ApiException refusedOrMalformed) {
      return List.of();
    }
  }

  /** A request is delivered by the first attempt that was sent whole and not refused. */
  private void recordDelivery(Attempt attempt, List<UploadResult> results) {
    boolean isRefused =
        attempt.response() != null
            && (results.isEmpty() || results.contains(UploadResult.Undecided.RETRY));
    if (attempt.isSent() && !isRefused && log.getDeliveryMicros(request) == NEVER) {
      log.recordDelivery(request, attempt.sentMicros());
    }
  }

  private void recordResults(Attempt attempt, List<UploadResult> results) {
    for (int index = 0; index < unansweredUploads.size(); index++) {
      byte[] verdict =
          !results.isEmpty() && results.get(index) instanceof UploadResult.Decided decided
              ? decided.encodedVerdict()
              : null;
      log.recordEnd(
          unansweredUploads.getInt(index), attempt.gateway(), attempt.endMicros(), verdict);
    }
    unansweredUploads.removeIf(log::isAnswered);
  }
}
