package org.offpay.sdk;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.protocol.peer.RelayBundle;

/** Divides a relay bundle into parts whose QR codes are no denser than that of a payment. */
public final class QrBundles {
  /** The length of a payment reply. */
  static final int MAX_PART_BYTES = 764;

  private static final int REVOCATIONS_PER_PACKET_PART = 4;
  private static final int VERDICTS_PER_PART = 3;
  private static final int KEY_STATEMENTS_PER_PART = 6;

  private QrBundles() {}

  /** Returns parts that can each be verified alone, so they may be scanned in any order. */
  public static List<RelayBundle> splitBundle(RelayBundle bundle) {
    if (bundle.encode().length <= MAX_PART_BYTES) {
      return List.of(bundle);
    }
    List<RelayBundle> parts = new ArrayList<>();
    for (List<KeyRevocation> chunk : splitList(bundle.revocations(), KEY_STATEMENTS_PER_PART)) {
      parts.add(new RelayBundle(List.of(), List.of(), List.of(), chunk));
    }
    parts.addAll(splitPackets(bundle));
    for (List<Verdict> chunk : splitList(bundle.verdicts(), VERDICTS_PER_PART)) {
      parts.add(new RelayBundle(List.of(), chunk, selectSigningKeys(bundle, chunk), List.of()));
    }
    for (List<KeyCertificate> chunk : splitList(bundle.certificates(), KEY_STATEMENTS_PER_PART)) {
      parts.add(new RelayBundle(List.of(), List.of(), chunk, List.of()));
    }
    return parts;
  }

  /**
   * A carrier refuses a packet while it holds a verdict on it. So each part repeats the latest
   * statements that void verdicts: the revocations of signing keys, and a restore's epoch.
   */
  private static List<RelayBundle> splitPackets(RelayBundle bundle) {
    List<KeyCertificate> epochs =
        bundle.certificates().stream()
            .filter(RestoreEpoch::isEpochStatement)
            .sorted(Comparator.comparingInt(KeyCertificate::keyId).reversed())
            .limit(1)
            .collect(toList());
    List<KeyRevocation> revocations =
        bundle.revocations().stream()
            .filter(revocation -> revocation.purpose() == KeyPurpose.SIGNING)
            .sorted(Comparator.comparingInt(KeyRevocation::keyId).reversed())
            .limit(REVOCATIONS_PER_PACKET_PART)
            .collect(toList());
    int statementBytes = new RelayBundle(List.of(), List.of(), epochs, revocations).encode().length;
    int packetsPerPart = (MAX_PART_BYTES - statementBytes) / PacketHeader.PACKET_LENGTH;
    return splitList(bundle.packets(), packetsPerPart).stream()
        .map(chunk -> new RelayBundle(chunk, List.of(), epochs, revocations))
        .collect(toList());
  }

  private static List<KeyCertificate> selectSigningKeys(
      RelayBundle bundle, List<Verdict> verdicts) {
    return bundle.certificates().stream()
        .filter(key -> key.purpose() == KeyPurpose.SIGNING)
        .filter(key -> verdicts.stream().anyMatch(verdict -> verdict.signingKeyId() == key.keyId()))
        .collect(toList());
  }

  private static <T> List<List<T>> splitList(List<T> items, int chunkSize) {
    return IntStream.range(0, (items.size() + chunkSize - 1) / chunkSize)
        .map(index -> index * chunkSize)
        .mapToObj(start -> items.subList(start, Math.min(start + chunkSize, items.size())))
        .collect(toList());
  }
}
