package org.offpay.bench.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.client.DatagramExchange;
import org.offpay.client.SyncHandler;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;

/** One upload request. Each retry carries the packets that still have no verdict. */
public final class UploadOperation implements SyncOperation {
  private static final int MAX_UNTIMED_REQUESTS_IN_FLIGHT = 128;

  @SuppressWarnings("ArrayRecordComponent")
  private record AcceptedDatagram(int[] uploads, UploadLog.Acceptance acceptance) {}

  final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final History history;
  private final UploadLog log;
  private final UploadSchedule schedule;
  private final int request;
  private final IntArrayList unansweredUploads;
  private final IntArrayList recordedGateways = new IntArrayList();

  /** Those of the current exchange of datagrams. */
  private final List<AcceptedDatagram> acceptedDatagrams = new ArrayList<>(0);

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
    return openSession(client, history, log, request, startMicros).synchronize(null);
  }

  /** Returns the phone that carries one request of a log's schedule. */
  public static PhoneSession openSession(
      GatewayClient client, History history, UploadLog log, int request, long startMicros) {
    log.recordStart(request, startMicros);
    return client.openSession(new UploadOperation(history, log, request));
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

  boolean isSlow() {
    return schedule.isSlow(request);
  }

  @Override
  public boolean isHangup() {
    return schedule.isHangup(request);
  }

  @Override
  public boolean prefersDatagrams() {
    return DatagramExchange.isPreferred(SyncHandler.Need.NONE, listPackets());
  }

  @Override
  public SyncRequest createRequest(@Nullable DatagramToken token, int tokenCount) {
    return new SyncRequest(listPackets(), tokenCount, null, null, SyncExtensions.EMPTY);
  }

  /** Returns the packets that have no verdict. */
  List<byte[]> listPackets() {
    return unansweredUploads
        .intStream()
        .map(upload -> history.plan().getPacket(schedule, upload))
        .mapToObj(history.packets()::getPacket)
        .toList();
  }

  @Override
  public void handleSend(int gateway) {
    if (!recordedGateways.contains(gateway) && hasExpiringPayment()) {
      recordedGateways.add(gateway);
      log.recordSend(request, gateway, HistoryClock.getMicros());
    }
  }

  private boolean hasExpiringPayment() {
    for (int index = 0; index < unansweredUploads.size(); index++) {
      if (history.plan().isExpiringPayment(schedule.getPayment(unansweredUploads.getInt(index)))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean handleAttempt(Attempt attempt) {
    SyncResponse response = SyncOperation.parseResponse(attempt);
    List<UploadResult> results =
        response == null
            ? Collections.nCopies(unansweredUploads.size(), UploadResult.Undecided.RETRY)
            : response.results();
    recordResults(IntUnaryOperator.identity(), results, attempt);
    if (response != null && response.retryAfterSeconds() == 0) {
      log.recordAcceptance(request, attempt.gateway(), attempt.sentMicros());
    }
    Attempt.Response http = attempt.response();
    if (http == null && attempt.isSent()) {
      log.recordUnansweredAttempt(request, attempt.gateway(), attempt.sentMicros());
    } else if (http != null
        && (response == null
            ? http.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code()
            : isRefusal(response))) {
      recordRefusal(IntUnaryOperator.identity(), results, attempt, http.scope());
    }
    return finishAttempt(attempt, !results.contains(UploadResult.Undecided.RETRY));
  }

  @Override
  public int handleAnswer(DatagramExchange.Answer answer, Attempt attempt) {
    IntUnaryOperator packetIndexes = offset -> answer.packetIndexes()[offset];
    List<UploadResult> results = answer.response().results();
    if (answer.response().retryAfterSeconds() == 0) {
      acceptedDatagrams.add(
          new AcceptedDatagram(
              Arrays.stream(answer.packetIndexes()).map(unansweredUploads::getInt).toArray(),
              new UploadLog.Acceptance(attempt.gateway(), attempt.sentMicros())));
    } else if (isRefusal(answer.response())) {
      recordRefusal(packetIndexes, results, attempt, answer.response().findRefusalScope());
    }
    return recordResults(packetIndexes, results, attempt);
  }

  @Override
  public boolean finishDatagrams(Attempt attempt) {
    if (!attempt.isSent()) {
      for (AcceptedDatagram datagram : acceptedDatagrams) {
        Arrays.stream(datagram.uploads())
            .forEach(upload -> log.recordUploadAcceptance(upload, datagram.acceptance()));
      }
    }
    acceptedDatagrams.clear();
    return finishAttempt(attempt, /* isAccepted= */ true);
  }

  @Override
  public void abandon(Attempt lastAttempt) {
    completion.completeExceptionally(
        new BenchmarkException(
            "an upload got no verdict, last on " + lastAttempt.describeResult()));
  }

  private static boolean isRefusal(SyncResponse response) {
    return response.retryAfterSeconds() > 0
        && response.results().contains(UploadResult.Undecided.RETRY);
  }

  /** A shard's refusal is recorded only for the shards of the packets that got {@code retry}. */
  private void recordRefusal(
      IntUnaryOperator packetIndexes,
      List<UploadResult> results,
      Attempt attempt,
      @Nullable RefusalScope scope) {
    IntStream shards =
        scope == RefusalScope.SHARD
            ? IntStream.range(0, results.size())
                .filter(offset -> results.get(offset) == UploadResult.Undecided.RETRY)
                .map(
                    offset ->
                        log.getShard(unansweredUploads.getInt(packetIndexes.applyAsInt(offset))))
                .filter(shard -> shard != UploadLog.ANY_SHARD)
                .distinct()
            : IntStream.of(UploadLog.ANY_SHARD);
    long sentMicros = Math.min(attempt.sentMicros(), attempt.endMicros());
    shards.forEach(
        shard -> log.recordRefusal(attempt.gateway(), shard, sentMicros, attempt.endMicros()));
  }

  /** A request is delivered by the first attempt that was sent whole and not refused. */
  private boolean finishAttempt(Attempt attempt, boolean isAccepted) {
    if (attempt.isSent() && isAccepted) {
      log.recordAcceptance(request, attempt.gateway(), attempt.sentMicros());
      log.recordDelivery(request, attempt.sentMicros());
    }
    unansweredUploads.removeIf(log::isAnswered);
    boolean isComplete = unansweredUploads.isEmpty() || (isHangup() && attempt.isSent());
    if (isComplete) {
      completion.complete(null);
    }
    return isComplete;
  }

  /** Returns the number of new verdicts. A repeated datagram also repeats earlier ones. */
  private int recordResults(
      IntUnaryOperator packetIndexes, List<UploadResult> results, Attempt attempt) {
    int verdictCount = 0;
    for (int offset = 0; offset < results.size(); offset++) {
      int upload = unansweredUploads.getInt(packetIndexes.applyAsInt(offset));
      if (!log.isAnswered(upload)) {
        byte[] verdict =
            results.get(offset) instanceof UploadResult.Decided decided
                ? decided.encodedVerdict()
                : null;
        log.recordEnd(upload, attempt.gateway(), attempt.endMicros(), verdict);
        if (results.get(offset) == UploadResult.Undecided.PENDING
            && history.plan().isExpiringPayment(schedule.getPayment(upload))) {
          log.recordPending(upload, attempt.sentMicros());
        }
        verdictCount += verdict == null ? 0 : 1;
      }
    }
    return verdictCount;
  }
}
