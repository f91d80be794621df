package org.offpay.radio;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The peers that may be a purchase's seller. Anyone can advertise her UUID, so each gets a turn.
 */
final class SellerCandidates {
  private static final int MAX_CANDIDATE_COUNT = 64;

  private final Map<String, Candidate> candidates = new LinkedHashMap<>();

  static final class Candidate {
    final String address;
    boolean advertisesSellerId;
    int signalDbm;
    int attemptCount;
    long dueAtMillis;
    boolean isExcluded;

    private Candidate(String address, long dueAtMillis) {
      this.address = address;
      this.dueAtMillis = dueAtMillis;
    }
  }

  void addPeer(String address, boolean advertisesSellerId, int signalDbm, long dueAtMillis) {
    Candidate candidate =
        candidates.computeIfAbsent(address, unused -> new Candidate(address, dueAtMillis));
    candidate.advertisesSellerId = advertisesSellerId;
    candidate.signalDbm = signalDbm;
    if (candidates.size() > MAX_CANDIDATE_COUNT) {
      candidates.remove(candidates.keySet().iterator().next());
    }
  }

  Optional<Candidate> findBestCandidate() {
    return candidates.values().stream()
        .filter(candidate -> !candidate.isExcluded)
        .min(
            Comparator.<Candidate>comparingInt(candidate -> candidate.attemptCount)
                .thenComparing(candidate -> !candidate.advertisesSellerId)
                .thenComparingInt(candidate -> -candidate.signalDbm));
  }
}
