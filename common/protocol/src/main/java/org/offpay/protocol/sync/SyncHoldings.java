package org.offpay.protocol.sync;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The versions of what a phone holds. Over HTTPS, the response has whatever differs.
 *
 * @param statementLimit the most statement entries to return; 0 for none
 * @param statementCursor empty for the start of the statement
 */
public record SyncHoldings(
    long bankVersion, WalletVersions versions, int statementLimit, String statementCursor) {
  static SyncHoldings readFrom(ByteReader reader) {
    return new SyncHoldings(
        reader.readInt64(),
        WalletVersions.readFrom(reader),
        reader.readUint16(),
        reader.readText());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeInt64(bankVersion)
        .writeBytes(versions.encode())
        .writeUint16(statementLimit)
        .writeText(statementCursor)
        .toBytes();
  }
}
