package org.offpay.consensus.recovery;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.format.Members;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;

/** The durable term, vote and recovery floor of a replica, mirrored to its recovery record. */
public final class VoteStore implements RaftMetaStorage, Closeable {
  private final Path file;
  private final RecoveryRecord record;
  private final Disk disk;
  private final FailureHandler failureHandler;
  private volatile VoterState state;
  private volatile FileChannel channel;

  public VoteStore(Path file, RecoveryRecord record, Disk disk, FailureHandler failureHandler)
      throws IOException {
    this.state = Objects.requireNonNullElse(VoterState.readFile(file), VoterState.INITIAL);
    this.file = file;
    this.channel = FileIo.openOrCreate(file);
    this.record = record;
    this.disk = disk;
    this.failureHandler = failureHandler;
    record.initializeVoterState(state);
    // The previous process may have stopped between a write and its sync.
    channel.force(true);
    DurableFiles.syncParent(file);
  }

  /** Returns why the replica must ask the other members before it takes part, if it must. */
  public Optional<String> findRecoveryCause() {
    VoterState recorded = record.getStateAtStart();
    if (record.getDurableTail().equals(EntryId.NONE)) {
      return Optional.of("its disk is empty");
    } else if (recorded == null) {
      return Optional.of("it has no recovery record, as after a reboot");
    } else if (record.includeDurableTail(state).isBehind(recorded)) {
      return Optional.of("its disk is behind its recovery record");
    } else if (!hasReachedFloor()) {
      return Optional.of("its previous recovery is unfinished");
    }
    return Optional.empty();
  }

  /** Returns the highest entry that this replica is known to have held or promised to protect. */
  public EntryId getPromisedTail() {
    VoterState recorded = record.getStateAtStart();
    EntryId onDisk = record.includeDurableTail(state).floor();
    return recorded == null ? onDisk : EntryId.max(onDisk, recorded.floor());
  }

  /** Returns what the recovery record mirrors. */
  public VoterState getPromises() {
    return record.includeDurableTail(state);
  }

  public EntryId getFloor() {
    return state.floor();
  }

  public boolean hasReachedFloor() {
    return !record.getDurableTail().isBehind(state.floor());
  }

  /**
   * Persists the result of a recovery. It counts as a vote for {@code localNodeId} in the highest
   * known term, so Raft itself refuses appends from earlier terms and any vote up to that term.
   */
  public synchronized void saveFloor(long term, EntryId floor, int localNodeId) throws IOException {
    VoterState recorded = Objects.requireNonNullElse(record.getStateAtStart(), state);
    long highestTerm = Math.max(term, Math.max(state.term(), recorded.term()));
    saveState(new VoterState(highestTerm, localNodeId, floor));
  }

  /** Rewrites a damaged file from memory, and returns whether it did. */
  public synchronized boolean repairFile() throws IOException {
    if (state.equals(VoterState.INITIAL) || !DurableFiles.repairFile(file, state.encode())) {
      return false;
    }
    channel.close();
    channel = FileIo.openOrCreate(file);
    return true;
  }

  @Override
  public long getTerm() {
    return state.term();
  }

  @Override
  public PeerId getVotedFor() {
    int nodeId = state.votedNodeId();
    return nodeId == VoterState.NO_VOTE ? PeerId.emptyPeer() : Members.toPeer(nodeId);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId peer) {
    return setTermAndVotedFor(getTerm(), peer);
  }

  /**
   * A voter stores a candidate's term, and then its vote. The first write already rules out any
   * vote in that term after a restart, so the second needs no fsync.
   */
  @Override
  public synchronized boolean setTermAndVotedFor(long term, PeerId peer) {
    if (term == state.term() && state.votedNodeId() == VoterState.UNRECORDED_VOTE) {
      return true;
    }
    int nodeId = peer.isEmpty() ? VoterState.UNRECORDED_VOTE : Members.toNodeId(peer);
    return failureHandler.runOrFail(() -> saveState(new VoterState(term, nodeId, state.floor())));
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void saveState(VoterState newState) throws IOException {
    disk.runDurableWrite(
        targetDisk -> {
          newState.writeFile(channel);
          targetDisk.syncData(channel);
        });
    record.setVoterState(newState);
    state = newState;
  }
}
