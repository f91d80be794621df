package org.offpay.wallet;

import java.util.Arrays;
import java.util.Random;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.protocol.PaymentId;

/**
 * The refund of a declined payment has an id that starts as the payment's does. That tells the
 * wallet's other devices, which see only the statement.
 */
final class DeclineRefunds {
  private static final int PREFIX_LENGTH = 4;

  private DeclineRefunds() {}

  static RefundId generateId(PaymentId declinedId, Random random) {
    byte[] id = RefundId.generate(random).toBytes();
    System.arraycopy(declinedId.toBytes(), 0, id, 0, PREFIX_LENGTH);
    return new RefundId(id);
  }

  static boolean matchesRequest(RefundRequest request) {
    RefundId id = request.refundId();
    return id != null
        && Arrays.equals(
            Arrays.copyOf(id.toBytes(), PREFIX_LENGTH),
            Arrays.copyOf(request.paymentId().toBytes(), PREFIX_LENGTH));
  }
}
