package org.offpay.consensus.recovery;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.EntryId;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tmpfs mirror of a replica's durable state. It is written after the disk and before the vote
 * or acknowledgement that the write allows, so a disk that is not behind it has forgotten nothing.
 */
public final class RecoveryRecord implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryRecord.class);

  private final @Nullable Path file;
  private final @Nullable Path failureMarker;
  private volatile @Nullable VoterState stateAtStart;

  // Guarded by this.
  private @Nullable FileChannel channel;
  private VoterState voterState = VoterState.INITIAL;
  private EntryId logTail;
  private EntryId snapshotTail;

  /** Opens the record without changing it. {@code file} is null on a machine without tmpfs. */
  public RecoveryRecord(@Nullable Path file, EntryId logTail, EntryId snapshotTail)
      throws IOException {
    this.file = file;
    this.stateAtStart = file == null ? null : readState(file);
    this.channel = file == null ? null : FileIo.openOrCreate(file);
    this.failureMarker = file == null ? null : Path.of(file + ".failed");
    this.logTail = logTail;
    this.snapshotTail = snapshotTail;
  }

  /** Returns whether the replica has failed since its files were last verified completely. */
  public boolean hasFailureMarker() {
    return failureMarker != null && Files.exists(failureMarker);
  }

  /** The marker is in tmpfs because the disk of a failed replica may refuse writes. */
  public void setFailureMarker(boolean hasFailed) throws IOException {
    if (failureMarker == null) {
      return;
    }
    if (hasFailed) {
      Files.write(failureMarker, new byte[0]);
    } else {
      Files.deleteIfExists(failureMarker);
    }
  }

  /** Returns the last entry that is durable in the log or in a snapshot. */
  public synchronized EntryId getDurableTail() {
    return EntryId.max(logTail, snapshotTail);
  }

  public synchronized void setLogTail(EntryId lastEntryId) throws IOException {
    logTail = lastEntryId;
    writeRecord();
  }

  public synchronized void setSnapshotTail(EntryId lastEntryId) throws IOException {
    snapshotTail = lastEntryId;
    writeRecord();
  }

  /** Returns whether the file has been deleted, as systemd-logind does at a user's last logout. */
  public boolean isFileMissing() {
    return file != null && Files.notExists(file);
  }

  /** Writes the record to a newly opened file. Call it only once the replica's state is trusted. */
  public synchronized void rewriteFile() throws IOException {
    if (file != null) {
      close();
      channel = FileIo.openOrCreate(file);
      writeRecord();
    }
  }

  public boolean hasStateAtStart() {
    return stateAtStart != null;
  }

  /**
   * Compares the disk with {@code state} from now on, as if the previous process had recorded it.
   */
  public void setStateAtStart(VoterState state) {
    stateAtStart = state;
  }

  /** Sets the state that the next write includes. The record is not written: it may be ahead. */
  synchronized void initializeVoterState(VoterState state) {
    voterState = state;
  }

  synchronized void setVoterState(VoterState state) throws IOException {
    voterState = state;
    writeRecord();
  }

  /** Returns what the previous process recorded, or null after a reboot. */
  @Nullable VoterState getStateAtStart() {
    return stateAtStart;
  }

  /**
   * Raises the floor of {@code state} to the durable tail: Raft votes for no shorter log either.
   */
  VoterState includeDurableTail(VoterState state) {
    return state.withFloor(EntryId.max(state.floor(), getDurableTail()));
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void writeRecord() throws IOException {
    if (channel != null) {
      includeDurableTail(voterState).writeFile(channel);
    }
  }

  private static @Nullable VoterState readState(Path file) throws IOException {
    try {
      return VoterState.readFile(file);
    } catch (CorruptStorageException e) {
      logger.warn("Ignoring a recovery record: {}", e.getMessage());
      return null;
    }
  }
}
