package org.offpay.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.wallet.GatewayList;
import org.offpay.protocol.upload.UploadResult;

/**
 * Sends sync messages: in datagrams where it can, and over HTTPS otherwise. Safe for concurrent
 * use.
 */
public final class SyncClient {
  /** A network that dropped datagrams probably still does, until the phone has moved. */
  private static final long DATAGRAM_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A gateway that lacks version 2 is probably being upgraded. */
  private static final long VERSION_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(30);

  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);

  private final ApiClient gateways;
  private final TokenStore tokens;
  private final GatewayListStore lists;
  private final AtomicBoolean hasRequestedList = new AtomicBoolean();
  private final BatchSizer batches = new BatchSizer();
  private volatile @Nullable GatewayList storedList;
  private volatile long datagramsResumeAtNanos = System.nanoTime();
  private volatile long version2ResumesAtNanos = System.nanoTime();

  /**
   * What a call achieved.
   *
   * @param results one for each packet, in order
   * @param retryAfter how long to wait before uploading the packets that got {@code RETRY}
   */
  public record Result(List<UploadResult> results, Duration retryAfter) {}

  public SyncClient(ApiClient gateways, TokenStore tokens) {
    this(gateways, tokens, GatewayListStore.NONE);
  }

  public SyncClient(ApiClient gateways, TokenStore tokens, GatewayListStore lists) {
    this.lists = lists;
    this.gateways = gateways;
    this.tokens = tokens;
  }

  /**
   * Uploads each of {@code packets} once, and asks until {@code handler} needs nothing more. It
   * gets each response on arrival, so what was answered before a failure is kept.
   *
   * @throws ApiException as {@link ApiClient#execute} does
   */
  public Result synchronize(List<byte[]> packets, SyncHandler handler) throws IOException {
    SyncCall call = new SyncCall(gateways, tokens, packets, handler);
    if (System.nanoTime() - version2ResumesAtNanos < 0) {
      call.downgradeVersion();
    }
    try {
      return runCall(call);
    } catch (ApiException e) {
      // A gateway of release 0.7.0 drops a datagram of version 2, and refuses it over HTTPS.
      if (!e.hasCode(ErrorCode.INVALID_REQUEST) || !call.downgradeVersion()) {
        throw e;
      }
      Result result = runCall(call);
      version2ResumesAtNanos = System.nanoTime() + VERSION_PAUSE_NANOS;
      return result;
    }
  }

  private Result runCall(SyncCall call) throws IOException {
    loadList();
    while (System.nanoTime() - datagramsResumeAtNanos >= 0 && call.prefersDatagrams()) {
      SyncCall.DatagramOutcome outcome = call.exchangeDatagrams();
      if (outcome == SyncCall.DatagramOutcome.BLOCKED) {
        datagramsResumeAtNanos = System.nanoTime() + DATAGRAM_PAUSE_NANOS;
      }
      if (outcome != SyncCall.DatagramOutcome.REFUSED) {
        break;
      }
      // An overloaded gateway is the last that should get a TLS handshake instead.
      call.awaitCapacity();
    }
    if (!call.isComplete()) {
      batches.runBatches(call::sendOverHttps);
      fetchFirstList();
    }
    GatewayList list = gateways.getSelector().getDirectory().getList();
    if (!list.equals(storedList) && !list.gateways().isEmpty()) {
      lists.storeList(list);
      storedList = list;
    }
    return call.getResult();
  }

  private void loadList() {
    GatewayList list = lacksList() ? lists.findList().orElse(null) : null;
    if (list != null) {
      gateways.getSelector().recordList(list, System.nanoTime());
      storedList = list;
    }
  }

  /** Uses the connection that is open. Later, each probe brings the current list. */
  private void fetchFirstList() throws InterruptedIOException {
    if (!lacksList() || hasRequestedList.getAndSet(true)) {
      return;
    }
    try {
      ApiClient client = gateways.withRetryTimeout(Duration.ZERO).withResponseTimeout(LIST_TIMEOUT);
      gateways
          .getSelector()
          .recordList(client.execute(PublicCalls.listGateways()), System.nanoTime());
    } catch (IOException | ApiException e) {
      // Gateways before 0.8.0 have no list. The order of the URLs then stands in for it.
      if (Thread.currentThread().isInterrupted()) {
        throw ClientThreads.reportInterruption();
      }
    }
  }

  private boolean lacksList() {
    GatewayDirectory directory = gateways.getSelector().getDirectory();
    return directory.getUrls().size() > 1 && directory.getList().gateways().isEmpty();
  }
}
