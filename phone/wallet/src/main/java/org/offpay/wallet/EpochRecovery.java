package org.offpay.wallet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.claim.ClaimStanding;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletClient;
import org.offpay.wallet.store.StoreTransaction;

/** The calls with which a synchronization repeats what a restore lost. Each is idempotent. */
record EpochRecovery(Device device, ApiClient gateways, WalletClient client) {
  /** Needs no credential, so it works even if the restore has lost the wallet. */
  void fileClaims() throws IOException {
    for (ClaimRequest request :
        device.store().runTransaction(rows -> new ClaimStore(rows).listDueRequests())) {
      ClaimRecord.State state = fileClaim(request);
      device.updateStore(rows -> new ClaimStore(rows).storeAnswer(request, state));
    }
  }

  /**
   * A bank that has lost the wallet or its key has also lost the allowances issued to it. One that
   * has revoked the key still lists its lost refunds for the operator.
   */
  void handleRefusal(ApiException refusal) {
    if (refusal.hasCode(ErrorCode.UNAUTHENTICATED) || refusal.hasCode(ErrorCode.UNKNOWN_WALLET)) {
      device.updateStore(rows -> new EpochRollback(rows).deleteLostAllowances(Set.of()));
      try {
        repeatRefunds(request -> true);
      } catch (IOException | ApiException e) {
        refusal.addSuppressed(e);
      }
    }
  }

  /**
   * Sends refunds again under their ids, and returns the bank's final refusals. Call it after
   * reading the statement. No phone uploads a declined payment that it lacks, so that refund would
   * stay open.
   */
  List<Problem> repeatRefunds() throws IOException {
    return repeatRefunds(
        request -> !device.store().runTransaction(rows -> awaitsDeclinedPayment(rows, request)));
  }

  private static boolean awaitsDeclinedPayment(StoreTransaction rows, RefundRequest request) {
    return Schema.PAYMENTS
        .find(rows, request.paymentId())
        .map(record -> record.state() == PaymentState.DECLINED)
        .orElseGet(
            () ->
                DeclineRefunds.matchesRequest(request)
                    && !Schema.SETTLEMENT_TIMES.find(rows, request.paymentId()).isPresent());
  }

  private List<Problem> repeatRefunds(Predicate<RefundRequest> isSelected) throws IOException {
    List<Problem> refusals = new ArrayList<>();
    for (RefundRequest request :
        device
            .store()
            .runTransaction(rows -> Schema.LOST_REFUNDS.scanAll(rows).collect(toList()))) {
      if (!isSelected.test(request)) {
        continue;
      }
      BankWrite.Refund refund = new BankWrite.Refund(request);
      try {
        RefundResult answer = sendLostRefund(request);
        device.updateStore(rows -> refund.storeAnswer(device, rows, answer));
      } catch (ApiException e) {
        if (e.hasCode(ErrorCode.WRITE_OPEN) || e.hasCode(ErrorCode.INVALID_REQUEST)) {
          continue;
        }
        if (!WriteSender.isDefiniteRefusal(refund, e)) {
          throw e;
        }
        refusals.add(e.getProblem());
        device.updateStore(
            rows -> Schema.LOST_REFUNDS.delete(rows, requireNonNull(request.refundId())));
      }
    }
    return refusals;
  }

  /**
   * A gateway of release 0.5.0 finds the mark invalid, and refuses a refund for good before its
   * payment has settled.
   */
  private RefundResult sendLostRefund(RefundRequest request) throws IOException {
    try {
      return client.execute(calls -> calls.refundPayment(request.markRepeated(), 0));
    } catch (ApiException e) {
      if (!e.hasCode(ErrorCode.INVALID_REQUEST)
          || device
              .store()
              .runTransaction(rows -> new EpochRollback(rows).awaitsSettlement(request))) {
        throw e;
      }
      return client.execute(calls -> calls.refundPayment(request, 0));
    }
  }

  private ClaimRecord.State fileClaim(ClaimRequest request) throws IOException {
    try {
      Claim claim = gateways.execute(PublicCalls.fileClaim(request));
      if (claim.paidAtMillis() != null) {
        return ClaimRecord.State.PAID;
      }
      return claim.standing() == ClaimStanding.REJECTED
          ? ClaimRecord.State.REFUSED
          : ClaimRecord.State.FILED;
    } catch (ApiException e) {
      // A gateway of release 0.5.0 takes no rejections.
      if (request.rejection() != null && e.hasCode(ErrorCode.INVALID_REQUEST)) {
        return ClaimRecord.State.UNFILED;
      }
      if (!e.hasCode(ErrorCode.PAYMENT_NOT_ELIGIBLE)) {
        throw e;
      }
      return ClaimRecord.State.REFUSED;
    }
  }
}
