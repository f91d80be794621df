package org.offpay.protocol.sync;

import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.request.WalletAuthorization;

/**
 * The signed call that issues an allowance, inside a {@link SyncRequest}. It has the bytes of the
 * separate call, so the bank takes either for a repetition of the other.
 *
 * @param body the call's JSON
 */
public record SyncLoad(WalletAuthorization authorization, ParityHint hint, byte[] body) {
  public static SyncLoad decode(byte[] encoded) {
    return ByteReader.parseMessage(
        "load",
        encoded,
        reader ->
            new SyncLoad(
                WalletAuthorization.parseHeader(reader.readText()),
                reader.readCode("hint", ParityHint.values(), ParityHint::getCode),
                reader.readSizedBytes()));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeText(authorization.formatHeader())
        .writeUint8(hint.getCode())
        .writeSizedBytes(body)
        .toBytes();
  }
}
