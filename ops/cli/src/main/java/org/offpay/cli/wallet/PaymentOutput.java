package org.offpay.cli.wallet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.wallet.PaymentRecord;

/**
 * A payment as the commands print it. Bytes are hexadecimal.
 *
 * @param signedPayment with {@code verdict}, proves the payment or its rejection to anyone
 */
record PaymentOutput(
    long number,
    String paymentId,
    String direction,
    String state,
    @Nullable String outcome,
    long amount,
    boolean declined,
    boolean unscanned,
    long refundedAmount,
    long refundDue,
    String payer,
    String payee,
    String payeeName,
    long createdAtMillis,
    long uploadDeadlineMillis,
    String signedPayment,
    @Nullable String verdict) {
  static PaymentOutput of(PaymentRecord record) {
    Payment payment = record.getPayment();
    Verdict verdict = record.verdict();
    return new PaymentOutput(
        record.number(),
        record.computeId().toString(),
        ApiJson.formatEnum(record.direction()),
        ApiJson.formatEnum(record.state()),
        verdict == null ? null : ApiJson.formatEnum(verdict.outcome()),
        payment.amount(),
        record.isDeclined(),
        record.isUnscanned(),
        record.refundedAmount(),
        record.getRefundDue(),
        payment.payer().toString(),
        payment.payee().wallet().toString(),
        record.payeeName(),
        payment.createdAtMillis(),
        record.uploadDeadlineMillis(),
        ByteText.encodeHex(record.signedPayment().encode()),
        verdict == null ? null : ByteText.encodeHex(verdict.encode()));
  }

  static List<PaymentOutput> ofAll(List<PaymentRecord> records) {
    return records.stream().map(PaymentOutput::of).toList();
  }
}
