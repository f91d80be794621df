package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.State;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.GroupStatus;
import org.offpay.consensus.Membership;
import org.offpay.consensus.Proposal;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.consensus.ReplicatedStateMachine;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.health.ReplicaHealth;
import org.offpay.consensus.health.Slowness;
import org.offpay.consensus.jraft.JraftNode;
import org.offpay.consensus.jraft.JraftOptions;
import org.offpay.consensus.jraft.MessageSender;
import org.offpay.consensus.leader.Followers;
import org.offpay.consensus.leader.LeadershipBalancer;
import org.offpay.consensus.leader.MembershipReconciler;
import org.offpay.consensus.leader.ProgressWatchdog;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.consensus.recovery.MemberReport;
import org.offpay.consensus.recovery.RecoveryRounds;
import org.offpay.consensus.recovery.StateQuery;
import org.offpay.consensus.recovery.VoteStore;
import org.offpay.consensus.snapshot.SnapshotIntegrity;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica while it takes part in Raft: the library's node and everything around it. */
final class ActiveReplica<P extends Proposal> {
  private static final Logger logger = LoggerFactory.getLogger(ActiveReplica.class);

  private final ReplicaContext context;
  private final ReplicaStorage storage;
  private final ReplicatedStateMachine<P> stateMachine;
  private final JraftNode node;
  private final Followers followers = new Followers();
  private final CatchUpTracker catchUp = new CatchUpTracker();
  private final ProgressWatchdog watchdog = new ProgressWatchdog();
  private final PendingProposals<P> proposals;
  private final ReadIndexBatcher reads;
  private final StateMachineDriver<P> driver;
  private final ElectionFilter electionFilter;
  private final LeaderCrashDetector crashDetector;
  private final ReplicaHealth health;
  private final InboundMessages inbound;
  private final LeadershipBalancer balancer;
  private final MembershipReconciler reconciler;
  private final SnapshotScheduler snapshots;
  private final int latestEntryFormat;

  /** As of the last periodic check, to keep the library's locks off the proposal path. */
  private volatile Members members = Members.NONE;

  private volatile boolean isPreferredLeader;

  ActiveReplica(
      ReplicaContext context, ReplicaStorage storage, ReplicatedStateMachine<P> stateMachine) {
    this.context = context;
    this.storage = storage;
    this.stateMachine = stateMachine;
    latestEntryFormat = stateMachine.getLatestEntryFormat();
    int groupId = context.options().groupId();
    node = new JraftNode(groupId, context.host().nodeId());
    proposals = new PendingProposals<>(node);
    reads = new ReadIndexBatcher(node);
    driver = new StateMachineDriver<>(context, stateMachine, proposals);
    health =
        new ReplicaHealth(
            context.channel(),
            context.disk(),
            context.host().relayedGatewayShare(),
            context.host().gatewayRoundTripMillis());
    electionFilter = new ElectionFilter(context.host().nodeId(), node, storage.getVotes(), health);
    crashDetector = new LeaderCrashDetector(context, node, this::getMembers);

    inbound = new InboundMessages(context, node, storage, electionFilter, catchUp);
    balancer =
        new LeadershipBalancer(groupId, node, followers, health, context.host().loadExchange());
    reconciler = new MembershipReconciler(groupId, node, followers, balancer);
    snapshots = new SnapshotScheduler(context, node, stateMachine);
  }

  /** The library uses {@code initialMembers} only until the log holds a configuration. */
  void start(Members initialMembers, Membership desired) throws IOException {
    members = initialMembers;
    MessageSender sender =
        new OutboundMessages(context, electionFilter, followers, health, storage);
    JraftOptions options =
        new JraftOptions(sender, context.messageThread(), this::hasQuorumRespondedWithin, health);
    options.setServiceFactory(storage);
    options.setFsm(driver);
    stateMachine.setSharedFileSource(storage.getFetcher());
    options.setInitialConf(new Configuration(initialMembers.getCurrentPeers()));
    node.start(options);
    if (desired.getPreferredLeaderId() != context.host().nodeId()) {
      electionFilter.deferFirstElection();
    }
  }

  void stop() throws InterruptedException {
    context.host().loadExchange().recordRole(context.options().groupId(), false);
    node.stop();
    ReplicaUnavailableException error =
        PendingProposals.createNotLeaderError("the replica has stopped");
    failRequests(error);
    snapshots.failAll(error);
  }

  /** Called once per heartbeat interval. It does no disk access. */
  void runPeriodicChecks(Membership desired) {
    members = Members.from(node.getLatestConfiguration());
    isPreferredLeader = desired.getPreferredLeaderId() == context.host().nodeId();
    Set<Integer> fasterMemberIds =
        health.checkMembers(members, isPreferredLeader || holdsLeadership());
    if (stateMachine.hasStalledRead()) {
      health.recordSlowness(Slowness.READS);
      fasterMemberIds = Set.copyOf(members.getAllIds());
    }
    if (!holdsLeadership()) {
      failRequests(PendingProposals.createNotLeaderError("the replica lost its leadership"));
    }
    checkProgress();
    // A transfer would suspend proposals until the appends have arrived.
    boolean isTransmitting =
        health.getTransmission().getMillis(listOtherMembers())
            > JraftOptions.ELECTION_TIMEOUT_MILLIS;
    balancer.checkLeadership(
        getAppliedIndex(),
        fasterMemberIds,
        isTransmitting ? context.host().nodeId() : desired.getPreferredLeaderId());
    if (isLeader()) {
      reconciler.reconcileMembers(members, desired);
    }
    if (isLeader() && !storage.getIntegrity().isComplete()) {
      balancer.resignLeadership("its snapshot is damaged or incomplete");
    }
    storage
        .getFetcher()
        .startIfDue(this::listSourceIds, context.workers(), context.failureHandler());
    storage.getSnapshots().releaseExpiredLeases();
    long snapshotIndex = storage.getSnapshots().getLastEntryId().index();
    snapshots.checkTriggers(
        driver.getReplayCost(context.options().snapshotLogBytes()),
        followers.listResponsive().stream().anyMatch(peer -> peer.matchIndex() < snapshotIndex));
  }

  /** Ends a stalled leadership if the other members can elect one of themselves. */
  private void checkProgress() {
    long term = storage.getVotes().getTerm();
    watchdog.addSample(holdsLeadership(), getAppliedIndex(), node.getLastIndex());
    health.getTransmission().addSample(holdsLeadership(), getAppliedIndex());
    OptionalLong requestMillis = health.findOtherMajorityMillis();
    // If their disks are slow too, the others would commit no sooner.
    long allowanceMillis = 2 * requestMillis.orElse(0);
    if (requestMillis.isPresent()
        && watchdog.isStalled(
            allowanceMillis + health.getTransmission().getMillis(listOtherMembers()))
        && !electionFilter.isAbandoned(term)
        && followers.listResponsive(JraftOptions.ELECTION_TIMEOUT_MILLIS).stream()
            .anyMatch(follower -> follower.matchIndex() >= node.getCommitIndex())) {
      electionFilter.abandonTerm(term, allowanceMillis);
      health.recordSlowness(Slowness.NO_PROGRESS);
      logger.warn(
          "The leader of group {} steps down: it has applied no entry for {} ms",
          context.options().groupId(),
          watchdog.getStallMillis());
    }
  }

  private List<Integer> listOtherMembers() {
    return members.getAllIds().stream().filter(id -> id != context.host().nodeId()).toList();
  }

  boolean isLeader() {
    return driver.getLeaderTerm() != 0 && node.isLeader(false);
  }

  /** Unlike {@link #isLeader}, this is true from the election until a transfer has succeeded. */
  boolean holdsLeadership() {
    State state = node.getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  OptionalInt getLeaderId() {
    return node.findLeaderId();
  }

  /** See {@link RaftGroup#getLeaderId}. */
  OptionalInt findExpectedLeaderId() {
    OptionalInt localId = OptionalInt.of(context.host().nodeId());
    State state = node.getNodeState();
    if (state == State.STATE_LEADER || state == State.STATE_CANDIDATE) {
      return localId;
    }
    OptionalInt leaderId = getLeaderId();
    return leaderId.isEmpty() || leaderId.equals(localId) ? balancer.findSuccessorId() : leaderId;
  }

  Members getMembers() {
    return members;
  }

  long getSyncMillis() {
    return health.getSyncMillis();
  }

  /** Returns the members from which to fetch files. The leader has most to do, so it is last. */
  List<Integer> listSourceIds() {
    OptionalInt leaderId = getLeaderId();
    return members.getAllIds().stream()
        .sorted(Comparator.comparing(nodeId -> leaderId.equals(OptionalInt.of(nodeId))))
        .toList();
  }

  int getCommonEntryFormat() {
    int format = latestEntryFormat;
    if (storage.getVotes().getTerm() >= RecoveryRounds.EXPORT_ONLY_TERM) {
      // A returning member of release 0.6.0 must fail on the log, because it would serve clients.
      return format;
    }
    for (int nodeId : members.getAllIds()) {
      if (nodeId != context.host().nodeId()) {
        format = Math.min(format, followers.getLatestEntryFormat(nodeId, driver.getLeaderTerm()));
      }
    }
    return format;
  }

  void proposeEntry(ByteBuffer data, P proposal) {
    watchdog.recordProposal();
    proposals.submitProposal(data, proposal, driver.getLeaderTerm());
  }

  CompletableFuture<Long> awaitReadIndex() {
    return reads.awaitReadIndex();
  }

  CompletableFuture<Void> takeSnapshot() {
    return snapshots.requestSnapshot();
  }

  void handleDisconnect(Identity caller) {
    crashDetector.handleDisconnect(caller);
  }

  ByteBuffer answerProbe(int requesterId) {
    return health.answerProbe(requesterId);
  }

  void resignLeadership() {
    balancer.resignLeadership("a transfer was requested");
  }

  CompletableFuture<ByteBuffer> handleMessage(RequestHeader header, ByteBuf body)
      throws IOException {
    return inbound
        .handleMessage(header, body)
        .thenApply(
            message -> {
              boolean acceptsLeadership =
                  isCaughtUp()
                      && balancer.acceptsLeadership()
                      && context.isHostReady().getAsBoolean()
                      && storage.getIntegrity().isComplete();
              return new RaftResponse(
                      getAppliedIndex(), acceptsLeadership, latestEntryFormat, message)
                  .encode();
            });
  }

  /** For a recovery, it flushes the log: an entry in memory may already have the sender's ack. */
  MemberReport createReport(int senderId, StateQuery query) {
    // The library cannot withdraw an acknowledgement, so one that was lost ends the term.
    followers
        .removeIfAhead(senderId, query.lastIndex())
        .filter(lost -> holdsLeadership() && lost.term() == storage.getVotes().getTerm())
        .filter(lost -> lost.matchIndex() > node.getCommitIndex())
        .ifPresent(lost -> node.endTerm(lost.term()));
    EntryId tail =
        query.purpose() == StateQuery.Purpose.REPORT ? node.flushLog() : storage.getDurableTail();
    ConfigurationEntry configuration = node.getLatestConfiguration();
    return new MemberReport(
        storage.getVotes().getTerm(),
        tail,
        EntryId.max(tail, storage.getVotes().getFloor()),
        Members.from(configuration),
        !configuration.isEmpty() && configuration.getId().getIndex() <= node.getCommitIndex());
  }

  GroupStatus getStatus() {
    // A distant replica that is not meant to lead is a choice of placement, not a fault.
    Optional<Slowness> slowness =
        health.findSlowness().filter(cause -> cause != Slowness.NETWORK || isPreferredLeader);
    VoteStore votes = storage.getVotes();
    long appliedIndex = getAppliedIndex();
    long commitIndex = node.getCommitIndex();
    return new GroupStatus(
        context.options().groupId(),
        getRole(),
        votes.getTerm(),
        getLeaderId(),
        Members.from(node.getLatestConfiguration()).getAllIds(),
        node.getLastIndex(),
        commitIndex,
        appliedIndex,
        storage.getSnapshots().getLastEntryId().index(),
        isCaughtUp(),
        List.of(),
        slowness,
        describeProblem(slowness),
        health.getSyncMillis(),
        storage.getIntegrity().countMissingBytes());
  }

  private String describeProblem(Optional<Slowness> slowness) {
    String downloadState = storage.getSnapshots().getDownloadState();
    if (!downloadState.isEmpty() && !isCaughtUp()) {
      return downloadState;
    }
    VoteStore votes = storage.getVotes();
    if (!votes.hasReachedFloor()) {
      return "the replica waits for a leader whose log reaches its recovery floor, "
          + votes.getFloor();
    }
    if (watchdog.isStalled(0)) {
      return "it leads, but has applied no entry for " + watchdog.getStallMillis() / 1_000 + " s";
    }
    SnapshotIntegrity integrity = storage.getIntegrity();
    String damage =
        integrity.hasDamage() ? integrity.describeDamage() : integrity.describeMissingFiles();
    return slowness
        .filter(unused -> damage.isEmpty())
        .map(cause -> "avoided as leader, because " + cause.getDescription())
        .orElse(damage);
  }

  private ReplicaRole getRole() {
    if (isLeader()) {
      return ReplicaRole.LEADER;
    }
    return node.getNodeState() == State.STATE_FOLLOWER
        ? ReplicaRole.FOLLOWER
        : ReplicaRole.CANDIDATE;
  }

  private boolean hasQuorumRespondedWithin(int timeoutMillis) {
    List<Integer> nodeIds = new ArrayList<>(List.of(context.host().nodeId()));
    followers.listResponsive(timeoutMillis).forEach(follower -> nodeIds.add(follower.nodeId()));
    return members.isQuorum(nodeIds);
  }

  private boolean isCaughtUp() {
    return isLeader()
        || (catchUp.isCaughtUp(getAppliedIndex())
            && storage.getVotes().hasReachedFloor()
            && health.hasConnectedQuorum()
            && members.contains(context.host().nodeId()));
  }

  private long getAppliedIndex() {
    return Math.max(node.getAppliedIndex(), driver.getLastDataIndex());
  }

  private void failRequests(ReplicaUnavailableException error) {
    proposals.failAll(error);
    reads.failAll(error);
  }
}
