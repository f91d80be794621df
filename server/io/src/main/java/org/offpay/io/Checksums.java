package org.offpay.io;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of stored records. {@link FileChecksum} is the one of whole files. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of the remaining bytes of {@code parts}, without consuming them. */
  public static int computeCrc32c(ByteBuffer... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : parts) {
      checksum.update(part.duplicate());
    }
    return (int) checksum.getValue();
  }

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
