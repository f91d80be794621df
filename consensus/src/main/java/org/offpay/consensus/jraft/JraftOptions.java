package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import java.util.concurrent.ExecutorService;

/** The library's settings. Syncs and checksums are unconditional in the storage classes. */
public final class JraftOptions extends NodeOptions {
  public static final int ELECTION_TIMEOUT_MILLIS = 800;
  public static final int HEARTBEAT_INTERVAL_MILLIS = 100;

  /** The bounds on proposals that a leader has accepted and not yet applied. */
  public static final int MAX_PENDING_PROPOSALS = 2048;

  public static final long MAX_PENDING_BYTES = 32 << 20;

  private final MessageSender sender;

  public JraftOptions(MessageSender sender, ExecutorService messageThread) {
    this.sender = sender;
    setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
    setRpcDefaultTimeout(3_000);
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

  MessageSender getSender() {
    return sender;
  }
}
