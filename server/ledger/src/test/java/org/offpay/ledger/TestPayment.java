package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/** A payment as a gateway hands it to a shard. The ledger does not verify its signature. */
record TestPayment(byte[] bytes) {
  static final int SIGNING_KEY_ID = 7;

  static TestPayment create(
      AllowanceTerms allowance, int serialIndex, WalletId payee, long amount) {
    return new TestPayment(
            ByteBuffer.allocate(Decision.PAYMENT_LENGTH)
                .putLong(PaymentLayout.PAYER_OFFSET, allowance.wallet().value())
                .put(PaymentLayout.ALLOWANCE_ID_OFFSET, allowance.allowanceId())
                .putLong(PaymentLayout.SERIAL_OFFSET, allowance.firstSerial() + serialIndex)
                .put(PaymentLayout.PAYER_KEY_OFFSET, allowance.payerKey())
                .putLong(PaymentLayout.PAYEE_OFFSET, payee.value())
                .putLong(PaymentLayout.AMOUNT_OFFSET, amount)
                .putLong(PaymentLayout.CREATED_AT_OFFSET, allowance.expiresAtMillis())
                .array())
        .withSigningKeyId(SIGNING_KEY_ID);
  }

  static ByteBuffer encodeEntry(
      long timeMillis,
      boolean holdsExpiry,
      List<? extends Command<?>> commands,
      List<TestPayment> payments) {
    LogEntryEncoder entry =
        startEntry(LogEntryEncoder.LATEST_FORMAT, timeMillis, holdsExpiry, commands);
    payments.forEach(payment -> entry.addPayment(payment.bytes, 0, false));
    return entry.finishEntry();
  }

  static LogEntryEncoder startEntry(
      int formatVersion,
      long timeMillis,
      boolean holdsExpiry,
      List<? extends Command<?>> commands) {
    return new LogEntryEncoder(
        formatVersion,
        timeMillis,
        holdsExpiry,
        commands.stream().map(ShardCodec::encodeRequest).toList(),
        2);
  }

  PaymentScreening screenOn(Ledger ledger) {
    return ledger.screenPayments(bytes);
  }

  long getField(int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset);
  }

  WalletId getPayer() {
    return new WalletId(getField(PaymentLayout.PAYER_OFFSET));
  }

  ByteBuffer getSlice(int offset, int length) {
    return ByteBuffer.wrap(bytes, offset, length);
  }

  ByteBuffer getBody() {
    return getSlice(0, PaymentLayout.BODY_LENGTH);
  }

  TestPayment withField(int offset, long value) {
    return new TestPayment(ByteBuffer.wrap(bytes.clone()).putLong(offset, value).array());
  }

  TestPayment withFlippedBit(int offset) {
    byte[] changed = bytes.clone();
    changed[offset] ^= 1;
    return new TestPayment(changed);
  }

  TestPayment withSigningKeyId(int keyId) {
    return new TestPayment(
        ByteBuffer.wrap(bytes.clone())
            .putShort(PaymentLayout.SIGNED_LENGTH, (short) keyId)
            .array());
  }
}
