package org.offpay.wallet;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The answer to a write that another call completed, or that the bank keeps open. The write's
 * caller saw only a failure, and may still retry.
 *
 * @param answerJson unused for a write with an id, whose repetition asks the bank again. Empty for
 *     a load that was discarded with its outcome unknown.
 */
record UnreportedAnswer(BankWrite write, byte[] answerJson) {
  static UnreportedAnswer readFrom(ByteReader reader) {
    BankWrite write = BankWrite.readFrom(reader);
    // Releases before 0.7.0 stored the time of the answer here.
    reader.readInt64();
    return new UnreportedAnswer(write, reader.readBytes(reader.readInt32()));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(write.encode())
        .writeInt64(0)
        .writeInt32(answerJson.length)
        .writeBytes(answerJson)
        .toBytes();
  }
}
