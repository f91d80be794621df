package org.offpay.gateway.peers;

import static java.util.Comparator.comparingDouble;
import static org.offpay.api.wallet.GatewayList.computeMask;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which gateways phones should avoid. It has no clock, socket or thread.
 *
 * <p>A peer is <em>down</em> if it has missed four probes in a row, is stopping, or is isolated. It
 * is <em>busy</em> if its delay is far above the median. Advice can therefore move load away from a
 * few gateways, and says nothing in a general overload. A peer that has never answered is unknown,
 * and not avoided: a firewall may drop the probes.
 */
final class PeerTable {
  private static final int MAX_MISSED_COUNT = 4;

  /** The weight of a new sample in a moving average. */
  private static final double SAMPLE_WEIGHT = 0.3;

  private static final double BUSY_FACTOR = 1.5;
  private static final double BUSY_MARGIN_MILLIS = 100;

  /** The rest must be able to take their load. */
  private static final int GATEWAYS_PER_BUSY_GATEWAY = 3;

  /** A service time counts for this many rounds without an upload. */
  private static final int MAX_IDLE_ROUND_COUNT = 10;

  /** What a round concludes. */
  record Assessment(PeerStatus ownStatus, long avoidedMask, boolean isOutageGeneral) {}

  private static final class Peer {
    @Nullable PeerStatus status;
    int missedCount;
    double minRoundTripMillis = Double.MAX_VALUE;

    /** The average round trip above the minimum, which leaves out the distance. */
    double queueMillis;
  }

  private record Candidate(PeerStatus status, double queueMillis) {
    double computeDelayMillis(double defaultServiceMillis) {
      if (status.condition() == Condition.BUSY) {
        return Double.POSITIVE_INFINITY;
      }
      int serviceMillis = status.serviceMillis();
      return queueMillis
          + (serviceMillis == PeerStatus.UNKNOWN ? defaultServiceMillis : serviceMillis);
    }
  }

  private final int ownId;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private double serviceMillis = PeerStatus.UNKNOWN;
  private int idleRoundCount;

  PeerTable(int ownId) {
    this.ownId = ownId;
  }

  /** Records that each of {@code peerIds} gets a probe, and forgets all other peers. */
  void startRound(Collection<Integer> peerIds) {
    peers.keySet().retainAll(peerIds);
    peerIds.forEach(id -> peers.computeIfAbsent(id, unused -> new Peer()).missedCount++);
  }

  void recordAnswer(PeerStatus status, double roundTripMillis) {
    Peer peer = peers.get(status.gatewayId());
    if (peer != null) {
      peer.status = status;
      peer.missedCount = 0;
      peer.minRoundTripMillis = Math.min(peer.minRoundTripMillis, roundTripMillis);
      peer.queueMillis +=
          SAMPLE_WEIGHT * (roundTripMillis - peer.minRoundTripMillis - peer.queueMillis);
    }
  }

  /** Returns whether the peer has answered one of the latest probes. */
  boolean isAnswering(int peerId) {
    Peer peer = peers.get(peerId);
    return peer != null && peer.status != null && peer.missedCount < MAX_MISSED_COUNT;
  }

  /** Ends a round, in which this gateway's uploads took {@code roundServiceMillis}. */
  Assessment finishRound(Condition condition, int roundServiceMillis) {
    updateServiceTime(roundServiceMillis);
    List<Candidate> answering = new ArrayList<>();
    long silentMask = 0;
    for (Map.Entry<Integer, Peer> entry : peers.entrySet()) {
      PeerStatus status = entry.getValue().status;
      if (status != null && isAnswering(entry.getKey())) {
        answering.add(new Candidate(status, entry.getValue().queueMillis));
      } else if (status != null && condition != Condition.ISOLATED) {
        silentMask |= computeMask(entry.getKey());
      }
    }
    long ownMask = computeMask(ownId);
    // A slow gateway cannot time its own sockets, so it believes a majority of its peers.
    long accuserCount =
        answering.stream().filter(peer -> (peer.status().avoidedMask() & ownMask) != 0).count();
    boolean isAccused = 2 * accuserCount > answering.size();
    // This gateway's own delays are part of every round trip.
    double ownQueueMillis = answering.stream().mapToDouble(Candidate::queueMillis).min().orElse(0);
    answering.add(
        new Candidate(new PeerStatus(ownId, condition, (int) serviceMillis, 0), ownQueueMillis));

    List<Candidate> up = answering.stream().filter(PeerTable::isUp).toList();
    long upMask = combineMasks(up);
    long downMask = silentMask | (up.isEmpty() ? 0 : combineMasks(answering) & ~upMask);
    long observedMask = downMask | findBusyMask(up);
    long isolatedCount =
        answering.stream().filter(peer -> peer.status().condition() == Condition.ISOLATED).count();
    // Without probes, each gateway must assume that the others are isolated too.
    long knownPeerCount = peers.values().stream().filter(peer -> peer.status != null).count();
    return new Assessment(
        new PeerStatus(ownId, condition, (int) serviceMillis, observedMask),
        isAccused && (upMask & ~ownMask) != 0 ? downMask | ownMask : observedMask,
        2 * isolatedCount > knownPeerCount + 1);
  }

  private void updateServiceTime(int sampleMillis) {
    if (sampleMillis == PeerStatus.UNKNOWN) {
      idleRoundCount = Math.min(MAX_IDLE_ROUND_COUNT, idleRoundCount + 1);
      serviceMillis = idleRoundCount == MAX_IDLE_ROUND_COUNT ? PeerStatus.UNKNOWN : serviceMillis;
      return;
    }
    idleRoundCount = 0;
    serviceMillis +=
        (serviceMillis == PeerStatus.UNKNOWN ? 1 : SAMPLE_WEIGHT) * (sampleMillis - serviceMillis);
  }

  private static long findBusyMask(List<Candidate> up) {
    double defaultMillis =
        findMedian(
            up.stream()
                .mapToDouble(peer -> peer.status().serviceMillis())
                .filter(millis -> millis != PeerStatus.UNKNOWN));
    double medianMillis =
        findMedian(up.stream().mapToDouble(peer -> peer.computeDelayMillis(defaultMillis)));
    double maxMillis = BUSY_FACTOR * medianMillis + BUSY_MARGIN_MILLIS;
    return combineMasks(
        up.stream()
            .filter(peer -> peer.computeDelayMillis(defaultMillis) > maxMillis)
            .sorted(comparingDouble(peer -> -peer.computeDelayMillis(defaultMillis)))
            .limit(Math.max(1, up.size() / GATEWAYS_PER_BUSY_GATEWAY))
            .toList());
  }

  /** Returns the lower median, or 0 of no values. */
  private static double findMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static boolean isUp(Candidate peer) {
    Condition condition = peer.status().condition();
    return condition == Condition.SERVING || condition == Condition.BUSY;
  }

  private static long combineMasks(List<Candidate> candidates) {
    return candidates.stream()
        .mapToLong(peer -> computeMask(peer.status().gatewayId()))
        .reduce(0, (left, right) -> left | right);
  }
}
