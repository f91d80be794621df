package org.offpay.relay;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.VerdictSubject;
import org.offpay.relay.store.StoredPacket;
import org.offpay.relay.store.StoredVerdict;
import org.offpay.relay.store.StoredVerdict.Relevance;
import org.offpay.relay.wire.ItemIds;

/**
 * The verified verdicts that a relay holds. When full, it evicts the least relevant, oldest first.
 */
final class RelayedVerdicts {
  private final Map<Relevance, Map<VerdictSubject, Row>> rowsByRelevance =
      new EnumMap<>(Relevance.class);
  private final int maxVerdictCount;

  /** It repeats the two values that every contact scans. */
  record Row(StoredVerdict stored, long subjectPrefix, long issuedAtMillis) {}

  RelayedVerdicts(int maxVerdictCount) {
    this.maxVerdictCount = maxVerdictCount;
  }

  @Nullable StoredVerdict findVerdict(VerdictSubject subject) {
    for (Map<VerdictSubject, Row> rows : rowsByRelevance.values()) {
      Row row = rows.get(subject);
      if (row != null) {
        return row.stored();
      }
    }
    return null;
  }

  @Nullable StoredVerdict findVerdict(StoredPacket packet) {
    StoredVerdict verdict = findVerdict(packet.header().paymentId());
    return verdict == null ? findVerdict(packet.digest()) : verdict;
  }

  List<Row> listRows(Predicate<Row> filter) {
    List<Row> matches = new ArrayList<>();
    for (Map<VerdictSubject, Row> rows : rowsByRelevance.values()) {
      for (Row row : rows.values()) {
        if (filter.test(row)) {
          matches.add(row);
        }
      }
    }
    return matches;
  }

  List<StoredVerdict> listOwnVerdicts() {
    return getRows(Relevance.OWN).values().stream().map(Row::stored).collect(toList());
  }

  void putVerdict(StoredVerdict stored) {
    VerdictSubject subject = stored.verdict().subject();
    removeVerdict(subject);
    getRows(stored.relevance())
        .put(subject, new Row(stored, ItemIds.getPrefix(subject), stored.issuedAtMillis()));
    Map<VerdictSubject, Row> other = getRows(Relevance.OTHER);
    Map<VerdictSubject, Row> carried = getRows(Relevance.CARRIED);
    if (other.size() + carried.size() > maxVerdictCount) {
      Map<VerdictSubject, Row> rows = other.isEmpty() ? carried : other;
      rows.remove(rows.keySet().iterator().next());
    }
  }

  int getVerdictCount() {
    return rowsByRelevance.values().stream().mapToInt(Map::size).sum();
  }

  void removeVerdict(VerdictSubject subject) {
    rowsByRelevance.values().forEach(rows -> rows.remove(subject));
  }

  void removeVerdicts(Predicate<StoredVerdict> filter) {
    rowsByRelevance
        .values()
        .forEach(rows -> rows.values().removeIf(row -> filter.test(row.stored())));
  }

  private Map<VerdictSubject, Row> getRows(Relevance relevance) {
    return rowsByRelevance.computeIfAbsent(relevance, unused -> new LinkedHashMap<>());
  }
}
