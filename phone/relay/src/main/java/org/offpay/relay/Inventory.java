package org.offpay.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.relay.routing.CoverageHistory;
import org.offpay.relay.routing.Forwarding;
import org.offpay.relay.store.StoredPacket;
import org.offpay.relay.store.StoredVerdict;
import org.offpay.relay.wire.ContactMessage;
import org.offpay.relay.wire.ContactMessage.PacketCopy;
import org.offpay.relay.wire.ContactMessage.VerdictCopy;
import org.offpay.relay.wire.ItemIds;
import org.offpay.relay.wire.Reconciliation;

/** What a relay held when a contact began, and the queue of the items that the peer gets. */
final class Inventory {
  private static final int MAX_AGE_MINUTES = 0xffff;

  /** About 30 kB. It bounds what a dense crowd costs in a contact, unless routing is epidemic. */
  private static final int MAX_GOSSIP_COUNT = 256;

  /** Anyone can obtain these verdicts in any number, without a wallet, so they are not gossiped. */
  private static final Set<Outcome> ANONYMOUS_OUTCOMES =
      Set.of(Outcome.TAMPERED, Outcome.FORGED, Outcome.UNKNOWN_PAYEE);

  private final RelayState state;
  private final ItemIds ids;
  private final List<PacketTable.Row> packets;
  private final List<RelayedVerdicts.Row> gossipVerdicts;
  private final Reconciliation reconciliation;
  private final Queue<StoredVerdict> verdictQueue = new ArrayDeque<>();
  private final Queue<PacketDigest> packetQueue = new ArrayDeque<>();
  private final Queue<StoredVerdict> gossipQueue = new ArrayDeque<>();
  private final int localScore;
  private int peerScore;
  private int peerCapacity;
  private int withheldPacketCount;
  private int missingPacketCount;

  Inventory(RelayState state, ItemIds ids) {
    this.state = state;
    this.ids = ids;
    state.runMaintenanceIfDue();
    localScore =
        state.getOptions().routing().forwarding() == Forwarding.COLLECT
            ? CoverageHistory.ONLINE_SCORE
            : state.getCoverage().computeScore(state.getTimeMillis());
    packets = new ArrayList<>(state.getPackets().getRows());
    long gossipMillis = state.getOptions().routing().gossipDuration().toMillis();
    long nowMillis = state.getTimeMillis();
    gossipVerdicts =
        state
            .getVerdicts()
            .listRows(
                row ->
                    Math.abs(nowMillis - row.issuedAtMillis()) < gossipMillis
                        && !ANONYMOUS_OUTCOMES.contains(row.stored().verdict().outcome()));
    long[] itemIds = new long[packets.size() + gossipVerdicts.size()];
    int index = 0;
    for (PacketTable.Row row : packets) {
      itemIds[index++] = row.computeId(ids);
    }
    for (RelayedVerdicts.Row row : gossipVerdicts) {
      itemIds[index++] = ids.computeVerdictId(row.subjectPrefix());
    }
    reconciliation = new Reconciliation(itemIds);
  }

  Reconciliation getReconciliation() {
    return reconciliation;
  }

  int getCoverageScore() {
    return localScore;
  }

  /** Fills the queues, once the reconciliation is complete. */
  void planTransfer(ContactMessage.Hello peer) {
    peerScore = peer.coverageScore();
    peerCapacity = peer.acceptedPacketCount();
    queueVerdicts();
    queuePackets();
  }

  int getWithheldPacketCount() {
    return withheldPacketCount;
  }

  /** Returns how many of the peer's packets this relay neither holds nor has a verdict on. */
  int getMissingPacketCount() {
    return missingPacketCount;
  }

  boolean hasQueuedItems() {
    return !verdictQueue.isEmpty() || !packetQueue.isEmpty() || !gossipQueue.isEmpty();
  }

  /** Returns the verdicts on the peer's packets first, then packets, then gossip. */
  @Nullable ContactMessage pollItem(boolean maySendPackets) {
    if (!verdictQueue.isEmpty()) {
      return createCopy(verdictQueue.remove());
    }
    if (!maySendPackets && !packetQueue.isEmpty()) {
      return null;
    }
    PacketCopy packet = pollPacket();
    return packet != null || gossipQueue.isEmpty() ? packet : createCopy(gossipQueue.remove());
  }

  private VerdictCopy createCopy(StoredVerdict stored) {
    // Rounded up, so that a verdict cannot stay young by changing hands.
    long ageMinutes =
        TimeUnit.MILLISECONDS.toMinutes(state.computeAgeMillis(stored.issuedAtMillis())) + 1;
    return new VerdictCopy((int) Math.min(MAX_AGE_MINUTES, ageMinutes), stored.verdict());
  }

  /** Spends copy budget only now, so that a cut contact costs none for the packets still queued. */
  private @Nullable PacketCopy pollPacket() {
    for (PacketDigest digest = packetQueue.poll(); digest != null; digest = packetQueue.poll()) {
      StoredPacket packet = state.getPackets().findPacket(digest);
      if (packet == null) {
        continue;
      }
      if (peerCapacity == 0) {
        withheldPacketCount++;
        continue;
      }
      int grant = computeGrant(packet);
      if (grant > 0) {
        state.commitRecord(
            packet.withCopyBudget(packet.copyBudget() - grant, packet.storedAtMillis()));
      }
      if (grant != Forwarding.NOT_FORWARDED) {
        peerCapacity--;
        return new PacketCopy(grant, packet.bytes());
      }
    }
    return null;
  }

  /** Queues the verdicts on the peer's packets, then the recent verdicts that it lacks. */
  private void queueVerdicts() {
    Set<Integer> peerHashes = new HashSet<>();
    for (long id : reconciliation.listPeerOnlyIds()) {
      if (ItemIds.isPacket(id)) {
        missingPacketCount++;
        peerHashes.add(ItemIds.getSubjectHash(id));
        peerHashes.add(ItemIds.getDigestHash(id));
      }
    }
    Predicate<RelayedVerdicts.Row> decidesPeerPacket =
        row -> peerHashes.contains(ids.computeHash(row.subjectPrefix()));
    if (!peerHashes.isEmpty()) {
      state
          .getVerdicts()
          .listRows(decidesPeerPacket)
          .forEach(row -> verdictQueue.add(row.stored()));
    }
    missingPacketCount -= verdictQueue.size();
    boolean isEpidemic = state.getOptions().routing().forwarding() == Forwarding.EPIDEMIC;
    for (RelayedVerdicts.Row row : gossipVerdicts) {
      if (reconciliation.isMissingAtPeer(ids.computeVerdictId(row.subjectPrefix()))
          && !decidesPeerPacket.test(row)
          && (isEpidemic || gossipQueue.size() < MAX_GOSSIP_COUNT)) {
        gossipQueue.add(row.stored());
      }
    }
  }

  /** Queues own packets, then one from each source in turn, so that no source fills a contact. */
  private void queuePackets() {
    record RankedPacket(int rank, PacketDigest digest) {}
    Map<String, Integer> countsByPeer = new HashMap<>();
    List<RankedPacket> candidates = new ArrayList<>();
    for (PacketTable.Row row : packets) {
      StoredPacket packet = row.packet();
      if (computeGrant(packet) != Forwarding.NOT_FORWARDED
          && reconciliation.isMissingAtPeer(row.computeId(ids))) {
        int rank = packet.isOwn() ? 0 : countsByPeer.merge(packet.peerId(), 1, Integer::sum);
        candidates.add(new RankedPacket(rank, packet.digest()));
      }
    }
    candidates.sort(Comparator.comparingInt(RankedPacket::rank));
    candidates.forEach(candidate -> packetQueue.add(candidate.digest()));
  }

  private int computeGrant(StoredPacket packet) {
    return state
        .getOptions()
        .routing()
        .forwarding()
        .computeGrant(packet.copyBudget(), localScore, peerScore);
  }
}
