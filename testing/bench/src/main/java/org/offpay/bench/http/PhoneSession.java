package org.offpay.bench.http;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.http.GatewayClient.Reply;
import org.offpay.client.ApiCall;
import org.offpay.client.GatewaySelector;
import org.offpay.client.SyncHandler;

/**
 * One phone, whose operations follow each other. As in the shipped client, each starts at the
 * gateway that answered the last, on its connection if there is one.
 */
public final class PhoneSession {
  final RetryLoop loop;
  final GatewaySelector selector;
  final boolean usesDatagrams;
  final boolean isSlow;

  /** Other calls have their own connections, as a bank has. */
  final boolean isUploader;

  /** Set only while the answer that came on it is being handled. Confined to the event loop. */
  @Nullable HttpConnection idleConnection;

  int idleGateway;

  private final @Nullable UploadOperation upload;

  PhoneSession(RetryLoop loop, @Nullable UploadOperation upload) {
    this.loop = loop;
    this.upload = upload;
    selector = loop.createSelector();
    isUploader = upload != null;
    isSlow = upload != null && upload.isSlow();
    usesDatagrams =
        !isSlow
            && !(upload != null && upload.isHangup())
            && ThreadLocalRandom.current().nextDouble() < loop.profile.computeDatagramShare();
  }

  /** Sends the phone's packets, if any, and asks until {@code query} needs nothing more. */
  public CompletableFuture<Void> synchronize(@Nullable WalletQuery query) {
    if (query != null) {
      return synchronize(upload, query);
    }
    submit(requireNonNull(upload));
    return upload.completion;
  }

  /** Sends a call until it succeeds or is refused. Each attempt builds, and so signs, it anew. */
  public <R> CompletableFuture<Reply<R>> sendCall(Supplier<ApiCall<R>> callFactory) {
    CallOperation<R> operation = new CallOperation<>(callFactory);
    submit(operation);
    return operation.reply;
  }

  private CompletableFuture<Void> synchronize(
      @Nullable UploadOperation packets, WalletQuery query) {
    QueryOperation operation = new QueryOperation(packets, query);
    CompletableFuture<Void> result =
        operation.completion.thenCompose(
            unused ->
                query.getNeed() == SyncHandler.Need.NONE
                    ? CompletableFuture.completedFuture(null)
                    : synchronize(null, query));
    submit(operation);
    return result;
  }

  private void submit(RetriedRequest operation) {
    loop.activity.recordStart();
    Runnable start = () -> new OperationRun(this, operation).startSynchronization(isSlow);
    if (loop.eventLoop.inEventLoop() && idleConnection != null) {
      start.run();
    } else {
      loop.eventLoop.execute(start);
    }
  }
}
