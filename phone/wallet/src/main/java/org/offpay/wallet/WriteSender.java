package org.offpay.wallet;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.client.WalletClient;
import org.offpay.wallet.BankWrite.Operation;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.store.StoreTransaction;

/** Sends writes to the bank one at a time, each exactly once across lost answers and crashes. */
record WriteSender(Device device, WalletClient client) {
  /**
   * Sends {@code operation}, as a retry if it equals the unanswered write.
   *
   * @param bankSequence the wallet's latest sequence at the bank. After a reset or a restore the
   *     local one is behind, and its reuse would return an old allowance as if it were new.
   */
  <R> R sendOperation(Operation<R> operation, long bankSequence) throws IOException {
    Optional<BankWrite> unanswered = findUnansweredWrite();
    if (unanswered.isPresent() && unanswered.get().operation().equals(operation)) {
      return sendStored(operation, unanswered.get().sequence());
    }
    resumeUnansweredWrite();
    return sendStored(
        operation,
        device.store().runTransaction(rows -> storeWrite(rows, operation, bankSequence)));
  }

  SyncResult.ResumedWrite resumeUnansweredWrite() throws IOException {
    Optional<BankWrite> unanswered = findUnansweredWrite();
    if (!unanswered.isPresent()) {
      return SyncResult.ResumedWrite.NONE;
    }
    try {
      sendStored(unanswered.get().operation(), unanswered.get().sequence());
      return SyncResult.ResumedWrite.COMPLETED;
    } catch (ApiException e) {
      if (!isDefiniteRefusal(e)) {
        throw e;
      }
      return SyncResult.ResumedWrite.REFUSED;
    }
  }

  private static long storeWrite(StoreTransaction rows, Operation<?> operation, long bankSequence) {
    if (Schema.UNANSWERED_WRITE.find(rows).isPresent()) {
      throw new WalletException(
          Code.WRITE_IN_PROGRESS, "another load or refund of this wallet is in progress");
    }
    long sequence = Math.max(bankSequence, Schema.REQUEST_SEQUENCE.find(rows).orElse(0L)) + 1;
    Schema.REQUEST_SEQUENCE.put(rows, sequence);
    Schema.UNANSWERED_WRITE.put(rows, new BankWrite(sequence, operation));
    return sequence;
  }

  private <R> R sendStored(Operation<R> operation, long sequence) throws IOException {
    try {
      R answer = client.execute(calls -> operation.createCall(calls, sequence));
      finishWrite(sequence, rows -> operation.storeAnswer(new Account(device, rows), answer));
      return answer;
    } catch (ApiException e) {
      if (isDefiniteRefusal(e)) {
        finishWrite(sequence, rows -> {});
      }
      throw e;
    }
  }

  private void finishWrite(long sequence, Consumer<StoreTransaction> storeAnswer) {
    device.updateStore(
        rows -> {
          // If another process finished it first, storing the allowance again would reset its
          // serials.
          if (Schema.UNANSWERED_WRITE
              .find(rows)
              .filter(write -> write.sequence() == sequence)
              .isPresent()) {
            Schema.UNANSWERED_WRITE.delete(rows);
            storeAnswer.accept(rows);
          }
        });
  }

  private Optional<BankWrite> findUnansweredWrite() {
    return device.store().runTransaction(Schema.UNANSWERED_WRITE::find);
  }

  private static boolean isDefiniteRefusal(ApiException refusal) {
    return !refusal.isRetryable() && !refusal.hasCode(ErrorCode.REQUEST_EXPIRED);
  }
}
