package org.offpay.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.google.protobuf.Message;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.log.JraftLogStorage;
import org.offpay.consensus.log.SegmentedLog;
import org.offpay.consensus.recovery.RecoveryRecord;
import org.offpay.consensus.recovery.VoteStore;

/** Pins what {@link JraftInternals} assumes, on a node whose own timers never fire. */
class JraftInternalsTest {
  private final Queue<Message> sentMessages = new ConcurrentLinkedQueue<>();
  private final JraftNode node = new JraftNode(0, 1);
  private List<Closeable> files = List.of();
  @TempDir Path directory;

  @AfterEach
  void stopNode() throws InterruptedException {
    node.stop();
    IOUtils.closeQuietly(files);
  }

  @Test
  void readFrom_soleMember_givesTheComponentsThatCommitAndApply() throws IOException {
    JraftInternals internals = startNode(1);

    await().until(() -> internals.applier().getLastAppliedIndex() == 1);

    assertThat(internals.ballotBox().getLastCommittedIndex()).isEqualTo(1);
    assertThat(internals.log().getLastLogId(true).getIndex()).isEqualTo(1);
  }

  /**
   * A follower refuses a proposal on that thread, and {@link JraftThreads} runs the callback there.
   */
  @Test
  void isProposalThread_threadThatTakesProposals_isRecognized() throws IOException {
    startNode(1, 2);
    CompletableFuture<Thread> thread = new CompletableFuture<>();

    node.apply(new Task(ByteBuffer.allocate(1), status -> thread.complete(Thread.currentThread())));

    assertThat(JraftInternals.isProposalThread(thread.join())).isTrue();
    assertThat(JraftInternals.isProposalThread(Thread.currentThread())).isFalse();
  }

  @Test
  void runElectionTimer_follower_startsPreVoteOnlyAfterTheLeaseIsExpired() throws IOException {
    JraftInternals internals = startNode(1, 2);
    internals.runElectionTimer();
    assertThat(sentMessages).isEmpty();

    assertThat(node.hasHeardLeaderWithin(TimeUnit.HOURS.toMillis(1))).isTrue();
    internals.expireLeaderLease();
    assertThat(node.hasHeardLeaderWithin(TimeUnit.HOURS.toMillis(1))).isFalse();
    internals.runElectionTimer();

    assertThat(sentMessages)
        .singleElement()
        .matches(message -> ((RequestVoteRequest) message).getPreVote());
  }

  private JRaftServiceFactory createStorage() throws IOException {
    SegmentedLog log = new SegmentedLog(directory.resolve("log"), 1 << 20, Disk.SYSTEM);
    log.load(0, entry -> {});
    RecoveryRecord record = new RecoveryRecord(null, EntryId.NONE, EntryId.NONE);
    VoteStore votes = new VoteStore(directory.resolve("vote"), record, Disk.SYSTEM, cause -> {});
    files = List.of(log, votes);
    return new DefaultJRaftServiceFactory() {
      @Override
      public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new JraftLogStorage(log, List.of(), record::setLogTail, cause -> {});
      }

      @Override
      public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        return votes;
      }
    };
  }

  private JraftInternals startNode(Integer... memberIds) throws IOException {
    JraftOptions options =
        new JraftOptions(
            (peerId, request, callback, timeoutMillis) -> sentMessages.add(request),
            ForkJoinPool.commonPool(),
            timeoutMillis -> true,
            MeasuredDelays.NONE);
    options.setElectionTimeoutMs((int) TimeUnit.DAYS.toMillis(1));
    options.setServiceFactory(createStorage());
    options.setSnapshotUri(null);
    options.setInitialConf(new Configuration(Members.of(List.of(memberIds)).getCurrentPeers()));
    options.setFsm(
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            entries.forEachRemaining(entry -> {});
          }
        });
    node.start(options);
    return JraftInternals.readFrom(node);
  }
}
