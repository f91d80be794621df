package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import java.util.concurrent.ExecutorService;
import java.util.function.IntPredicate;

/** The library's settings. Syncs and checksums are unconditional in the storage classes. */
public final class JraftOptions extends NodeOptions {
  public static final int ELECTION_TIMEOUT_MILLIS = 800;
  public static final int HEARTBEAT_INTERVAL_MILLIS = 100;

  /** The bounds on proposals that a leader has accepted and not yet applied. */
  public static final int MAX_PENDING_PROPOSALS = 2048;

  public static final long MAX_PENDING_BYTES = 32 << 20;

  private static final int RPC_TIMEOUT_MILLIS = 3_000;

  private final MessageSender sender;
  private final IntPredicate hasQuorumRespondedWithinMillis;
  private final MeasuredDelays delays;

  public JraftOptions(
      MessageSender sender,
      ExecutorService messageThread,
      IntPredicate hasQuorumRespondedWithinMillis,
      MeasuredDelays delays) {
    this.delays = delays;
    this.hasQuorumRespondedWithinMillis = hasQuorumRespondedWithinMillis;
    this.sender = sender;
    setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
    setRpcDefaultTimeout(RPC_TIMEOUT_MILLIS);
    setCatchupMargin(256);
    setTimerPoolSize(1);
    setRpcProcessorThreadPoolSize(1);
    setAppendEntriesExecutors(
        new DefaultFixedThreadsExecutorGroup(new ExecutorService[] {messageThread}));
    setSnapshotUri("injected"); // Any value enables snapshots.
    setSnapshotIntervalSecs(0);

    RaftOptions raft = getRaftOptions();
    raft.setMaxElectionDelayMs(ELECTION_TIMEOUT_MILLIS);
    raft.setElectionHeartbeatFactor(ELECTION_TIMEOUT_MILLIS / HEARTBEAT_INTERVAL_MILLIS);
    raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raft.setDisruptorBufferSize(2 * MAX_PENDING_PROPOSALS);
    raft.setApplyBatch(256);
    raft.setMaxAppendBufferSize(4 << 20);
    raft.setMaxReplicatorInflightMsgs(8);
    // A follower at this limit refuses appends, so it must exceed what can be uncommitted.
    raft.setMaxLogsInMemoryBytes(2 * MAX_PENDING_BYTES);
  }

  /** A leader sends a heartbeat only after the response to the previous one. */
  @Override
  public int getElectionTimeoutMs() {
    return super.getElectionTimeoutMs() + getRoundTripAllowanceMillis();
  }

  /**
   * A leader steps down when its lease ends. The library counts the lease from when a request was
   * sent, so round trips of half a lease end it although responses keep arriving. This counts it
   * from their arrival instead. Reads never rely on the lease.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    int leaseMillis = super.getLeaderLeaseTimeoutMs() + getRoundTripAllowanceMillis();
    return hasQuorumRespondedWithinMillis.test(leaseMillis)
        ? RPC_TIMEOUT_MILLIS + getRoundTripAllowanceMillis()
        : leaseMillis;
  }

  MeasuredDelays getDelays() {
    return delays;
  }

  private int getRoundTripAllowanceMillis() {
    return (int) delays.getRoundTripMillis();
  }

  MessageSender getSender() {
    return sender;
  }
}
