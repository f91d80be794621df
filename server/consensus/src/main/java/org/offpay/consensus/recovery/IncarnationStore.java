package org.offpay.consensus.recovery;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's own incarnation and the latest that it has heard of. The file is in tmpfs: after a
 * reboot the replica learns them again from the other members. Thread-safe.
 */
public final class IncarnationStore {
  private static final Logger logger = LoggerFactory.getLogger(IncarnationStore.class);

  private record Content(long ownNumber, Incarnations known) {
    static Content readFrom(DataInput input) throws IOException {
      return new Content(input.readLong(), Incarnations.readFrom(input));
    }

    void writeTo(DataOutput output) throws IOException {
      output.writeLong(ownNumber);
      known.writeTo(output);
    }
  }

  private final int localNodeId;
  private final @Nullable Path file;
  private Content content = new Content(0, Incarnations.NONE);

  /** {@code recordFile} is null on a machine without tmpfs. */
  public IncarnationStore(int localNodeId, @Nullable Path recordFile) throws IOException {
    this.localNodeId = localNodeId;
    file = recordFile == null ? null : getFile(recordFile);
    try {
      if (file != null && Files.exists(file)) {
        content = Encoding.readChecksummed(file, Content::readFrom);
      }
    } catch (CorruptStorageException e) {
      logger.warn("Ignoring the recorded incarnations: {}", e.getMessage());
    }
  }

  public static Path getFile(Path recordFile) {
    return Path.of(recordFile + ".incarnations");
  }

  public synchronized Incarnations getKnown() {
    return content.known();
  }

  public synchronized long getOwnNumber() {
    return content.ownNumber();
  }

  /** Returns whether this node is known to have recovered with other files since. */
  public synchronized boolean isSuperseded() {
    return content.known().getNumber(localNodeId) > content.ownNumber();
  }

  /** Announces a new incarnation. The time keeps it above those that every member has forgotten. */
  public synchronized long announceNext() throws IOException {
    long number = Math.max(content.known().getNumber(localNodeId) + 1, System.currentTimeMillis());
    mergeKnown(Incarnations.of(localNodeId, number));
    return number;
  }

  public synchronized void setOwnNumber(long number) throws IOException {
    content = new Content(number, content.known());
    repairFile();
  }

  public synchronized void mergeKnown(Incarnations other) throws IOException {
    Incarnations merged = content.known().mergeWith(other);
    if (!merged.equals(content.known())) {
      content = new Content(content.ownNumber(), merged);
      repairFile();
    }
  }

  /** Writes the file unless it is current. */
  public synchronized void repairFile() throws IOException {
    if (file != null) {
      DurableFiles.repairFile(file, Encoding.encodeChecksummed(content::writeTo));
    }
  }
}
