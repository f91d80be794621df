package org.offpay.protocol;

import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.RestoreEpoch;

/**
 * The allowances that the bank advises payees to decline; their payments still settle. An entry is
 * a hash of an unpredictable allowance id, so it tells nothing to a phone that has not seen that
 * allowance. Immutable.
 */
public final class DenyList implements BankSigned {
  /** The list then still fits in one message between relays. */
  public static final int MAX_ENTRY_COUNT = 12_000;

  /** The checksum of an empty list, which a phone without a list reports too. */
  public static final long EMPTY_CHECKSUM = 0;

  /** A full list matches another allowance with a probability of 1e-8. */
  private static final int FINGERPRINT_LENGTH = 5;

  private final long issuedAtMillis;
  private final long[] fingerprints;
  private final long checksum;
  private final int signingKeyId;
  private final Signature signature;

  DenyList(long issuedAtMillis, long[] fingerprints, int signingKeyId, Signature signature) {
    Protocol.requireRange("deny list entry count", fingerprints.length, 0, MAX_ENTRY_COUNT);
    for (int index = 1; index < fingerprints.length; index++) {
      if (fingerprints[index - 1] >= fingerprints[index]) {
        throw new MalformedMessageException(
            "deny list is not in ascending order at index " + index);
      }
    }
    this.issuedAtMillis = issuedAtMillis;
    this.fingerprints = fingerprints;
    this.checksum =
        Arrays.stream(fingerprints).reduce(EMPTY_CHECKSUM, (left, right) -> left ^ right);
    this.signingKeyId = signingKeyId;
    this.signature = signature;
  }

  public static DenyList decode(byte[] encoded) {
    return ByteReader.parseMessage("deny list", encoded, DenyList::readFrom);
  }

  public static DenyList readFrom(ByteReader reader) {
    return new DenyList(
        reader.requireVersion(Protocol.VERSION).readInt64(),
        reader.readList(MAX_ENTRY_COUNT, item -> item.readBytes(FINGERPRINT_LENGTH)).stream()
            .mapToLong(DenyList::decodeFingerprint)
            .toArray(),
        reader.readUint16(),
        Signature.readFrom(reader));
  }

  public boolean containsAllowance(BankId bankId, AllowanceId allowanceId) {
    return Arrays.binarySearch(fingerprints, computeFingerprint(bankId, allowanceId)) >= 0;
  }

  /** Returns whether this list is newer than {@code other}, which is null for none, and differs. */
  public boolean supersedesList(@Nullable DenyList other) {
    return other == null
        ? checksum != EMPTY_CHECKSUM
        : issuedAtMillis > other.issuedAtMillis && checksum != other.checksum;
  }

  /**
   * As {@link #supersedesList(DenyList)}, but each list after a restore is newer than all before.
   */
  public boolean supersedesList(@Nullable DenyList other, BankKeys keys) {
    return !precedesRestore(keys)
        && (supersedesList(other) || (other != null && other.precedesRestore(keys)));
  }

  /**
   * Returns whether a cluster signed this list that a restore in {@code keys} has replaced. The
   * restored one resumes at the backup's time, so its lists can have earlier dates.
   */
  public boolean precedesRestore(BankKeys keys) {
    return RestoreEpoch.listEpochs(keys).stream()
        .anyMatch(epoch -> signingKeyId < epoch.firstSigningKeyId());
  }

  /** Returns the bank's time at which the entries were read. */
  public long getIssuedAtMillis() {
    return issuedAtMillis;
  }

  /** Returns the XOR of the entries: 40 bits that differ if the entries do. */
  public long getChecksum() {
    return checksum;
  }

  public int getEntryCount() {
    return fingerprints.length;
  }

  @Override
  public Domain getDomain() {
    return Domain.DENY_LIST;
  }

  @Override
  public int signingKeyId() {
    return signingKeyId;
  }

  @Override
  public Signature signature() {
    return signature;
  }

  @Override
  public byte[] encodeBody() {
    return encodeBody(issuedAtMillis, fingerprints, signingKeyId);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DenyList list && Arrays.equals(encode(), list.encode());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(checksum);
  }

  @Override
  public String toString() {
    return "DenyList[issuedAtMillis=" + issuedAtMillis + ", entryCount=" + getEntryCount() + "]";
  }

  static long computeFingerprint(BankId bankId, AllowanceId allowanceId) {
    return decodeFingerprint(
        Sha256.computeDigest(Domain.DENIED_ALLOWANCE.bindMessage(bankId, allowanceId.toBytes())));
  }

  static byte[] encodeBody(long issuedAtMillis, long[] fingerprints, int signingKeyId) {
    ByteWriter writer =
        new ByteWriter()
            .writeUint8(Protocol.VERSION)
            .writeInt64(issuedAtMillis)
            .writeUint16(fingerprints.length);
    for (long fingerprint : fingerprints) {
      writer.writeUint8((int) (fingerprint >>> Integer.SIZE)).writeInt32((int) fingerprint);
    }
    return writer.writeUint16(signingKeyId).toBytes();
  }

  private static long decodeFingerprint(byte[] bytes) {
    return Pack.bigEndianToLong(Arrays.copyOf(bytes, Long.BYTES), 0)
        >>> (Long.SIZE - FINGERPRINT_LENGTH * Byte.SIZE);
  }
}
