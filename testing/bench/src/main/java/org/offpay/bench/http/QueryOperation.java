package org.offpay.bench.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.BenchmarkException;
import org.offpay.client.DatagramExchange;
import org.offpay.client.SyncHandler;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;

/**
 * A sync message with a wallet's section, and with the packets of an upload if there is one. It is
 * complete once those are decided and the section, if it went with them, is answered. The query may
 * then need a further message.
 */
final class QueryOperation implements SyncOperation {
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final @Nullable UploadOperation upload;
  private final WalletQuery query;

  /** The two transports can run side by side, and only one may have the section. */
  private boolean awaitsHttpsSection;

  private boolean awaitsDatagramSection;

  QueryOperation(@Nullable UploadOperation upload, WalletQuery query) {
    this.upload = upload;
    this.query = query;
  }

  @Override
  public boolean prefersDatagrams() {
    return DatagramExchange.isPreferred(query.getNeed(), listPackets());
  }

  @Override
  public SyncRequest createRequest(@Nullable DatagramToken token, int tokenCount) {
    List<byte[]> packets = listPackets();
    SyncHandler.Need need = query.getNeed();
    if (token != null) {
      awaitsDatagramSection =
          need == SyncHandler.Need.SECTION
              && packets.size() <= DatagramExchange.PACKETS_PER_DATAGRAM;
      return new SyncRequest(
          packets,
          tokenCount,
          null,
          awaitsDatagramSection ? query.signSection(token, null) : null,
          SyncExtensions.EMPTY);
    }
    awaitsHttpsSection = need != SyncHandler.Need.NONE;
    SyncHoldings holdings = query.createHoldings();
    return new SyncRequest(
        packets,
        tokenCount,
        holdings,
        awaitsHttpsSection ? query.signSection(null, holdings) : null,
        awaitsHttpsSection ? query.createExtensions() : SyncExtensions.EMPTY);
  }

  @Override
  public void handleSend(int gateway) {
    if (upload != null) {
      upload.handleSend(gateway);
    }
  }

  @Override
  public boolean handleAttempt(Attempt attempt) {
    SyncResponse response = SyncOperation.parseResponse(attempt);
    boolean isAnswered = attempt.response() != null && !attempt.isRefused();
    if (isAnswered && awaitsHttpsSection) {
      if (response == null) {
        query.fail("failed on " + attempt.describeResult());
      }
      awaitsHttpsSection = response != null && !query.handleResponse(response, attempt);
    }
    boolean isUploaded = upload == null || upload.handleAttempt(attempt);
    return finishIf(isAnswered && isUploaded && !awaitsHttpsSection);
  }

  @Override
  public int handleAnswer(DatagramExchange.Answer answer, Attempt attempt) {
    awaitsDatagramSection =
        awaitsDatagramSection && !query.handleResponse(answer.response(), attempt);
    return upload == null ? 0 : upload.handleAnswer(answer, attempt);
  }

  @Override
  public boolean finishDatagrams(Attempt attempt) {
    return finishIf((upload == null || upload.finishDatagrams(attempt)) && !awaitsDatagramSection);
  }

  @Override
  public void abandon(Attempt lastAttempt) {
    if (query.getNeed() != SyncHandler.Need.NONE) {
      query.fail("failed on " + lastAttempt.describeResult());
    }
    completion.completeExceptionally(
        new BenchmarkException(
            "a synchronization got no answer, last on " + lastAttempt.describeResult()));
  }

  private List<byte[]> listPackets() {
    return upload == null ? List.of() : upload.listPackets();
  }

  private boolean finishIf(boolean isComplete) {
    if (isComplete) {
      completion.complete(null);
    }
    return isComplete;
  }
}
