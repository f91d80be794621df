package org.offpay.ledgerclient;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's call to the packet copies of one node, in CBOR. The node executes each part that is
 * present. To it, a partition is a number, and records are bytes that may be concatenated.
 */
@SuppressWarnings("ArrayRecordComponent")
public record PacketCopyCall(
    @Nullable Store store, @Nullable Long deletedFileId, @Nullable Fetch fetch) {
  /** Appends {@code records}, with fsync. */
  public record Store(int partition, byte[] records) {
    private static final int MAX_BYTES = 2 << 20;

    public Store {
      if (records.length > MAX_BYTES) {
        throw new IllegalArgumentException(
            "records has " + records.length + " bytes, above the limit of " + MAX_BYTES);
      }
    }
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
   * After a fetch, {@code partitions} are those of which the node holds a file. {@code
   * minTimeMillis} is a confirmed time that has certainly passed, or 0.
   */
  public record Result(List<Integer> partitions, @Nullable CopyFile file, long minTimeMillis) {}
}
