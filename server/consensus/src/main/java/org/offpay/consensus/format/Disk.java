package org.offpay.consensus.format;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** The durability primitive of the log and the vote. */
public interface Disk {
  /** The operating system's fdatasync. */
  Disk SYSTEM = channel -> channel.force(false);

  void syncData(FileChannel channel) throws IOException;
}
