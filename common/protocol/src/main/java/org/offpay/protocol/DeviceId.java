package org.offpay.protocol;

import java.util.Arrays;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.FixedBytes;

/** Names a device within a wallet: the first bytes of the SHA-256 digest of its public key. */
public final class DeviceId extends FixedBytes {
  public static final int LENGTH = 6;

  public DeviceId(byte[] bytes) {
    super("device id", LENGTH, bytes);
  }

  public static DeviceId of(WalletKey key) {
    return new DeviceId(Arrays.copyOf(Sha256.computeDigest(key.toBytes()), LENGTH));
  }

  /** Parses the hexadecimal digits that {@link #toString} returns. */
  public static DeviceId parse(String text) {
    return new DeviceId(ByteText.decodeHex("device id", text));
  }
}
