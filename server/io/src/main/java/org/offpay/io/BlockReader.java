package org.offpay.io;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;

/** Reads what remains of a file with bad sectors. */
public final class BlockReader {
  private static final int BLOCK_BYTES = 4 << 10;

  private BlockReader() {}

  /** Returns the content with zeros for unreadable blocks, or throws {@code error} if all are. */
  public static byte[] readBlocks(SeekableByteChannel channel, IOException error)
      throws IOException {
    byte[] content = new byte[Math.toIntExact(channel.size())];
    int unreadableBytes = 0;
    for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, content.length - offset);
      try {
        Channels.newInputStream(channel.position(offset)).readNBytes(content, offset, length);
      } catch (IOException e) {
        unreadableBytes += length;
      }
    }
    if (unreadableBytes == content.length) {
      throw error;
    }
    return content;
  }
}
