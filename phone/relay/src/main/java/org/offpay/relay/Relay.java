package org.offpay.relay;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.relay.store.RelayRecord;
import org.offpay.relay.store.RelayStore;
import org.offpay.relay.store.StoredPacket;
import org.offpay.relay.store.StoredVerdict;

/**
 * Stores and carries sealed packets toward the bank, and the bank's verdicts back. It works
 * offline; {@code Uploader} has the calls to the bank. Safe for concurrent use. A change is durable
 * when its method returns, and a storage failure is an {@link UncheckedIOException}.
 *
 * <p>A {@code peerId} is the peer's link address. It selects a quota and is not trusted otherwise.
 */
public final class Relay {
  private final RelayState state;

  /** Opens the relay in {@code store}. {@code keys} pins the bank's root key. */
  public Relay(RelayStore store, BankKeys keys, RelayOptions options) {
    try {
      state = new RelayState(store, keys, options);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the relay store: " + e.getMessage(), e);
    }
  }

  /** Adds a packet of this phone's wallet. It is outside all quotas and does not expire. */
  public void addOwnPacket(byte[] packet) {
    updateState(() -> state.addOwnPacket(packet));
  }

  /**
   * Makes the own packets equal to the wallet's pending {@code packets}. Call it at start, which
   * repairs a crash between the wallet's write and the relay's, and after a declined payment.
   */
  public void setOwnPackets(Collection<byte[]> packets) {
    Set<PacketDigest> digests =
        packets.stream().map(PacketDigest::compute).collect(Collectors.toSet());
    updateState(
        () -> {
          packets.forEach(state::addOwnPacket);
          state
              .getPackets()
              .listPackets(packet -> packet.isOwn() && !digests.contains(packet.digest()))
              .forEach(
                  packet -> state.commitRecord(new RelayRecord.PacketRemoval(packet.digest())));
        });
  }

  /**
   * Passes the new verdicts on own packets, if any, to {@code wallet}, with the keys that verify
   * them. If it throws or the process ends, the next call passes them again.
   */
  public void deliverOwnVerdicts(BiConsumer<BankKeys, List<Verdict>> wallet) {
    List<StoredVerdict> verdicts = readState(() -> state.getVerdicts().listOwnVerdicts());
    if (!verdicts.isEmpty()) {
      wallet.accept(getBankKeys(), verdicts.stream().map(StoredVerdict::verdict).collect(toList()));
      updateState(() -> verdicts.forEach(state::markDelivered));
    }
  }

  /** Begins a contact as the side that connected. {@code mtu} is at least 23. */
  public Contact initiateContact(String peerId, int mtu) {
    return new Contact(state, peerId, mtu, true);
  }

  /** Begins a contact as the side that accepted the connection. */
  public Contact acceptContact(String peerId, int mtu) {
    return new Contact(state, peerId, mtu, false);
  }

  /** Stores the valid items of a bundle from a QR code or file. It fails on a forged key. */
  public ContactSummary addBundle(String peerId, RelayBundle bundle) {
    synchronized (state) {
      state.runMaintenanceIfDue();
      state.addKeys(bundle.certificates(), bundle.revocations());
      int verdictCount = 0;
      for (Verdict verdict : bundle.verdicts()) {
        verdictCount += state.addPeerVerdict(verdict, 0) ? 1 : 0;
      }
      int packetCount = 0;
      int refusedCount = 0;
      for (byte[] packet : bundle.packets()) {
        refusedCount +=
            state.computeAvailableCount(peerId) == 0 && state.lacksPacket(packet) ? 1 : 0;
        packetCount += state.addPeerPacket(packet, peerId, Integer.MAX_VALUE) ? 1 : 0;
      }
      state.saveChanges();
      return new ContactSummary(0, 0, packetCount, verdictCount, 0, refusedCount);
    }
  }

  /**
   * Stores those of a gateway's verdicts that are new and verify, deletes their packets, and
   * returns their count.
   */
  public int addVerdicts(Collection<Verdict> verdicts) {
    synchronized (state) {
      int storedCount = 0;
      for (Verdict verdict : verdicts) {
        storedCount += state.addVerdict(verdict, 0) ? 1 : 0;
      }
      state.saveChanges();
      return storedCount;
    }
  }

  /** Adds key statements from anyone. It fails unless the bank's root key signed them all. */
  public void addKeys(
      Collection<KeyCertificate> certificates, Collection<KeyRevocation> revocations) {
    updateState(() -> state.addKeys(certificates, revocations));
  }

  /** Carries {@code list} from now on, if the bank signed it and it supersedes the relay's own. */
  public void addDenyList(DenyList list) {
    updateState(() -> state.addDenyList(list));
  }

  /** Returns the latest deny list that the app or a peer has supplied. */
  public Optional<DenyList> findDenyList() {
    return readState(state::findDenyList).map(RelayRecord.StoredDenyList::list);
  }

  /** Records that a gateway is reachable now. Peers prefer relays that often have coverage. */
  public void recordCoverage() {
    updateState(() -> state.getCoverage().recordCoverage(state.getTimeMillis()));
  }

  /** Returns the packets that await a verdict: own packets first, then by arrival. */
  public List<byte[]> listPackets() {
    return readState(() -> state.getPackets().listPackets(packet -> true)).stream()
        .sorted(Comparator.comparing(packet -> !packet.isOwn()))
        .map(StoredPacket::bytes)
        .collect(toList());
  }

  public List<Verdict> listVerdicts() {
    return readState(() -> state.getVerdicts().listRows(row -> true)).stream()
        .map(row -> row.stored().verdict())
        .collect(toList());
  }

  /** Returns what a QR code or a file passes on: the first packets and the latest verdicts. */
  public RelayBundle createBundle() {
    List<byte[]> packets = listPackets();
    List<Verdict> verdicts = new ArrayList<>(listVerdicts());
    Collections.reverse(verdicts);
    BankKeys keys = getBankKeys();
    return new RelayBundle(
        packets.subList(0, Math.min(packets.size(), RelayBundle.MAX_ITEM_COUNT)),
        verdicts.subList(0, Math.min(verdicts.size(), RelayBundle.MAX_ITEM_COUNT)),
        keys.getCertificates(),
        keys.getRevocations());
  }

  public int getPacketCount() {
    return readState(() -> state.getPackets().getRows().size());
  }

  public BankKeys getBankKeys() {
    return readState(state::getKeys);
  }

  public RelayOptions getOptions() {
    return state.getOptions();
  }

  private <T> T readState(Supplier<T> query) {
    synchronized (state) {
      return query.get();
    }
  }

  private void updateState(Runnable update) {
    synchronized (state) {
      update.run();
      state.saveChanges();
    }
  }
}
