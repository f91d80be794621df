package org.offpay.cli.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.peer.RelayBundle;

/** Divides a relay bundle into parts whose QR codes are no denser than that of a payment. */
final class QrBundles {
  /** The length of a payment reply. */
  static final int MAX_PART_BYTES = 764;

  private static final int PACKETS_PER_PART = 2;
  private static final int VERDICTS_PER_PART = 3;
  private static final int KEY_STATEMENTS_PER_PART = 6;

  private QrBundles() {}

  /** Returns parts that can each be verified alone, so they may be scanned in any order. */
  static List<RelayBundle> splitBundle(RelayBundle bundle) {
    if (bundle.encode().length <= MAX_PART_BYTES) {
      return List.of(bundle);
    }
    List<RelayBundle> parts = new ArrayList<>();
    for (List<KeyRevocation> chunk : splitList(bundle.revocations(), KEY_STATEMENTS_PER_PART)) {
      parts.add(new RelayBundle(List.of(), List.of(), List.of(), chunk));
    }
    for (List<byte[]> chunk : splitList(bundle.packets(), PACKETS_PER_PART)) {
      parts.add(new RelayBundle(chunk, List.of(), List.of(), List.of()));
    }
    for (List<Verdict> chunk : splitList(bundle.verdicts(), VERDICTS_PER_PART)) {
      parts.add(new RelayBundle(List.of(), chunk, selectSigningKeys(bundle, chunk), List.of()));
    }
    for (List<KeyCertificate> chunk : splitList(bundle.certificates(), KEY_STATEMENTS_PER_PART)) {
      parts.add(new RelayBundle(List.of(), List.of(), chunk, List.of()));
    }
    return parts;
  }

  private static List<KeyCertificate> selectSigningKeys(
      RelayBundle bundle, List<Verdict> verdicts) {
    return bundle.certificates().stream()
        .filter(key -> key.purpose() == KeyPurpose.SIGNING)
        .filter(key -> verdicts.stream().anyMatch(verdict -> verdict.signingKeyId() == key.keyId()))
        .toList();
  }

  private static <T> List<List<T>> splitList(List<T> items, int chunkSize) {
    return IntStream.iterate(0, start -> start < items.size(), start -> start + chunkSize)
        .mapToObj(start -> items.subList(start, Math.min(start + chunkSize, items.size())))
        .toList();
  }
}
