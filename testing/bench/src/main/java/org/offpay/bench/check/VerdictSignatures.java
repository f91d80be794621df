package org.offpay.bench.check;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.offpay.bench.history.History;
import org.offpay.bench.history.VerdictStore;
import org.offpay.protocol.Verdict;

/**
 * Verifies the signatures of verdicts. Most can be verified ahead, while the generator waits for
 * the ledger.
 */
public final class VerdictSignatures {
  private final Predicate<Verdict> verifier;
  private final VerdictStore verdicts;
  private final boolean[] isFirstVerdictValid;

  public VerdictSignatures(History history, Predicate<Verdict> verifier) {
    this.verifier = verifier;
    verdicts = history.verdicts();
    isFirstVerdictValid = new boolean[history.plan().payments().size()];
  }

  /**
   * Verifies the first verdicts that {@code results} hold, on threads of its own. The checks must
   * wait for its end.
   */
  public CompletableFuture<Void> verifyAhead(PaymentResults results) {
    ForkJoinPool pool = new ForkJoinPool();
    return CompletableFuture.runAsync(
            () ->
                IntStream.range(0, isFirstVerdictValid.length)
                    .parallel()
                    .filter(payment -> results.findOutcome(payment) != null)
                    .forEach(
                        payment ->
                            isFirstVerdictValid[payment] =
                                verifier.test(
                                    Verdict.decode(
                                        requireNonNull(verdicts.findFirstVerdict(payment))))),
            pool)
        .whenComplete((unused, error) -> pool.shutdown());
  }

  boolean verifyFirstVerdict(int payment, Verdict verdict) {
    return isFirstVerdictValid[payment] || verifyVerdict(verdict);
  }

  boolean verifyVerdict(Verdict verdict) {
    return verifier.test(verdict);
  }
}
