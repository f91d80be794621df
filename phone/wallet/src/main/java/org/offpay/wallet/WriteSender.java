package org.offpay.wallet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.WalletClient;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;
import org.offpay.wallet.BankWrite.Operation;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.store.StoreTransaction;

/** Sends writes to the bank, each exactly once across lost answers and crashes. */
record WriteSender(
    Device device, WalletClient client, PaymentUploader uploader, FundsReader fundsReader) {
  /** Reads the balance, and stores the bank's terms and allowances. */
  interface FundsReader {
    Balance readFunds() throws IOException;
  }

  /** Returns the answer if {@code request} repeats a write whose caller has not had its answer. */
  <R> Optional<R> tryRepeat(Object request, Class<R> answerType) throws IOException {
    // In this order, because a concurrent synchronization turns the first into the second.
    Optional<BankWrite> unanswered =
        readUnansweredWrites().stream()
            .filter(write -> write.operation().matchesRequest(request))
            .findFirst();
    if (unanswered.isPresent()) {
      requireSameTerms(unanswered.get(), request);
      return Optional.of(answerType.cast(sendWrite(unanswered.get())));
    }
    Optional<UnreportedAnswer> unreported =
        device.store().runTransaction(rows -> new UnreportedAnswers(rows).findAnswer(request));
    if (unreported.isPresent() && !unreported.get().write().operation().hasId()) {
      requireSameTerms(unreported.get().write(), request);
      if (unreported.get().answerJson().length == 0) {
        markReported(request);
        throw new WalletException(
            Code.LOAD_OUTCOME_UNKNOWN,
            "this load was interrupted before the wallet was restored or enrolled again, and the"
                + " statement shows whether it took effect. To load in any case, repeat it, under"
                + " a new reference if it has one");
      }
      return Optional.of(ApiJson.readResponse(unreported.get().answerJson(), answerType));
    }
    // A restore may have lost the refund since it was answered, so only the bank can answer.
    Optional<BankWrite.Refund> open =
        unreported.isPresent()
            ? unreported.map(answer -> (BankWrite.Refund) answer.write().operation())
            : device.store().runTransaction(rows -> findOpenRefund(rows, request));
    if (open.isPresent()) {
      resumeBeforeRefund();
      return Optional.of(answerType.cast(sendNew(rows -> open.get(), 0, RefundResult.class)));
    }
    return Optional.empty();
  }

  /**
   * Stores and sends the operation that {@code planOperation} returns.
   *
   * @param bankSequence the wallet's latest sequence at the bank. After a reset or a restore the
   *     local one is behind, and its reuse would return an old allowance as if it were new.
   */
  <R> R sendNew(
      Function<StoreTransaction, Operation<R>> planOperation,
      long bankSequence,
      Class<R> answerType)
      throws IOException {
    BankWrite write =
        new RestoreGuard(device)
            .runSigningTransaction(
                rows -> storeWrite(rows, planOperation.apply(rows), bankSequence));
    return answerType.cast(sendWrite(write));
  }

  /**
   * Stores a load for the next synchronization to carry, unless another write is unanswered.
   *
   * <p>The bank's balance is not known yet, so the load assumes that it suffices; a refused merge
   * is planned again. Nor is the bank's sequence, so the load takes the time for its own. A
   * restored store then does not reuse a sequence, which would return an old allowance as if it
   * were new.
   */
  void storeTopUp(WalletId wallet, AllowanceRequest terms) {
    Balance assumedFunds =
        new Balance(wallet, Validation.MAX_AMOUNT, 0, false, 0, 0, /* mayUnload= */ true);
    new RestoreGuard(device)
        .runSigningTransaction(
            rows ->
                Schema.UNANSWERED_WRITE
                    .find(rows)
                    .orElseGet(
                        () ->
                            storeWrite(
                                rows,
                                new Unloader(device, rows)
                                    .planLoad(LoadRequest.ofTopUp(terms), assumedFunds),
                                new BankClock(device.clock(), rows).getCorrectedMillis())));
  }

  /** Stores the load that the kept amount needs, as a top-up. Returns whether there is one. */
  boolean storeKeptLoad(Balance funds) {
    return new RestoreGuard(device)
        .runSigningTransaction(
            rows ->
                new KeptAmount(device, rows)
                    .planLoad(funds)
                    .map(load -> storeWrite(rows, load, funds.requestSequence()))
                    .isPresent());
  }

  /** Returns the unanswered top-up, unless it needs the money of an undecided unload. */
  Optional<BankWrite> findSendableTopUp() {
    return findUnansweredWrite()
        .filter(
            write ->
                write.operation() instanceof BankWrite.IssueAllowance load
                    && load.request().isTopUp()
                    && uploader.listPendingUnloads().isEmpty());
  }

  /** Stores the answer that a synchronization has brought for {@code write}. */
  void finishLoad(BankWrite write, IssuedAllowance issued) {
    storeAnswer(write, (BankWrite.IssueAllowance) write.operation(), issued);
  }

  /** Lets the next write follow {@code bankSequence}, which another store of this key has used. */
  void raiseSequence(long bankSequence) {
    device.updateStore(
        rows -> {
          if (!Schema.UNANSWERED_WRITE.find(rows).isPresent()
              && Schema.REQUEST_SEQUENCE.find(rows).orElse(0L) < bankSequence) {
            Schema.REQUEST_SEQUENCE.put(rows, bankSequence);
          }
        });
  }

  /** Records that the caller of {@code request} has its answer, and so will not repeat it. */
  void markReported(Object request) {
    device.updateStore(rows -> new UnreportedAnswers(rows).markReported(request));
  }

  /** Before a load is finished, the bank must say whether a copy of this store has used it. */
  void resumeAfterStatus() throws IOException {
    if (findUnansweredWrite()
        .filter(write -> write.operation() instanceof BankWrite.IssueAllowance)
        .isPresent()) {
      fundsReader.readFunds();
    }
    resumeUnansweredWrite();
  }

  /** As {@link #resumeAfterStatus}, but a load that the bank has no capacity for stays stored. */
  void resumeBeforeRefund() throws IOException {
    try {
      resumeAfterStatus();
    } catch (ApiException e) {
      if (!findUnansweredWrite().filter(write -> isPostponedLoad(write, e)).isPresent()) {
        throw e;
      }
    }
  }

  /** A bank without memory for allowances may answer so for days. */
  private static boolean isPostponedLoad(BankWrite write, ApiException failure) {
    return write.operation() instanceof BankWrite.IssueAllowance
        && failure.hasCode(ErrorCode.OVERLOADED);
  }

  /** Returns whether the answer to the unanswered write would make the wallet sign unloads. */
  boolean hasUnansweredMerge() {
    return findUnansweredWrite()
        .filter(
            write ->
                write.operation() instanceof BankWrite.IssueAllowance load
                    && !load.replacedIds().isEmpty())
        .isPresent();
  }

  /** Makes room for another write. A refund that needs an unavailable shard is deferred. */
  SyncResult.ResumedWrite resumeUnansweredWrite() throws IOException {
    Optional<BankWrite> unanswered = findUnansweredWrite();
    if (!unanswered.isPresent()) {
      return SyncResult.ResumedWrite.NONE;
    }
    return resumeOrDefer(unanswered.get(), new UnavailableShards());
  }

  /**
   * Also resumes the deferred refunds. The result is {@code REFUSED} if any write is, or else
   * {@code POSTPONED} if any is.
   */
  SyncResult.ResumedWrite resumeAllWrites(UnavailableShards unavailable) throws IOException {
    SyncResult.ResumedWrite result = SyncResult.ResumedWrite.NONE;
    for (BankWrite write : readUnansweredWrites()) {
      SyncResult.ResumedWrite next;
      try {
        next = resumeOrDefer(write, unavailable);
      } catch (ApiException e) {
        if (!isPostponedLoad(write, e)) {
          throw e;
        }
        next = SyncResult.ResumedWrite.POSTPONED;
      }
      boolean isKept =
          result == SyncResult.ResumedWrite.REFUSED || result == SyncResult.ResumedWrite.POSTPONED;
      if (next == SyncResult.ResumedWrite.REFUSED
          || (!isKept && next != SyncResult.ResumedWrite.NONE)) {
        result = next;
      }
    }
    return result;
  }

  /** Moves the unanswered refund aside, after it has failed because a shard is unavailable. */
  void deferUnansweredRefund() {
    device.updateStore(
        rows ->
            Schema.UNANSWERED_WRITE
                .find(rows)
                .filter(write -> write.operation().hasId())
                .ifPresent(
                    write -> {
                      Schema.UNANSWERED_WRITE.delete(rows);
                      Schema.DEFERRED_REFUNDS.put(rows, write, write);
                    }));
  }

  boolean hasUnansweredRefund(PaymentId paymentId) {
    return readUnansweredWrites().stream().anyMatch(write -> write.isRefundOf(paymentId));
  }

  private SyncResult.ResumedWrite resumeOrDefer(BankWrite write, UnavailableShards unavailable)
      throws IOException {
    if (!(write.operation() instanceof BankWrite.Refund refund) || !refund.hasId()) {
      return resumeWrite(write);
    }
    try {
      if (!unavailable.shouldSkip(refund.request())) {
        return resumeWrite(write);
      }
    } catch (ApiException e) {
      if (!e.hasCode(ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      unavailable.recordFailure(refund.request(), e);
      deferUnansweredRefund();
    }
    return SyncResult.ResumedWrite.NONE;
  }

  static List<BankWrite> listUnansweredWrites(StoreTransaction rows) {
    List<BankWrite> writes = new ArrayList<>();
    Schema.UNANSWERED_WRITE.find(rows).ifPresent(writes::add);
    Schema.DEFERRED_REFUNDS.scanAll(rows).forEach(writes::add);
    return writes;
  }

  private SyncResult.ResumedWrite resumeWrite(BankWrite write) throws IOException {
    try {
      sendWrite(write);
      return SyncResult.ResumedWrite.COMPLETED;
    } catch (ApiException e) {
      if (!isDefiniteRefusal(write.operation(), e)) {
        throw e;
      }
      return SyncResult.ResumedWrite.REFUSED;
    }
  }

  /**
   * Returns whether {@code refusal} judges the write, rather than one attempt to send it. An open
   * refund must not delay other writes, so it counts as judged, and each synchronization repeats
   * it.
   */
  static boolean isDefiniteRefusal(Operation<?> operation, ApiException refusal) {
    // During an upgrade, a gateway of release 0.4.0 finds a refund id invalid.
    boolean isUnsupported = operation.hasId() && refusal.hasCode(ErrorCode.INVALID_REQUEST);
    return (!refusal.isRetryable() || refusal.hasCode(ErrorCode.WRITE_OPEN))
        && !isUnsupported
        && !refusal.hasCode(ErrorCode.REQUEST_EXPIRED)
        && !refusal.hasCode(ErrorCode.UNAUTHENTICATED)
        && !refusal.hasCode(ErrorCode.STALE_KEY_VERSION);
  }

  /** A key's sequences start again at its enrolment, so the bank would take a repeat for new. */
  static void discardSequencedWrite(StoreTransaction rows) {
    Schema.UNANSWERED_WRITE
        .find(rows)
        .filter(write -> !write.operation().hasId())
        .ifPresent(
            write -> {
              Schema.UNANSWERED_WRITE.delete(rows);
              if (write.operation() instanceof BankWrite.IssueAllowance) {
                new UnreportedAnswers(rows).putAnswer(write, new byte[0]);
              }
            });
  }

  private static void requireSameTerms(BankWrite write, Object request) {
    if (write.operation() instanceof BankWrite.IssueAllowance load
        && !load.request().equals(request)) {
      throw new WalletException(
          Code.REQUEST_CONFLICT,
          "reference '" + load.request().reference() + "' names a load with other terms");
    }
  }

  /** A refund with an id uses no sequence. It waits only for another one of the same payment. */
  private static boolean canOvertakeLoad(StoreTransaction rows, Operation<?> operation) {
    return operation instanceof BankWrite.Refund refund
        && refund.hasId()
        && Schema.UNANSWERED_WRITE
            .find(rows)
            .filter(write -> write.operation() instanceof BankWrite.IssueAllowance)
            .isPresent()
        && Schema.DEFERRED_REFUNDS
            .scanAll(rows)
            .noneMatch(write -> write.isRefundOf(refund.request().paymentId()));
  }

  private static BankWrite storeWrite(
      StoreTransaction rows, Operation<?> operation, long bankSequence) {
    if (canOvertakeLoad(rows, operation)) {
      BankWrite refund = new BankWrite(/* sequence= */ 0, reuseOpenRefund(rows, operation));
      Schema.DEFERRED_REFUNDS.put(rows, refund, refund);
      return refund;
    }
    if (Schema.UNANSWERED_WRITE.find(rows).isPresent()) {
      throw new WalletException(
          Code.WRITE_IN_PROGRESS, "another load or refund of this wallet is in progress");
    }
    if (operation instanceof BankWrite.IssueAllowance load
        && load.request().reference() != null
        && new UnreportedAnswers(rows).findAnswer(load.request()).isPresent()) {
      throw new WalletException(
          Code.WRITE_IN_PROGRESS,
          "a concurrent call has loaded reference '"
              + load.request().reference()
              + "'; repeat this call for its result");
    }
    long sequence = Math.max(bankSequence, Schema.REQUEST_SEQUENCE.find(rows).orElse(0L)) + 1;
    BankWrite write = new BankWrite(sequence, reuseOpenRefund(rows, operation));
    Schema.REQUEST_SEQUENCE.put(rows, sequence);
    Schema.UNANSWERED_WRITE.put(rows, write);
    return write;
  }

  private Object sendWrite(BankWrite write) throws IOException {
    try {
      return sendStored(write, write.operation());
    } catch (ApiException e) {
      if (write.operation() instanceof BankWrite.IssueAllowance load
          && (needsUnloading(load, e) || mayFitWithoutMerge(load, e))) {
        Optional<BankWrite> next = replanLoad(write, load, e);
        if (next.isPresent()) {
          return sendWrite(next.get());
        }
      }
      if (isDefiniteRefusal(write.operation(), e)) {
        finishWrite(write, rows -> storeRefusal(rows, write, e));
      }
      throw e;
    }
  }

  /** The bank checks the wallet's status and its policy first, so neither forbids the load. */
  private static boolean needsUnloading(BankWrite.IssueAllowance load, ApiException refusal) {
    return !load.replacedIds().isEmpty()
        && (refusal.hasCode(ErrorCode.INSUFFICIENT_FUNDS)
            || refusal.hasCode(ErrorCode.LIMIT_EXCEEDED));
  }

  /** A daily limit counts a merge's remainders until they are unloaded. */
  private static boolean mayFitWithoutMerge(BankWrite.IssueAllowance load, ApiException refusal) {
    return refusal.hasCode(ErrorCode.POLICY_VIOLATION)
        && load.replacedAmount() > 0
        && load.replacedAmount() < load.terms().ceiling();
  }

  private static BankWrite.IssueAllowance omitRemainders(BankWrite.IssueAllowance merge) {
    AllowanceRequest terms = merge.terms();
    return new BankWrite.IssueAllowance(
        merge.request(),
        new AllowanceRequest(
            terms.ceiling() - merge.replacedAmount(),
            terms.serialCount(),
            terms.lifetimeMillis(),
            terms.graceMillis(),
            terms.payerKey()),
        List.of(),
        0);
  }

  private Optional<BankWrite.IssueAllowance> planNextLoad(
      StoreTransaction rows, BankWrite.IssueAllowance merge, ApiException refusal, Balance funds) {
    if (mayFitWithoutMerge(merge, refusal)) {
      return Optional.of(omitRemainders(merge));
    }
    return merge.request().isRenewal()
        ? new KeptAmount(device, rows)
            .replanRefusedMerge(funds, refusal.hasCode(ErrorCode.INSUFFICIENT_FUNDS))
        : Optional.of(new Unloader(device, rows).planLoadAfterUnloading(merge.request(), funds));
  }

  /** The result is empty if no other load is possible. */
  private Optional<BankWrite> replanLoad(
      BankWrite refused, BankWrite.IssueAllowance merge, ApiException refusal) throws IOException {
    Balance funds = fundsReader.readFunds();
    return new RestoreGuard(device)
        .runSigningTransaction(
            rows -> {
              if (!Schema.UNANSWERED_WRITE.find(rows).equals(Optional.of(refused))) {
                throw new WalletException(
                    Code.WRITE_IN_PROGRESS, "another call has taken over this load; repeat it");
              }
              Schema.UNANSWERED_WRITE.delete(rows);
              return planNextLoad(rows, merge, refusal, funds)
                  .map(load -> storeWrite(rows, load, funds.requestSequence()));
            });
  }

  private <R> R sendStored(BankWrite write, Operation<R> operation) throws IOException {
    if (operation instanceof BankWrite.IssueAllowance) {
      uploader.completeUnloads();
    }
    R answer = client.execute(calls -> operation.createCall(calls, write.sequence()));
    storeAnswer(write, operation, answer);
    return answer;
  }

  private <R> void storeAnswer(BankWrite write, Operation<R> operation, R answer) {
    // A repetition does not need the tickets, which are most of a load's answer.
    Object kept =
        answer instanceof IssuedAllowance issued
            ? IssuedAllowance.of(issued.signedAllowance())
            : answer;
    finishWrite(
        write,
        rows -> {
          operation.storeAnswer(device, rows, answer);
          keepUnreportedAnswer(rows, write, ApiJson.write(kept));
        });
  }

  private void finishWrite(BankWrite write, Consumer<StoreTransaction> storeAnswer) {
    new RestoreGuard(device)
        .runSigningTransaction(
            rows -> {
              // If another process finished it, storing the allowance again would reset its
              // serials.
              boolean isUnanswered = deleteUnansweredWrite(rows, write);
              if (isUnanswered) {
                storeAnswer.accept(rows);
              }
              return isUnanswered;
            });
  }

  /** The refund of a declined payment has no caller. */
  private void keepUnreportedAnswer(StoreTransaction rows, BankWrite write, byte[] answerJson) {
    if (!isAutomatic(rows, write.operation())) {
      new UnreportedAnswers(rows).putAnswer(write, answerJson);
    }
  }

  private static boolean isAutomatic(StoreTransaction rows, Operation<?> operation) {
    return operation instanceof BankWrite.Refund refund
        && Schema.PAYMENTS
            .find(rows, refund.request().paymentId())
            .filter(PaymentRecord::isDeclined)
            .isPresent();
  }

  private void storeRefusal(StoreTransaction rows, BankWrite write, ApiException refusal) {
    if (write.operation() instanceof BankWrite.IssueAllowance
        && refusal.hasCode(ErrorCode.STALE_REQUEST_SEQUENCE)) {
      // A copy of this store has written since, and may have had the answer.
      new UnreportedAnswers(rows).putAnswer(write, new byte[0]);
    }
    if (write.operation() instanceof BankWrite.Refund refund && refund.hasId()) {
      RefundId id = requireNonNull(refund.request().refundId());
      if (refusal.hasCode(ErrorCode.WRITE_OPEN)) {
        Schema.LOST_REFUNDS.put(rows, id, refund.request());
        keepUnreportedAnswer(rows, write, new byte[0]);
      } else {
        Schema.LOST_REFUNDS.delete(rows, id);
        new UnreportedAnswers(rows).deleteAnswer(write);
      }
    }
  }

  /** A due refund gets a new id in each synchronization, and the bank would list each as open. */
  private static Operation<?> reuseOpenRefund(StoreTransaction rows, Operation<?> operation) {
    if (operation instanceof BankWrite.Refund refund && isAutomatic(rows, refund)) {
      RefundRequest due = refund.request();
      return findOpenRefund(
              rows, new RefundRequest(due.payer(), due.serial(), due.paymentId(), due.amount()))
          .orElse(refund);
    }
    return operation;
  }

  private static Optional<BankWrite.Refund> findOpenRefund(StoreTransaction rows, Object request) {
    return Schema.LOST_REFUNDS
        .scanAll(rows)
        .map(BankWrite.Refund::new)
        .filter(refund -> refund.matchesRequest(request))
        .findFirst();
  }

  /** Returns whether {@code write} was unanswered. */
  private static boolean deleteUnansweredWrite(StoreTransaction rows, BankWrite write) {
    if (Schema.UNANSWERED_WRITE.find(rows).equals(Optional.of(write))) {
      Schema.UNANSWERED_WRITE.delete(rows);
      return true;
    }
    boolean isDeferred = Schema.DEFERRED_REFUNDS.find(rows, write).isPresent();
    if (isDeferred) {
      Schema.DEFERRED_REFUNDS.delete(rows, write);
    }
    return isDeferred;
  }

  private Optional<BankWrite> findUnansweredWrite() {
    return readAfterRestoreCheck(Schema.UNANSWERED_WRITE::find);
  }

  private List<BankWrite> readUnansweredWrites() {
    return readAfterRestoreCheck(WriteSender::listUnansweredWrites);
  }

  /** A restored store must not send a load whose allowance it would then discard. */
  private <T> T readAfterRestoreCheck(Function<StoreTransaction, T> reader) {
    return device
        .store()
        .runTransaction(
            rows -> {
              new RestoreGuard(device).stopSpendingIfRestored(rows);
              return reader.apply(rows);
            });
  }
}
