package org.offpay.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.wallet.Direction;
import org.offpay.wallet.PaymentRecord;

class MergedPaymentsTest {
  private static final long AMOUNT = 250;
  private static final SignedPayment PAYMENT =
      SignedPayment.decode(
          ByteBuffer.allocate(PaymentLayout.SIGNED_LENGTH)
              .put(PaymentLayout.VERSION_OFFSET, (byte) Protocol.VERSION)
              .putLong(PaymentLayout.AMOUNT_OFFSET, AMOUNT)
              .array());
  private static final PaymentRecord WITH_RECEIPT = createRecord(Outcome.SETTLED, 1, false);

  @Test
  void mergeRecords_cloneKnowsThePaymentFromTheStatement_keepsTheReceiptOnce() {
    assertThat(MergedPayments.mergeRecords(List.of(createRecord(null, 0, true), WITH_RECEIPT)))
        .isEqualTo(new MergedPayments(List.of(WITH_RECEIPT), AMOUNT, true));
    assertThat(isConsistent(WITH_RECEIPT, createRecord(Outcome.SETTLED, 1, true))).isTrue();
  }

  @Test
  void mergeRecords_cloneHasNoSettlementOrAnotherReceipt_isInconsistent() {
    assertThat(
            List.of(
                createRecord(null, 0, false),
                createRecord(Outcome.OVERSPEND, 1, false),
                createRecord(Outcome.OVERSPEND, 1, true),
                createRecord(Outcome.SETTLED, 2, false)))
        .noneMatch(record -> isConsistent(record, WITH_RECEIPT))
        .noneMatch(record -> isConsistent(WITH_RECEIPT, record));
  }

  private static boolean isConsistent(PaymentRecord first, PaymentRecord second) {
    return MergedPayments.mergeRecords(List.of(first, second)).isConsistent();
  }

  private static PaymentRecord createRecord(
      @Nullable Outcome outcome, long decidedAtMillis, boolean isOnStatement) {
    Verdict verdict =
        outcome == null
            ? null
            : new Verdict(
                PAYMENT.payment().computeId(), outcome, decidedAtMillis, 1, PAYMENT.signature());
    return new PaymentRecord(
        1, Direction.SENT, PAYMENT, "", 0, null, new byte[0], verdict, isOnStatement, 0);
  }
}
