package org.offpay.protocol.peer;

import org.offpay.protocol.BankId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.ByteReader;

/**
 * The code that a seller prints once, by which buyers find and authenticate her over the radio.
 *
 * @param amount in minor units, or {@link #NO_AMOUNT} to leave it to the seller or the buyer
 */
public record StallCode(BankId bankId, SellerId seller, long amount) implements PeerMessage {
  public static final long NO_AMOUNT = 0;

  static final int TYPE = 16;

  private static final int LENGTH = 42;

  public StallCode {
    Protocol.requireRange("amount", amount, NO_AMOUNT, Long.MAX_VALUE);
  }

  public StallCode withAmount(long newAmount) {
    return new StallCode(bankId, seller, newAmount);
  }

  static StallCode readFields(ByteReader reader) {
    return new StallCode(
        new BankId(reader.readBytes(BankId.LENGTH)), SellerId.readFrom(reader), reader.readInt64());
  }

  @Override
  public byte[] encode() {
    return Protocol.startMessage(LENGTH)
        .writeUint8(TYPE)
        .writeBytes(bankId)
        .writeBytes(seller)
        .writeInt64(amount)
        .toBytes();
  }
}
