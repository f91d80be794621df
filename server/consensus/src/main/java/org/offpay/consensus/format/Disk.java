package org.offpay.consensus.format;

import java.io.IOException;
import java.nio.channels.FileChannel;
import org.apache.commons.io.function.IOConsumer;
import org.offpay.io.FileAppender.CachePolicy;

/** The durability primitive of the log and the vote. */
public interface Disk {
  /** The operating system's fdatasync. */
  Disk SYSTEM = channel -> channel.force(false);

  /** Leaves the log in the page cache, so that a throwaway group does not load the disk. */
  Disk VOLATILE =
      new Disk() {
        @Override
        public void syncData(FileChannel channel) {}

        @Override
        public CachePolicy getCachePolicy() {
          return CachePolicy.CACHE;
        }
      };

  default CachePolicy getCachePolicy() {
    return CachePolicy.BYPASS;
  }

  void syncData(FileChannel channel) throws IOException;

  /** Runs {@code write}, which ends with a sync on the disk that it receives, as one operation. */
  default void runDurableWrite(IOConsumer<Disk> write) throws IOException {
    write.accept(this);
  }
}
