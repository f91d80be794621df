package org.offpay.wallet;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.protocol.SignedAllowance;
import org.offpay.wallet.store.StoreTransaction;

/**
 * The writes that a caller may repeat, within one store transaction: those whose callers have had
 * no answer, and every load with a reference.
 */
record UnreportedAnswers(StoreTransaction rows) {
  /** Returns the write that a caller who passes {@code request} repeats. */
  Optional<UnreportedAnswer> findAnswer(Object request) {
    if (request instanceof LoadRequest load && load.reference() != null) {
      return Schema.REFERENCED_LOADS.find(rows, load.reference());
    }
    migrateSingleAnswer();
    return Schema.UNREPORTED_ANSWERS
        .scanAll(rows)
        .filter(answer -> answer.write().operation().matchesRequest(request))
        .findFirst();
  }

  void putAnswer(BankWrite write, byte[] answerJson) {
    if (write.operation() instanceof BankWrite.IssueAllowance load && load.request().isTopUp()) {
      return;
    }
    UnreportedAnswer answer = new UnreportedAnswer(write, answerJson);
    String reference = findReference(write);
    if (reference != null) {
      Schema.REFERENCED_LOADS.put(rows, reference, answer);
    } else {
      Schema.UNREPORTED_ANSWERS.put(rows, write, answer);
    }
  }

  /** Makes the next equal request a new write, unless it has a reference. */
  void markReported(Object request) {
    findAnswer(request)
        .filter(answer -> findReference(answer.write()) == null)
        .ifPresent(answer -> deleteAnswer(answer.write()));
  }

  void deleteAnswer(BankWrite write) {
    String reference = findReference(write);
    if (reference != null) {
      Schema.REFERENCED_LOADS.delete(rows, reference);
    } else {
      Schema.UNREPORTED_ANSWERS.delete(rows, write);
    }
  }

  /** Forgets the loads whose allowances match {@code isLost}, so that a repetition is sent. */
  void deleteLostLoads(Predicate<SignedAllowance> isLost) {
    migrateSingleAnswer();
    Stream.concat(Schema.UNREPORTED_ANSWERS.scanAll(rows), Schema.REFERENCED_LOADS.scanAll(rows))
        .filter(answer -> answer.write().operation() instanceof BankWrite.IssueAllowance)
        .filter(answer -> answer.answerJson().length > 0)
        .filter(
            answer ->
                isLost.test(
                    ApiJson.readRequest(answer.answerJson(), IssuedAllowance.class)
                        .signedAllowance()))
        .forEach(answer -> deleteAnswer(answer.write()));
  }

  private static @Nullable String findReference(BankWrite write) {
    return write.operation() instanceof BankWrite.IssueAllowance load
        ? load.request().reference()
        : null;
  }

  private void migrateSingleAnswer() {
    Schema.UNREPORTED_ANSWER
        .find(rows)
        .ifPresent(
            answer -> {
              Schema.UNREPORTED_ANSWERS.put(rows, answer.write(), answer);
              Schema.UNREPORTED_ANSWER.delete(rows);
            });
  }
}
