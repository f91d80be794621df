package org.offpay.consensus;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.offpay.ledgerclient.admin.RecoveryConsent;

/**
 * The local replica of one Raft group. Thread-safe; only {@link #close} blocks.
 *
 * @param <P> the leader-side attachment of an entry
 */
public interface RaftGroup<P extends Proposal> extends AutoCloseable {
  /** The largest entry that {@link #proposeEntry} accepts. */
  int MAX_ENTRY_BYTES = 8 << 20;

  /** The version of the entry format that every member reads. */
  int FIRST_ENTRY_FORMAT = 1;

  /**
   * Appends the remaining bytes of the array-backed {@code data} to the log. The group keeps the
   * buffer without copying it, so the caller must not modify it afterwards.
   */
  void proposeEntry(ByteBuffer data, P proposal);

  /**
   * Completes with a read index once a majority has confirmed that this replica leads and it has
   * applied every entry committed before this call. Concurrent calls share one round trip. Fails
   * with {@link ReplicaUnavailableException} on other replicas. May complete on any thread,
   * including a network thread.
   */
  CompletableFuture<Long> awaitReadIndex();

  /**
   * Returns the data of an entry, or nothing if the log has been compacted past it. An entry of
   * Raft itself has no bytes. May block on the disk.
   *
   * @param index at most a result of this replica's {@link #awaitReadIndex}
   */
  Optional<ByteBuffer> readCommittedEntry(long index);

  /** True between {@code onLeaderStart} and {@code onLeaderStop}. A hint, not a lease. */
  boolean isLeader();

  /**
   * Returns the node that this replica believes to lead, or to be about to: itself as a candidate,
   * or its successor during a transfer. Clients then need not try a replica that may be slow.
   */
  OptionalInt getLeaderId();

  /**
   * Returns the highest Unix time that a majority of the members' clocks is known to have reached,
   * or 0 if it is unknown. It is current only on the leader, and a later call or another leader may
   * return less.
   */
  long getMajorityTimeMillis();

  /**
   * Returns the highest entry format that every member has reported in this leader's term, so that
   * a rolling upgrade proposes nothing that an older member cannot apply. An export-only group uses
   * the latest format of this replica, which excludes older members.
   */
  int getCommonEntryFormat();

  GroupStatus getStatus();

  /**
   * Sets the desired membership. Call it on every replica: whichever leads converges to it, one
   * member at a time. It must keep at least one current member, through which the new ones find the
   * group.
   */
  void setDesiredMembership(Membership membership);

  /**
   * Hands leadership to the most up-to-date follower, as before a planned stop. Completes when this
   * replica no longer leads; fails if no follower took over.
   */
  CompletableFuture<Void> transferLeadership();

  /** Saves a snapshot and compacts the log now. */
  CompletableFuture<Void> takeSnapshot();

  /**
   * Returns the {@code FileChecksum} of each file of the latest snapshot to which {@code directory}
   * has a hard link of the same name. May block on the disk.
   */
  Map<String, Long> findChecksums(Path directory);

  /** Returns the operator's consent that would end this replica's wait, if there is one. */
  Optional<RecoveryConsent> findAwaitedConsent();

  /** Ends the wait for {@code consent}, and returns false if the replica does not wait for it. */
  boolean grantConsent(RecoveryConsent consent);

  /** Returns whether the group has had {@link RecoveryConsent#EXPORT_ONLY}, which is permanent. */
  boolean isExportOnly();

  /** Returns the duration of the recent fsyncs, without taking the library's locks. */
  long getSyncMillis();

  /** Begins a planned stop, which a reboot may follow. {@link #close} waits for its end. */
  void startShutdown();

  /** Stops the replica and keeps its data. */
  @Override
  void close();
}
