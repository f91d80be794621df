package org.offpay.consensus.health;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.health.MemberProbe.Observation;
import org.offpay.consensus.jraft.MeasuredDelays;
import org.offpay.consensus.network.GroupChannel;

/** One replica's measurements of itself and of the other members. Thread-safe and non-blocking. */
public final class ReplicaHealth implements MeasuredDelays {
  private static final long UNREACHABLE_DELAY_MILLIS = 60_000;
  private static final long RELAY_PENALTY_MILLIS = 400;

  /** The other members need this long to connect to a replica that has just started. */
  private static final long START_UP_MILLIS = 3_000;

  /** A vote or an append can wait for the sync before its own. */
  private static final int SYNCS_PER_REQUEST = 2;

  private final GroupChannel channel;
  private final SyncTimer syncs;
  private final DoubleSupplier relayedGatewayShare;
  private final Supplier<OptionalLong> gatewayRoundTripMillis;
  private final TransmissionAllowance transmission = new TransmissionAllowance();
  private final AvoidancePolicy policy = new AvoidancePolicy();
  private final Map<Integer, MemberProbe> probes = new ConcurrentHashMap<>();
  private final long startMillis = PauseDetector.getMonotonicMillis();

  // As of the last check.
  private volatile Members members = Members.NONE;
  private volatile long roundTripMillis;
  private volatile long replicationMillis;
  private volatile boolean hasConnectedQuorum;

  public ReplicaHealth(
      GroupChannel channel,
      SyncTimer syncs,
      DoubleSupplier relayedGatewayShare,
      Supplier<OptionalLong> gatewayRoundTripMillis) {
    this.channel = channel;
    this.syncs = syncs;
    this.relayedGatewayShare = relayedGatewayShare;
    this.gatewayRoundTripMillis = gatewayRoundTripMillis;
  }

  /**
   * Probes the members, and returns those to which this replica should hand over if it leads. Call
   * it once per heartbeat interval.
   *
   * @param isLeaderOrPreferred if false, the gateways' round trip does not make this replica
   *     avoided, so that it can still replace a faulty leader
   */
  public Set<Integer> checkMembers(Members currentMembers, boolean isLeaderOrPreferred) {
    members = currentMembers;
    probeMembers();
    roundTripMillis = findMajorityValue(Observation::roundTripMillis).orElse(0);
    replicationMillis =
        findMajorityValue(ReplicaHealth::getAppendMillis).orElse(UNREACHABLE_DELAY_MILLIS);
    long nowMillis = PauseDetector.getMonotonicMillis();
    if (nowMillis - startMillis < START_UP_MILLIS) {
      return Set.of();
    }
    Map<Integer, Delays> memberDelays = new HashMap<>();
    listObservations()
        .forEach((nodeId, member) -> memberDelays.put(nodeId, member.report().delays()));
    Delays own = measureDelays(syncs.getSustainedMillis());
    return policy.compareDelays(
        isLeaderOrPreferred ? own : own.withGatewayMillis(0), memberDelays, nowMillis);
  }

  /** Answers another member's probe. In doubt it reports the slower sync, so that nobody moves. */
  public ByteBuffer answerProbe(int requesterId) {
    MemberProbe probe = probes.get(requesterId);
    MemberProbe.Report report =
        new MemberProbe.Report(
            measureDelays(syncs.getLatestMillis()),
            probe != null && probe.findObservation().isPresent());
    return ByteBuffer.wrap(Encoding.encode(report::writeTo));
  }

  public void recordSlowness(Slowness slowness) {
    policy.recordSlowness(slowness, PauseDetector.getMonotonicMillis());
  }

  /** Returns why this replica is avoided as leader, if it is. */
  public Optional<Slowness> findSlowness() {
    return policy.findSlowness(PauseDetector.getMonotonicMillis());
  }

  public TransmissionAllowance getTransmission() {
    return transmission;
  }

  /** Returns the duration of this replica's recent syncs. */
  public long getSyncMillis() {
    return syncs.getSustainedMillis();
  }

  /** Returns whether the connections reach enough members to win an election. */
  public boolean hasConnectedQuorum() {
    return hasConnectedQuorum;
  }

  @Override
  public long getRoundTripMillis() {
    return roundTripMillis;
  }

  @Override
  public long getElectionMillis() {
    long syncMillis = syncs.getLatestMillis();
    return syncMillis
        + findMajorityValue(ReplicaHealth::getRequestMillis).orElse(SYNCS_PER_REQUEST * syncMillis);
  }

  /** Returns how long {@code nodeId} may need to answer a request that waits for its disk. */
  public long getRequestMillis(int nodeId) {
    long memberMillis =
        Optional.ofNullable(probes.get(nodeId))
            .flatMap(MemberProbe::findObservation)
            .map(ReplicaHealth::getRequestMillis)
            .orElse(0L);
    // If all disks have just become slow, this replica may know that before the member reports it.
    return Math.max(memberMillis, SYNCS_PER_REQUEST * syncs.getLatestMillis());
  }

  /**
   * Returns how long a majority without this replica may need to answer a request that waits for
   * the disks, or nothing if no such majority answers.
   */
  public OptionalLong findOtherMajorityMillis() {
    return findMajorityValue(ReplicaHealth::getRequestMillis, List.of());
  }

  private void probeMembers() {
    List<Integer> connectedIds = new ArrayList<>(List.of(channel.getNodeId()));
    probes.keySet().retainAll(members.getAllIds());
    for (int nodeId : members.getAllIds()) {
      if (nodeId != channel.getNodeId()) {
        MemberProbe probe = probes.computeIfAbsent(nodeId, id -> new MemberProbe(channel, id));
        probe.probeIfDue();
        if (probe.isConnected()) {
          connectedIds.add(nodeId);
        }
      }
    }
    hasConnectedQuorum = members.isQuorum(connectedIds);
  }

  private Delays measureDelays(long syncMillis) {
    return new Delays(
        syncMillis,
        PauseDetector.PROCESS.getDelayMillis(PauseDetector.getMonotonicMillis()),
        replicationMillis,
        relayedGatewayShare.getAsDouble() > 0.5 ? RELAY_PENALTY_MILLIS : 0,
        gatewayRoundTripMillis.get());
  }

  /** Returns the lowest value that enough members stay within to form a majority with this one. */
  private OptionalLong findMajorityValue(ToLongFunction<Observation> measure) {
    return findMajorityValue(measure, List.of(channel.getNodeId()));
  }

  private OptionalLong findMajorityValue(
      ToLongFunction<Observation> measure, List<Integer> includedIds) {
    List<Map.Entry<Integer, Observation>> sorted = new ArrayList<>(listObservations().entrySet());
    sorted.sort(Map.Entry.comparingByValue(Comparator.comparingLong(measure)));
    List<Integer> nodeIds = new ArrayList<>(includedIds);
    for (Map.Entry<Integer, Observation> member : sorted) {
      nodeIds.add(member.getKey());
      if (members.isQuorum(nodeIds)) {
        return OptionalLong.of(measure.applyAsLong(member.getValue()));
      }
    }
    return OptionalLong.empty();
  }

  private Map<Integer, Observation> listObservations() {
    Map<Integer, Observation> observations = new HashMap<>();
    probes.forEach(
        (nodeId, probe) ->
            probe.findObservation().ifPresent(latest -> observations.put(nodeId, latest)));
    return observations;
  }

  /** A member that cannot connect to this replica cannot relay to it either. */
  private static long getAppendMillis(Observation member) {
    return member.report().reachesRequester()
        ? member.roundTripMillis() + member.report().delays().syncMillis()
        : UNREACHABLE_DELAY_MILLIS;
  }

  private static long getRequestMillis(Observation member) {
    return member.roundTripMillis() + SYNCS_PER_REQUEST * member.report().delays().syncMillis();
  }
}
