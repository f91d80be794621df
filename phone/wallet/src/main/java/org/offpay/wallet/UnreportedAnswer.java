package org.offpay.wallet;

import java.util.concurrent.TimeUnit;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The answer to a write that another call completed, or that the bank keeps open. The write's
 * caller saw only a failure, and may still retry.
 *
 * @param answerJson unused for a write with an id, whose repetition asks the bank again
 */
record UnreportedAnswer(BankWrite write, long timeMillis, byte[] answerJson) {
  private static final long RETRY_WINDOW_MILLIS = TimeUnit.HOURS.toMillis(1);

  boolean isRepeatableAt(long nowMillis) {
    return write.operation() instanceof BankWrite.Refund
        || nowMillis - timeMillis <= RETRY_WINDOW_MILLIS;
  }

  static UnreportedAnswer readFrom(ByteReader reader) {
    return new UnreportedAnswer(
        BankWrite.readFrom(reader), reader.readInt64(), reader.readBytes(reader.readInt32()));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(write.encode())
        .writeInt64(timeMillis)
        .writeInt32(answerJson.length)
        .writeBytes(answerJson)
        .toBytes();
  }
}
