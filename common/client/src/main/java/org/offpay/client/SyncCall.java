package org.offpay.client;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.client.ApiClient.Reply;
import org.offpay.client.SyncHandler.Need;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** The state of one {@link SyncClient#synchronize} call. Not thread-safe. */
final class SyncCall {
  private static final SecureRandom RANDOM = new SecureRandom();

  enum DatagramOutcome {
    /** HTTPS answered while the datagrams got nothing. */
    BLOCKED,
    /** A gateway lacked capacity for a part, which must wait. */
    REFUSED,
    OTHER
  }

  /** A request over HTTPS, with the indexes of its packets. */
  private record HttpsRequest(int[] packetIndexes, SyncRequest request) {}

  private final ApiClient gateways;
  private final TokenStore tokens;
  private final List<byte[]> packets;
  private final SyncHandler handler;
  private final long startNanos = System.nanoTime();

  /** Null for a packet that is unanswered. */
  private final @Nullable UploadResult[] results;

  private Duration retryAfter = Duration.ZERO;
  private int unavailableCount;
  private boolean usesVersion2 = true;

  /** Set if the HTTPS request beside the datagrams has failed, and counts as the first batch. */
  private @Nullable FutureTask<Reply<SyncResponse>> failedFallback;

  /** The indexes of the packets in the current exchange of datagrams. */
  private int[] datagramIndexes = new int[0];

  SyncCall(ApiClient gateways, TokenStore tokens, List<byte[]> packets, SyncHandler handler) {
    this.gateways = gateways;
    this.tokens = tokens;
    this.packets = packets;
    this.handler = handler;
    results = new UploadResult[packets.size()];
  }

  /** Makes the further requests those of version 1, and returns false if they already were. */
  boolean downgradeVersion() {
    boolean isChanged = usesVersion2;
    usesVersion2 = false;
    return isChanged;
  }

  boolean isComplete() {
    return handler.getNeed() == Need.NONE && !Arrays.asList(results).contains(null);
  }

  SyncClient.Result getResult() {
    return new SyncClient.Result(Arrays.asList(results), retryAfter);
  }

  boolean prefersDatagrams() {
    return !isComplete() && DatagramExchange.isPreferred(handler.getNeed(), packets);
  }

  /** Does nothing without a token. A phone that has no network keeps its tokens. */
  DatagramOutcome exchangeDatagrams() throws IOException {
    GatewaySelector selector = gateways.getSelector();
    int firstIndex = selector.selectFirst(System.nanoTime());
    datagramIndexes = listUnansweredIndexes();
    List<byte[]> unanswered =
        Arrays.stream(datagramIndexes).mapToObj(packets::get).collect(toList());
    try (DatagramSockets sockets = new DatagramSockets(selector)) {
      Optional<DatagramToken> token =
          sockets.tryConnect(firstIndex) ? tokens.takeToken() : Optional.empty();
      if (!token.isPresent()) {
        return DatagramOutcome.OTHER;
      }
      SyncRequest whole =
          new SyncRequest(
              unanswered,
              tokens.countMissing(),
              null,
              handler.getNeed() == Need.SECTION ? handler.signSection(token.get(), null) : null,
              usesVersion2 ? SyncExtensions.EMPTY : null);
      return runExchange(
          sockets,
          new DatagramExchange(
              AesGcm.createCipher(),
              RANDOM,
              token.get(),
              whole,
              handler.countAllowances(),
              selector,
              firstIndex));
    }
  }

  /** Sends one request, and returns whether another is needed. */
  boolean sendOverHttps(int maxItemCount) throws IOException {
    FutureTask<Reply<SyncResponse>> failed = failedFallback;
    failedFallback = null;
    if (failed != null) {
      ClientThreads.awaitResult(failed);
    }
    awaitCapacity();
    HttpsRequest next = createHttpsRequest(maxItemCount);
    handleHttpsResponse(next, gateways.send(PublicCalls.synchronize(next.request())));
    return !isComplete();
  }

  /** Waits out the last response's delay, or throws if that would pass the retry timeout. */
  void awaitCapacity() throws IOException {
    if (!retryAfter.isZero() && !gateways.waitForCapacity(retryAfter, startNanos)) {
      throw new ApiException(
          Problem.of(ErrorCode.OVERLOADED, "the gateway lacks capacity for the synchronization"),
          retryAfter);
    }
    retryAfter = Duration.ZERO;
  }

  private DatagramOutcome runExchange(DatagramSockets sockets, DatagramExchange exchange)
      throws IOException {
    if (!awaitFirstAnswer(sockets, exchange, DatagramExchange.FIRST_TIMEOUT_NANOS)
        && !raceHttps(sockets, exchange)) {
      return failedFallback == null ? DatagramOutcome.BLOCKED : DatagramOutcome.OTHER;
    }
    while (advanceExchange(sockets, exchange, Long.MAX_VALUE)) {
      // Each step stores the answers that it received.
    }
    // As after status 429, the packets remain to be uploaded.
    if (!retryAfter.isZero()
        && Arrays.stream(results).allMatch(result -> result == null || result == Undecided.RETRY)) {
      Arrays.fill(results, null);
    }
    return retryAfter.isZero() || isComplete() ? DatagramOutcome.OTHER : DatagramOutcome.REFUSED;
  }

  /** Returns false if the exchange is still open and has had no answer in {@code timeoutNanos}. */
  private boolean awaitFirstAnswer(
      DatagramSockets sockets, DatagramExchange exchange, long timeoutNanos) throws IOException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    for (long remainingNanos = timeoutNanos;
        remainingNanos > 0;
        remainingNanos = deadlineNanos - System.nanoTime()) {
      if (!advanceExchange(sockets, exchange, remainingNanos) || exchange.hasAnswer()) {
        return true;
      }
    }
    return false;
  }

  /** Runs HTTPS beside the datagrams, and returns whether a datagram was answered first. */
  private boolean raceHttps(DatagramSockets sockets, DatagramExchange exchange) throws IOException {
    HttpsRequest fallback = createHttpsRequest(DatagramExchange.MAX_PACKET_COUNT);
    FutureTask<Reply<SyncResponse>> task =
        new FutureTask<Reply<SyncResponse>>(
            () -> gateways.send(PublicCalls.synchronize(fallback.request()))) {
          @Override
          protected void done() {
            sockets.wakeUp();
          }
        };
    ClientThreads.EXECUTOR.execute(task);
    try {
      boolean isOpen = true;
      while (isOpen && !task.isDone() && !exchange.hasAnswer()) {
        isOpen = advanceExchange(sockets, exchange, Long.MAX_VALUE);
      }
      if (!exchange.hasAnswer() && !finishFallback(fallback, task)) {
        // The first repetition is still under way.
        awaitFirstAnswer(sockets, exchange, 2 * DatagramExchange.FIRST_TIMEOUT_NANOS);
        failedFallback = exchange.hasAnswer() ? null : task;
      }
      return exchange.hasAnswer();
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** Returns false if the request failed. */
  private boolean finishFallback(HttpsRequest fallback, FutureTask<Reply<SyncResponse>> task)
      throws IOException {
    Reply<SyncResponse> reply;
    try {
      reply = ClientThreads.awaitResult(task);
    } catch (IOException | ApiException e) {
      return false;
    }
    handleHttpsResponse(fallback, reply);
    return true;
  }

  /** Sends what is due, waits once, and returns false if the exchange was over. */
  private boolean advanceExchange(
      DatagramSockets sockets, DatagramExchange exchange, long maxWaitNanos) throws IOException {
    long nowNanos = System.nanoTime();
    sockets.sendDueDatagrams(exchange, nowNanos);
    long waitNanos = exchange.getWaitNanos(nowNanos);
    if (waitNanos == 0) {
      return false;
    }
    for (DatagramExchange.Answer answer :
        sockets.receiveAnswers(exchange, Math.min(waitNanos, maxWaitNanos))) {
      SyncResponse response = answer.response();
      storeResults(
          Arrays.stream(answer.packetIndexes()).map(index -> datagramIndexes[index]).toArray(),
          response);
      tokens.addTokens(answer.newTokens());
      extendRetryAfter(answer.retryAfterSeconds());
      handler.handleResponse(response, /* isDatagram= */ true);
    }
    return true;
  }

  /** The section goes with the last packets, so that its statement and balance follow them all. */
  private HttpsRequest createHttpsRequest(int maxItemCount) {
    int[] unansweredIndexes = listUnansweredIndexes();
    int[] indexes =
        Arrays.copyOf(unansweredIndexes, Math.min(unansweredIndexes.length, maxItemCount));
    SyncHoldings holdings = handler.createHoldings(maxItemCount);
    SyncSection section =
        indexes.length == unansweredIndexes.length ? handler.signSection(null, holdings) : null;
    SyncExtensions extensions = section == null ? SyncExtensions.EMPTY : handler.createExtensions();
    return new HttpsRequest(
        indexes,
        new SyncRequest(
            Arrays.stream(indexes).mapToObj(packets::get).collect(toList()),
            tokens.countMissing(),
            holdings,
            section,
            usesVersion2 ? extensions : null));
  }

  private int[] listUnansweredIndexes() {
    return IntStream.range(0, results.length).filter(index -> results[index] == null).toArray();
  }

  private void handleHttpsResponse(HttpsRequest sent, Reply<SyncResponse> reply)
      throws IOException {
    SyncResponse response = reply.result();
    extendRetryAfter(
        gateways.getSelector().recordResponse(reply.gatewayIndex(), response, System.nanoTime()));
    storeResults(sent.packetIndexes(), response);
    tokens.addTokens(response.tokens());
    handler.handleResponse(response, /* isDatagram= */ false);
    SyncRefusal refusal = response.refusal();
    // The first repetition has no packets, so it gets the gateway's whole timeout.
    if (refusal != null
        && refusal.reason() == SyncRefusal.Reason.UNAVAILABLE
        && ++unavailableCount > 1
        && !gateways.waitForCapacity(Duration.ZERO, startNanos)) {
      Problem problem = SyncUpdates.decode(response.updates()).problem();
      throw new ApiException(
          problem != null ? problem : Problem.of(ErrorCode.UNAVAILABLE, "a shard is unreachable"));
    }
  }

  private void storeResults(int[] indexes, SyncResponse response) {
    for (int offset = 0; offset < indexes.length; offset++) {
      if (!(results[indexes[offset]] instanceof UploadResult.Decided)) {
        results[indexes[offset]] = response.results().get(offset);
      }
    }
  }

  private void extendRetryAfter(int seconds) {
    if (Duration.ofSeconds(seconds).compareTo(retryAfter) > 0) {
      retryAfter = Duration.ofSeconds(seconds);
    }
  }
}
