package org.offpay.io;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Channels and buffers that bypass the page cache. */
final class DirectIo {
  /** The alignment of every offset, length and buffer. */
  static final int BLOCK_BYTES = 4096;

  private DirectIo() {}

  static ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocateDirect(capacityBytes + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
  }

  /** Returns an ordinary channel on a file system without direct I/O. */
  static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    try {
      if (BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
        Set<OpenOption> directOptions = new HashSet<>(List.of(options));
        directOptions.add(ExtendedOpenOption.DIRECT);
        return FileChannel.open(file, directOptions);
      }
    } catch (IOException | UnsupportedOperationException e) {
      // The file system has no direct I/O. An error with any other cause recurs below.
    }
    return FileChannel.open(file, options);
  }
}
