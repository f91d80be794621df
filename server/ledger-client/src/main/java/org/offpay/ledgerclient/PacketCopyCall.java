package org.offpay.ledgerclient;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's call to the packet copies of one node, in CBOR. The node executes each part that is
 * present. To it, a partition is a number, and records are bytes that may be concatenated.
 */
@SuppressWarnings("ArrayRecordComponent")
public record PacketCopyCall(
    @Nullable Store store,
    @Nullable Long deletedFileId,
    @Nullable Fetch fetch,
    @Nullable Backlog backlog) {
  /** File ids are below this bound, and random, so that a late deletion names no later file. */
  public static final long MAX_FILE_ID = 1L << 59;

  public PacketCopyCall(
      @Nullable Store store, @Nullable Long deletedFileId, @Nullable Fetch fetch) {
    this(store, deletedFileId, fetch, null);
  }

  /** Appends {@code records}, with fsync. With a {@code fileId}, they get a file of their own. */
  public record Store(int partition, byte[] records, @Nullable Long fileId) {
    private static final int MAX_BYTES = 2 << 20;

    public Store {
      if (records.length > MAX_BYTES) {
        throw new IllegalArgumentException(
            "records has " + records.length + " bytes, above the limit of " + MAX_BYTES);
      }
      if (fileId != null && (fileId < 0 || fileId >= MAX_FILE_ID)) {
        throw new IllegalArgumentException("fileId " + fileId + " is negative or too large");
      }
    }
  }

  /** The files whose packets their gateway is still deciding, which nobody else need replay yet. */
  public record Backlog(List<Long> renewedFileIds, List<Long> deletedFileIds) {
    /** That of the packets that wait for their gateway's capacity. */
    public static final int PARTITION = -2;
  }

  /** Asks for the oldest file of another partition that no gateway is replaying. */
  public record Fetch(List<Integer> excludedPartitions) {
    public Fetch {
      excludedPartitions = List.copyOf(excludedPartitions);
    }
  }

  /** A file to replay, and to delete once all of its packets are decided. */
  public record CopyFile(long id, int partition, byte[] records) {}

  /**
   * Only gateways of release 0.7.0 read more than {@code file}. After a fetch, {@code partitions}
   * are those of which the node holds a file, and {@code backlogFileIds} its files of {@link
   * Backlog#PARTITION}. {@code minTimeMillis} is 0, which to them means unknown.
   */
  public record Result(
      List<Integer> partitions,
      @Nullable CopyFile file,
      long minTimeMillis,
      List<Long> backlogFileIds) {}
}
