package org.offpay.systemtests.phones;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** What a user can do with either wallet. Messages between phones are text. */
interface ScriptedPhone {
  /** What the user is told. After {@code FAILED} she may repeat the action. */
  enum Status {
    DONE,
    REFUSED,
    FAILED,
    OUTCOME_UNKNOWN
  }

  /** {@code text} is the message for the other phone, or the cause of a failure. */
  record Answer(Status status, String text) {
    boolean isDone() {
      return status == Status.DONE;
    }
  }

  /** A sale or a purchase, as the phone knows it. */
  record Entry(
      String paymentId,
      String allowanceId,
      boolean isReceived,
      long amount,
      String state,
      long refundedAmount,
      boolean isDeclined) {}

  /** Everything that is compared with the bank. */
  record Holdings(List<Entry> entries, Map<String, Long> unspentByAllowance) {}

  /** Enrols with a new key. A wallet that cannot be replaced ignores {@code replacesStore}. */
  Answer enrolKey(String code, boolean replacesStore) throws IOException;

  Answer loadAmount(long amount, boolean isRetry) throws IOException;

  Answer unloadAllowances() throws IOException;

  Answer requestPayment(long amount) throws IOException;

  Answer cancelRequest(String request) throws IOException;

  Answer payRequest(String request) throws IOException;

  Answer acceptPayment(String reply) throws IOException;

  Answer confirmPayment(String acknowledgement) throws IOException;

  Answer refundPayment(String paymentId, long amount, boolean isRetry) throws IOException;

  Answer synchronizeWallet() throws IOException;

  /** Refunds the declines of other devices that the wallet shows. */
  Answer refundDeviceDeclines() throws IOException;

  /** Copies the store, but not the signing counter. */
  void saveBackup() throws IOException;

  void restoreBackup() throws IOException;

  Holdings readHoldings() throws IOException;
}
