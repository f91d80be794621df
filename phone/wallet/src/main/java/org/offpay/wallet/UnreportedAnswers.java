package org.offpay.wallet;

import java.util.Optional;
import org.offpay.wallet.store.StoreTransaction;

/** The writes whose callers have had no answer, within one store transaction. */
record UnreportedAnswers(Device device, StoreTransaction rows) {
  /** Returns the write that a caller who passes {@code request} repeats. */
  Optional<UnreportedAnswer> findAnswer(Object request) {
    migrateSingleAnswer();
    long nowMillis = estimateTimeMillis();
    Schema.UNREPORTED_ANSWERS
        .scanAll(rows)
        .filter(answer -> !answer.isRepeatableAt(nowMillis))
        .forEach(answer -> deleteAnswer(answer.write()));
    return Schema.UNREPORTED_ANSWERS
        .scanAll(rows)
        .filter(answer -> answer.write().operation().matchesRequest(request))
        .findFirst();
  }

  void putAnswer(BankWrite write, byte[] answerJson) {
    Schema.UNREPORTED_ANSWERS.put(
        rows, write, new UnreportedAnswer(write, estimateTimeMillis(), answerJson));
  }

  void deleteAnswer(BankWrite write) {
    Schema.UNREPORTED_ANSWERS.delete(rows, write);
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

  private long estimateTimeMillis() {
    return new BankClock(device.clock(), rows).estimateTimeMillis();
  }
}
