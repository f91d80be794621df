package org.offpay.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The application state of one replica. It starts empty; the group loads the latest snapshot, if
 * any, and applies the entries after it.
 *
 * <p>Calls never overlap and each happens before the next, except where stated. An exception from
 * {@link #applyEntry} or {@link #finishBatch} stops the replica.
 *
 * @param <P> the leader-side attachment of an entry
 */
public interface ReplicatedStateMachine<P extends Proposal> extends SnapshotFormat {
  /**
   * Returns the highest version of the entry format that {@link #applyEntry} reads. It is constant,
   * and is called on any thread.
   */
  default int getLatestEntryFormat() {
    return RaftGroup.FIRST_ENTRY_FORMAT;
  }

  /**
   * Applies a committed entry.
   *
   * @param index the log index; it increases, with gaps
   * @param data an array-backed buffer whose bytes must not be modified
   * @param proposal the attachment if this replica proposed the entry and has not failed it
   */
  void applyEntry(long index, ByteBuffer data, @Nullable P proposal);

  /** Called after each run of consecutive {@link #applyEntry} calls. */
  default void finishBatch() {}

  /**
   * Called on another thread before {@link #saveSnapshot}, while entries are still applied. It may
   * block, to do in small steps what would otherwise pause the replica.
   */
  default void prepareSnapshot() {}

  /**
   * Captures the state as of the last applied entry before returning, and writes it to the empty
   * {@code directory} in the background. Subdirectories are allowed.
   *
   * <p>Once the future completes the files must never change, so immutable files may be hard links.
   * The group verifies and fsyncs each file that the previous snapshot does not hold under the same
   * name, and sends a follower only the files whose content it lacks.
   *
   * @return the {@code FileChecksum} values that are already known, by path in {@code directory}
   */
  CompletableFuture<Map<Path, Long>> saveSnapshot(Path directory);

  /**
   * Replaces the whole state with the snapshot in {@code directory}. The directory is deleted after
   * a later snapshot: hard-link its files, and never modify them.
   */
  void loadSnapshot(Path directory) throws IOException;

  /** Called once, before the first {@link #loadSnapshot}. */
  default void setSharedFileSource(SharedFileSource source) {}

  /** This replica leads {@code term} and has applied every entry of earlier terms. */
  void onLeaderStart(long term);

  /** This replica no longer leads. */
  void onLeaderStop();

  /**
   * Verifies the application's files that are in no snapshot. Called periodically on another
   * thread.
   *
   * @param rateLimiter must get the size of each read; it blocks, and throws when the replica stops
   */
  default void scrubFiles(LongConsumer rateLimiter) {}

  /**
   * Returns whether disk reads are blocked or very slow, so that another member should lead. Called
   * on another thread, which it must not block.
   */
  default boolean hasStalledRead() {
    return false;
  }

  /**
   * Returns false to decline transfers of leadership. The replica can still win an election. Called
   * on another thread, which it must not block.
   */
  default boolean acceptsLeadership() {
    return true;
  }

  /** The replica has stopped after a disk or state machine error. Called once, on any thread. */
  default void onFailure(Throwable cause) {}
}
