package org.offpay.gateway.routes;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.banking.BatchPacer;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.transport.Futures;
import org.offpay.transport.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one mapping from the failures of operations to problem documents. */
public final class ErrorMapping {
  private static final Logger logger = LoggerFactory.getLogger(ErrorMapping.class);

  private static final String OPEN_WRITE_NOTICE =
      "; the ledger was restored, so the write stays open and may still be applied";

  private ErrorMapping() {}

  public static Problem toProblem(Throwable error) {
    Throwable cause = Futures.unwrapError(error);
    String detail = String.valueOf(cause.getMessage());
    if (cause instanceof ApiException refusal) {
      return refusal.getProblem();
    }
    if (cause instanceof RefusalException refusal) {
      return Problem.of(
          toErrorCode(refusal.getCode()),
          refusal.getCode() == RefusalCode.WRITE_OPEN ? detail + OPEN_WRITE_NOTICE : detail);
    }
    if (cause instanceof ShardUnavailableException || cause instanceof RpcException) {
      return Problem.of(ErrorCode.UNAVAILABLE, detail);
    }
    if (cause instanceof RejectedExecutionException) {
      return Problem.of(ErrorCode.UNAVAILABLE, "the gateway is shutting down");
    }
    logger.error("A request failed unexpectedly", cause);
    return Problem.of(ErrorCode.INTERNAL_ERROR, "the gateway's log has the cause");
  }

  /**
   * Starts {@code operation} for each request. A refusal affects only its own item. An unknown
   * outcome fails the whole batch, which the client then repeats.
   */
  static <Q, R> CompletableFuture<List<BatchItem<R>>> executeBatch(
      BatchPacer pacer, List<Q> requests, Function<Q, CompletableFuture<R>> operation) {
    Function<Q, CompletableFuture<BatchItem<R>>> executeItem =
        request -> operation.apply(request).handle(ErrorMapping::toBatchItem);
    return pacer.executeBatch(
        requests, slice -> Futures.collectResults(slice.stream().map(executeItem).toList()));
  }

  private static <R> BatchItem<R> toBatchItem(@Nullable R result, @Nullable Throwable error) {
    if (error == null) {
      return new BatchItem<>(result, null);
    }
    Throwable cause = Futures.unwrapError(error);
    boolean isRefusal =
        cause instanceof RefusalException
            || (cause instanceof ApiException failure && !failure.isRetryable());
    if (!isRefusal) {
      throw new CompletionException(cause);
    }
    return new BatchItem<>(null, toProblem(cause));
  }

  private static ErrorCode toErrorCode(RefusalCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> ErrorCode.INVALID_REQUEST;
      case UNKNOWN_WALLET -> ErrorCode.UNKNOWN_WALLET;
      case NOT_FOUND -> ErrorCode.NOT_FOUND;
      case INSUFFICIENT_FUNDS -> ErrorCode.INSUFFICIENT_FUNDS;
      case LIMIT_EXCEEDED -> ErrorCode.LIMIT_EXCEEDED;
      case REFERENCE_CONFLICT -> ErrorCode.REFERENCE_CONFLICT;
      case WALLET_FROZEN -> ErrorCode.WALLET_FROZEN;
      case WALLET_BLOCKED -> ErrorCode.WALLET_BLOCKED;
      case STALE_KEY_VERSION -> ErrorCode.STALE_KEY_VERSION;
      case STALE_REQUEST_SEQUENCE -> ErrorCode.STALE_REQUEST_SEQUENCE;
      case REQUEST_EXPIRED -> ErrorCode.REQUEST_EXPIRED;
      case VERSION_CONFLICT -> ErrorCode.VERSION_CONFLICT;
      case SNAPSHOT_MISSING -> ErrorCode.SNAPSHOT_MISSING;
      case POLICY_VIOLATION -> ErrorCode.POLICY_VIOLATION;
      case PAYMENT_NOT_ELIGIBLE -> ErrorCode.PAYMENT_NOT_ELIGIBLE;
      case INVALID_ENROLMENT_CODE -> ErrorCode.INVALID_ENROLMENT_CODE;
      case REFUSAL_QUOTA_EXCEEDED, CAPACITY_EXCEEDED -> ErrorCode.OVERLOADED;
      case APPROVAL_REQUIRED -> ErrorCode.APPROVAL_REQUIRED;
      case WRITE_OPEN -> ErrorCode.WRITE_OPEN;
      case CURSOR_LOST -> ErrorCode.CURSOR_LOST;
      case FEED_TRUNCATED -> ErrorCode.FEED_TRUNCATED;
    };
  }
}
