package org.offpay.banking;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.AddOpenWrite;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.transport.Futures;

/**
 * A refusal that depends on changing state binds other attempts of the write only once a shard has
 * stored it.
 */
final class FinalRefusals {
  /** The other codes are permanent without a record, or concern one attempt's credential. */
  private static final Set<RefusalCode> STATE_DEPENDENT_CODES =
      Set.of(
          RefusalCode.UNKNOWN_WALLET,
          RefusalCode.NOT_FOUND,
          RefusalCode.INSUFFICIENT_FUNDS,
          RefusalCode.LIMIT_EXCEEDED,
          RefusalCode.WALLET_FROZEN,
          RefusalCode.POLICY_VIOLATION,
          RefusalCode.PAYMENT_NOT_ELIGIBLE);

  private FinalRefusals() {}

  /**
   * Runs {@code attempt}. If it is refused, returns the result of {@code recorder} instead, which
   * is a success if another attempt was applied first.
   */
  static <R> CompletableFuture<R> decideWrite(
      Supplier<CompletableFuture<R>> attempt,
      Function<Reply.Refusal, CompletableFuture<R>> recorder) {
    CompletableFuture<R> result = Futures.captureError(attempt);
    return result.exceptionallyCompose(
        error -> {
          Reply.Refusal refusal = requireRefusal(error);
          return STATE_DEPENDENT_CODES.contains(refusal.code()) ? recorder.apply(refusal) : result;
        });
  }

  /**
   * Returns {@code answer}. If that is {@code WRITE_OPEN}, it first lists the write on {@code
   * shard}, which has seen too little of it to do so.
   */
  static <R> CompletableFuture<R> listIfOpen(
      CompletableFuture<R> answer,
      LedgerClient ledger,
      int shard,
      Supplier<OpenWrite> write,
      RefusalCode causeCode) {
    return answer.exceptionallyCompose(
        error -> {
          Reply.Refusal refusal = requireRefusal(error);
          return refusal.code() == RefusalCode.WRITE_OPEN
              ? ledger
                  .callShard(
                      shard,
                      new AddOpenWrite(
                          write.get(), new Reply.Refusal(causeCode, refusal.message())))
                  .thenCompose(done -> answer)
              : answer;
        });
  }

  /** Returns the refusal in {@code error}, and rethrows any other failure. */
  static Reply.Refusal requireRefusal(Throwable error) {
    Throwable cause = Futures.unwrapError(error);
    if (cause instanceof RefusalException refusal) {
      return new Reply.Refusal(refusal.getCode(), refusal.getMessage());
    }
    throw new CompletionException(cause);
  }
}
