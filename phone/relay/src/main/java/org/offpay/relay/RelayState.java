package org.offpay.relay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.relay.routing.CoverageHistory;
import org.offpay.relay.store.RelayRecord;
import org.offpay.relay.store.RelayStore;
import org.offpay.relay.store.StoredPacket;
import org.offpay.relay.store.StoredVerdict;
import org.offpay.relay.store.StoredVerdict.Relevance;

/**
 * What a relay holds, and the rules by which that changes. A carried packet leaves only by a
 * verified verdict: one on that packet, or one that is dated at or after its drop day. Neither the
 * relay's clock nor a peer's word removes it. Callers hold this object's monitor.
 */
final class RelayState {
  private static final long MAINTENANCE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(30);

  private final RelayOptions options;
  private final RelayStoreWriter log;
  private final PacketQuota quota;
  private final PacketTable packets;
  private final RelayedVerdicts verdicts;
  private final CoverageHistory coverage = new CoverageHistory();
  private BankKeys keys;
  private RelayRecord.@Nullable StoredDenyList denyList;
  private long maintainedAtMillis;
  private long latestVerdictTimeMillis;

  RelayState(RelayStore store, BankKeys trustedKeys, RelayOptions options) throws IOException {
    this.options = options;
    log = new RelayStoreWriter(store);
    quota = new PacketQuota(options.limits(), options.clock().millis());
    packets = new PacketTable(quota);
    verdicts = new RelayedVerdicts(options.limits().maxVerdictCount());
    keys = trustedKeys;
    List<RelayRecord> records = log.readRecords();
    records.forEach(this::applyRecord);
    if (records.isEmpty()) {
      log.addRecord(new RelayRecord.Keys(keys));
    }
    removeVoidVerdicts();
    runMaintenance();
  }

  RelayOptions getOptions() {
    return options;
  }

  BankKeys getKeys() {
    return keys;
  }

  PacketTable getPackets() {
    return packets;
  }

  RelayedVerdicts getVerdicts() {
    return verdicts;
  }

  CoverageHistory getCoverage() {
    return coverage;
  }

  long getTimeMillis() {
    return options.clock().millis();
  }

  /** The absolute value keeps a clock that was set back from suspending expiry. */
  long computeAgeMillis(long timeMillis) {
    return Math.abs(getTimeMillis() - timeMillis);
  }

  int computeAvailableCount(String peerId) {
    return quota.computeAvailableCount(peerId, getTimeMillis());
  }

  void addKeys(Collection<KeyCertificate> certificates, Collection<KeyRevocation> revocations) {
    BankKeys merged = keys.addKeys(options.crypto(), certificates, revocations);
    if (!merged.equals(keys)) {
      keys = merged;
      log.addRecord(new RelayRecord.Keys(merged));
      removeVoidVerdicts();
    }
  }

  void addOwnPacket(byte[] bytes) {
    StoredPacket packet =
        StoredPacket.tryCreate(bytes, null, getTimeMillis(), options.routing().copyBudget());
    if (packet == null) {
      throw new IllegalArgumentException(
          "own packet of " + bytes.length + " bytes has an unsupported length or version");
    }
    StoredVerdict known = verdicts.findVerdict(packet);
    StoredPacket held = packets.findPacket(packet.digest());
    if (known != null) {
      commitRecord(new StoredVerdict(known.verdict(), Relevance.OWN, known.issuedAtMillis()));
    } else if (held == null || !held.isOwn()) {
      commitRecord(packet);
    }
  }

  /** Returns whether the packet was new, undecided and within the quota of {@code peerId}. */
  boolean addPeerPacket(byte[] bytes, String peerId, int copyBudget) {
    int maxCopyBudget = options.routing().copyBudget() / 2;
    StoredPacket packet =
        StoredPacket.tryCreate(bytes, peerId, getTimeMillis(), Math.min(copyBudget, maxCopyBudget));
    if (packet == null || !isNeeded(packet) || computeAvailableCount(peerId) == 0) {
      return false;
    }
    commitRecord(packet);
    return true;
  }

  /** Returns whether the relay would store the packet if it had capacity. */
  boolean lacksPacket(byte[] bytes) {
    StoredPacket packet = StoredPacket.tryCreate(bytes, "", getTimeMillis(), 0);
    return packet != null && isNeeded(packet);
  }

  /**
   * A verdict that a restore may have lost must not stop its packet from reaching the bank again.
   */
  boolean addPeerVerdict(Verdict verdict, long ageMillis) {
    return !RestoreEpoch.isInDoubt(keys, verdict) && addVerdict(verdict, ageMillis);
  }

  /** Returns whether the verdict was new and signed by the bank. */
  boolean addVerdict(Verdict verdict, long ageMillis) {
    StoredVerdict known = verdicts.findVerdict(verdict.subject());
    if ((known != null && !replacesVerdict(verdict, known.verdict()))
        || !keys.verifySignature(options.crypto(), verdict)) {
      return false;
    }
    List<StoredPacket> decided = packets.removePackets(verdict.subject());
    Relevance relevance = decided.isEmpty() ? Relevance.OTHER : classifyCarried(verdict);
    if (decided.stream().anyMatch(StoredPacket::isOwn)
        || (known != null && known.relevance() == Relevance.OWN)) {
      relevance = Relevance.OWN;
    }
    commitRecord(new StoredVerdict(verdict, relevance, getTimeMillis() - ageMillis));
    return true;
  }

  /** Returns the deny list, unless its signing key has been revoked. */
  Optional<RelayRecord.StoredDenyList> findDenyList() {
    return Optional.ofNullable(denyList)
        .filter(stored -> !keys.isRevoked(KeyPurpose.SIGNING, stored.list().signingKeyId()));
  }

  /** Stores {@code list} if it supersedes the stored one and the bank signed it. */
  void addDenyList(DenyList list) {
    if (list.supersedesList(findDenyList().map(RelayRecord.StoredDenyList::list).orElse(null), keys)
        && keys.verifySignature(options.crypto(), list)) {
      commitRecord(new RelayRecord.StoredDenyList(list, getTimeMillis()));
    }
  }

  void markDelivered(StoredVerdict own) {
    if (own.equals(verdicts.findVerdict(own.verdict().subject()))) {
      commitRecord(
          new StoredVerdict(own.verdict(), classifyCarried(own.verdict()), own.issuedAtMillis()));
    }
  }

  /** Applies a change now; {@link #saveChanges} makes it durable. */
  void commitRecord(RelayRecord record) {
    applyRecord(record);
    log.addRecord(record);
  }

  void saveChanges() {
    log.saveRecords(
        1 + packets.getRows().size() + verdicts.getVerdictCount(), this::listLiveRecords);
  }

  void runMaintenanceIfDue() {
    if (computeAgeMillis(maintainedAtMillis) >= MAINTENANCE_INTERVAL_MILLIS) {
      runMaintenance();
    }
  }

  /** Its removals and renewals follow from the clock, so they need no records. */
  private void runMaintenance() {
    maintainedAtMillis = getTimeMillis();
    packets.listPackets(this::isExpired).forEach(packets::removePacket);
    long renewalMillis = options.routing().renewalInterval().toMillis();
    for (StoredPacket packet : packets.listPackets(StoredPacket::isOwn)) {
      if (computeAgeMillis(packet.storedAtMillis()) >= renewalMillis) {
        packets.putPacket(
            packet.withCopyBudget(options.routing().copyBudget(), maintainedAtMillis));
      }
    }
    long retentionMillis = options.limits().verdictRetention().toMillis();
    verdicts.removeVerdicts(
        stored ->
            stored.relevance() != Relevance.OWN
                && Math.abs(maintainedAtMillis - stored.issuedAtMillis()) >= retentionMillis);
  }

  private boolean isNeeded(StoredPacket packet) {
    return !isExpired(packet)
        && packets.findPacket(packet.digest()) == null
        && verdicts.findVerdict(packet) == null;
  }

  /** The clock may be fast, so the drop day counts only once a verdict shows that it has come. */
  private boolean isExpired(StoredPacket packet) {
    return !packet.isOwn()
        && Math.min(getTimeMillis(), latestVerdictTimeMillis) >= packet.header().getDropAtMillis();
  }

  private void applyRecord(RelayRecord record) {
    if (record instanceof StoredPacket packet) {
      // On replay: a verdict that precedes its packet had expired or been revoked by then.
      verdicts.removeVerdict(packet.header().paymentId());
      verdicts.removeVerdict(packet.digest());
      packets.putPacket(packet);
    } else if (record instanceof StoredVerdict stored) {
      packets.removePackets(stored.verdict().subject());
      verdicts.putVerdict(stored);
      latestVerdictTimeMillis =
          Math.max(latestVerdictTimeMillis, stored.verdict().decidedAtMillis());
    } else if (record instanceof RelayRecord.StoredDenyList stored) {
      denyList = stored;
    } else if (record instanceof RelayRecord.PacketRemoval removal) {
      packets.removePackets(removal.digest());
    } else {
      mergeStoredKeys(((RelayRecord.Keys) record).keys());
    }
  }

  private void mergeStoredKeys(BankKeys stored) {
    if (!stored.getBankId().equals(keys.getBankId())) {
      throw new IllegalArgumentException(
          "the relay store is for bank " + stored.getBankId() + ", expected " + keys.getBankId());
    }
    keys = stored.addKeys(options.crypto(), keys.getCertificates(), keys.getRevocations());
  }

  private void removeVoidVerdicts() {
    verdicts.removeVerdicts(
        stored ->
            keys.isRevoked(KeyPurpose.SIGNING, stored.verdict().signingKeyId())
                || RestoreEpoch.isInDoubt(keys, stored.verdict()));
  }

  private List<RelayRecord> listLiveRecords() {
    List<RelayRecord> records = new ArrayList<>();
    records.add(new RelayRecord.Keys(keys));
    findDenyList().ifPresent(records::add);
    records.addAll(packets.listPackets(packet -> true));
    verdicts.listRows(row -> true).forEach(row -> records.add(row.stored()));
    return records;
  }

  private static boolean replacesVerdict(Verdict offered, Verdict known) {
    return known.outcome() == Outcome.RETIRED && offered.outcome() != Outcome.RETIRED;
  }

  private static Relevance classifyCarried(Verdict verdict) {
    return verdict.isReceipt() ? Relevance.CARRIED : Relevance.OTHER;
  }
}
