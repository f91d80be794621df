package org.offpay.wallet;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.DeclineRequest;
import org.offpay.client.WalletCalls;
import org.offpay.client.WalletClient;
import org.offpay.protocol.PaymentId;

/**
 * Passes due refunds, through the bank, from a device that may not refund to the primary device.
 */
record DeviceDeclines(Device device, WalletClient client) {
  /** Reports those that the bank does not list, so it also repeats what a restore has lost. */
  void reportDueRefunds() throws IOException {
    List<PaymentRecord> due =
        device.store().runTransaction(rows -> new PaymentHistory(rows).listDueRefunds());
    if (due.isEmpty()) {
      return;
    }
    Set<PaymentId> listedIds = readDeclines().stream().map(Decline::paymentId).collect(toSet());
    for (PaymentRecord record : due) {
      try {
        if (!listedIds.contains(record.computeId())) {
          client.execute(calls -> calls.reportDecline(DeclineRequest.of(record.getPayment())));
        }
      } catch (ApiException e) {
        // A refusal, as of a payment past retention, must not stop the synchronization.
        if (e.isRetryable()) {
          throw e;
        }
      }
    }
  }

  /** Asks only if this is the primary device, and the statement has had a sale of another. */
  List<Decline> listDeclines() throws IOException {
    boolean hasDevices =
        device
            .store()
            .runTransaction(
                rows ->
                    Schema.OTHER_DEVICE_SALE_MILLIS.find(rows).isPresent()
                        && !Schema.ADDED_DEVICE.find(rows).isPresent());
    return hasDevices ? readDeclines() : List.of();
  }

  private List<Decline> readDeclines() throws IOException {
    try {
      return client.execute(WalletCalls::listDeclines).declines();
    } catch (ApiException e) {
      // A gateway of release 0.6.0 has no such route.
      if (e.hasCode(ErrorCode.NOT_FOUND)) {
        return List.of();
      }
      throw e;
    }
  }
}
