package org.offpay.relay;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.VerdictSubject;
import org.offpay.relay.store.StoredPacket;
import org.offpay.relay.wire.ItemIds;

/** The packets that a relay holds, in order of arrival, indexed by digest and by payment id. */
final class PacketTable {
  private final Map<PacketDigest, Row> rows = new LinkedHashMap<>();
  private final Map<PaymentId, List<PacketDigest>> digestsByPaymentId = new HashMap<>();
  private final PacketQuota quota;

  /** The prefixes are cached because every contact hashes them. */
  record Row(StoredPacket packet, long paymentIdPrefix, long digestPrefix) {
    long computeId(ItemIds ids) {
      return ids.computePacketId(paymentIdPrefix, digestPrefix);
    }
  }

  PacketTable(PacketQuota quota) {
    this.quota = quota;
  }

  Collection<Row> getRows() {
    return rows.values();
  }

  List<StoredPacket> listPackets(Predicate<StoredPacket> filter) {
    return rows.values().stream().map(Row::packet).filter(filter).collect(toList());
  }

  @Nullable StoredPacket findPacket(PacketDigest digest) {
    Row row = rows.get(digest);
    return row == null ? null : row.packet();
  }

  void putPacket(StoredPacket packet) {
    PaymentId paymentId = packet.header().paymentId();
    Row previous =
        rows.put(
            packet.digest(),
            new Row(packet, ItemIds.getPrefix(paymentId), ItemIds.getPrefix(packet.digest())));
    if (previous == null) {
      digestsByPaymentId.computeIfAbsent(paymentId, id -> new ArrayList<>(1)).add(packet.digest());
    } else if (Objects.equals(previous.packet().peerId(), packet.peerId())) {
      return;
    } else {
      releaseQuota(previous.packet());
    }
    if (packet.peerId() != null) {
      quota.addPacket(packet.peerId());
    }
  }

  void removePacket(StoredPacket packet) {
    rows.remove(packet.digest());
    List<PacketDigest> digests =
        requireNonNull(digestsByPaymentId.get(packet.header().paymentId()));
    digests.remove(packet.digest());
    if (digests.isEmpty()) {
      digestsByPaymentId.remove(packet.header().paymentId());
    }
    releaseQuota(packet);
  }

  /** Removes and returns the packets that a verdict on {@code subject} applies to. */
  List<StoredPacket> removePackets(VerdictSubject subject) {
    List<PacketDigest> digests =
        subject instanceof PacketDigest digest
            ? List.of(digest)
            : digestsByPaymentId.getOrDefault((PaymentId) subject, List.of());
    List<StoredPacket> removed = new ArrayList<>(digests.size());
    for (PacketDigest digest : digests) {
      StoredPacket packet = findPacket(digest);
      if (packet != null) {
        removed.add(packet);
      }
    }
    removed.forEach(this::removePacket);
    return removed;
  }

  private void releaseQuota(StoredPacket packet) {
    if (packet.peerId() != null) {
      quota.removePacket(packet.peerId());
    }
  }
}
