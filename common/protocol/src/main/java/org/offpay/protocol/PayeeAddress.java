package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.ByteWriter;

/** A wallet id with the bank's 128-bit MAC, which proves that the wallet is registered. */
public record PayeeAddress(WalletId wallet, int keyVersion, long macHigh, long macLow) {
  public static final int LENGTH = 26;

  public static PayeeAddress decode(byte[] encoded) {
    return ByteReader.parseMessage("payee address", encoded, PayeeAddress::readFrom);
  }

  /** Parses the hexadecimal digits that {@link #toString} returns. */
  public static PayeeAddress parse(String text) {
    return decode(ByteText.decodeHex("payee address", text));
  }

  public static PayeeAddress readFrom(ByteReader reader) {
    return new PayeeAddress(
        new WalletId(reader.readInt64()),
        reader.readUint16(),
        reader.readInt64(),
        reader.readInt64());
  }

  public byte[] encode() {
    return new ByteWriter(LENGTH)
        .writeInt64(wallet.value())
        .writeUint16(keyVersion)
        .writeInt64(macHigh)
        .writeInt64(macLow)
        .toBytes();
  }

  @Override
  public String toString() {
    return ByteText.encodeHex(encode());
  }
}
