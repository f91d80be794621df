package org.offpay.protocol.sync;

import java.util.SortedMap;
import org.bouncycastle.util.Pack;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The versions of a wallet's data, as a phone or the bank has it.
 *
 * @param denyList the list's checksum; {@link #UNKNOWN} if the gateway has no list yet
 * @param identity the {@link #computeDigest} of the payee certificate's body, after {@link
 *     #markIdentity}
 * @param statement opaque; {@link #UNKNOWN} on either side makes the phone read the statement
 */
public record WalletVersions(long denyList, long identity, long allowances, long statement) {
  public static final long UNKNOWN = -1;

  static final int LENGTH = 4 * Long.BYTES;

  /** Returns the first 8 bytes of the SHA-256 of {@code content}. */
  public static long computeDigest(byte[] content) {
    return Pack.bigEndianToLong(Sha256.computeDigest(content), 0);
  }

  /**
   * A block on sales changes the version, so that a phone fetches its identity, which states it.
   */
  public static long markIdentity(long certificateDigest, boolean isSalesBlocked) {
    return isSalesBlocked ? ~certificateDigest : certificateDigest;
  }

  /** Returns the version of the unreleased allowances with these signing keys, by first serial. */
  public static long digestAllowances(SortedMap<Long, Integer> signingKeyIds) {
    ByteWriter writer = new ByteWriter(signingKeyIds.size() * (Long.BYTES + Short.BYTES));
    signingKeyIds.forEach((serial, keyId) -> writer.writeInt64(serial).writeUint16(keyId));
    return computeDigest(writer.toBytes());
  }

  /** Returns whether a phone with these versions lacks the deny list of {@code bank}. */
  public boolean lacksDenyList(WalletVersions bank) {
    return bank.denyList != UNKNOWN && denyList != bank.denyList;
  }

  public boolean lacksIdentity(WalletVersions bank) {
    return identity != bank.identity;
  }

  public boolean lacksAllowances(WalletVersions bank) {
    return allowances != bank.allowances;
  }

  public boolean lacksStatement(WalletVersions bank) {
    return statement == UNKNOWN || statement != bank.statement;
  }

  static WalletVersions readFrom(ByteReader reader) {
    return new WalletVersions(
        reader.readInt64(), reader.readInt64(), reader.readInt64(), reader.readInt64());
  }

  byte[] encode() {
    return new ByteWriter(LENGTH)
        .writeInt64(denyList)
        .writeInt64(identity)
        .writeInt64(allowances)
        .writeInt64(statement)
        .toBytes();
  }
}
