package org.offpay.simulator.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Two people of a contact file in range of each other. {@code first} sorts before {@code second}.
 */
record ContactInterval(String first, String second, double startSeconds, double endSeconds) {
  static final Comparator<ContactInterval> ORDER =
      Comparator.comparing(ContactInterval::first)
          .thenComparing(ContactInterval::second)
          .thenComparingDouble(ContactInterval::startSeconds);

  /** Returns {@code intervals} in {@link #ORDER}, with those that touch or overlap joined. */
  static List<ContactInterval> mergeIntervals(List<ContactInterval> intervals) {
    List<ContactInterval> merged = new ArrayList<>();
    for (ContactInterval next : intervals.stream().sorted(ORDER).toList()) {
      ContactInterval last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (last != null
          && last.first.equals(next.first)
          && last.second.equals(next.second)
          && next.startSeconds <= last.endSeconds) {
        merged.set(
            merged.size() - 1,
            new ContactInterval(
                last.first,
                last.second,
                last.startSeconds,
                Math.max(last.endSeconds, next.endSeconds)));
      } else {
        merged.add(next);
      }
    }
    return merged;
  }
}
