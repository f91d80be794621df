package org.offpay.protocol.sync;

import java.util.List;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/** What a wallet's home shard knows: the bank's versions, and the use of unreleased allowances. */
public record SyncStatus(long bankTimeMillis, WalletVersions versions, List<Usage> allowances) {
  private static final int MAX_ALLOWANCE_COUNT = 1024;

  /** The use of the allowance that starts at {@code firstSerial}. */
  public record Usage(long firstSerial, long unspent, int decidedCount) {
    private static final int LENGTH = 2 * Long.BYTES + Short.BYTES;

    private static Usage readFrom(ByteReader reader) {
      return new Usage(reader.readInt64(), reader.readInt64(), reader.readUint16());
    }

    private byte[] encode() {
      return new ByteWriter(LENGTH)
          .writeInt64(firstSerial)
          .writeInt64(unspent)
          .writeUint16(decidedCount)
          .toBytes();
    }
  }

  public SyncStatus withStatementVersion(long version) {
    return new SyncStatus(
        bankTimeMillis,
        new WalletVersions(
            versions.denyList(), versions.identity(), versions.allowances(), version),
        allowances);
  }

  static int computeLength(int allowanceCount) {
    return Long.BYTES + WalletVersions.LENGTH + Short.BYTES + allowanceCount * Usage.LENGTH;
  }

  static SyncStatus readFrom(ByteReader reader) {
    return new SyncStatus(
        reader.readInt64(),
        WalletVersions.readFrom(reader),
        reader.readList(MAX_ALLOWANCE_COUNT, Usage::readFrom));
  }

  byte[] encode() {
    return new ByteWriter(computeLength(allowances.size()))
        .writeInt64(bankTimeMillis)
        .writeBytes(versions.encode())
        .writeList(allowances, Usage::encode)
        .toBytes();
  }
}
