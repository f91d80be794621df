package org.offpay.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects violations, keeping the first few of each check and counting the rest. Thread-safe. */
public final class ViolationCollector {
  private static final int MAX_MESSAGES_PER_CHECK = 20;

  /** Bounds a generator's file. A further delay counts as a violation that nothing excuses. */
  private static final int MAX_DELAY_COUNT = 2_000_000;

  private final List<Delay> delays = new ArrayList<>();
  private final List<String> messages = new ArrayList<>();
  private final Map<Check, Long> counts = new EnumMap<>(Check.class);
  private final Map<Exemption, Long> exemptionCounts = new EnumMap<>(Exemption.class);
  private long discardedCount;

  /** Lets {@code packetCount} refused packets be missing, which the gateways have counted. */
  public synchronized void allowDiscards(long packetCount) {
    discardedCount = packetCount;
  }

  public synchronized long getDiscardedCount() {
    return discardedCount;
  }

  /** Counts a {@link Exemption#DISCARD}, or returns false if no counted discard is left. */
  synchronized boolean tryCountDiscard() {
    boolean isAllowed = exemptionCounts.getOrDefault(Exemption.DISCARD, 0L) < discardedCount;
    if (isAllowed) {
      countExemption(Exemption.DISCARD);
    }
    return isAllowed;
  }

  public synchronized void countExemption(Exemption exemption) {
    exemptionCounts.merge(exemption, 1L, Long::sum);
  }

  /** Returns, by the name of each exemption, how many payments passed only because of it. */
  public synchronized Map<String, Long> listExemptionCounts() {
    Map<String, Long> countsByName = new LinkedHashMap<>();
    for (Exemption exemption : Exemption.values()) {
      countsByName.put(
          exemption.name().toLowerCase(Locale.ROOT), exemptionCounts.getOrDefault(exemption, 0L));
    }
    return countsByName;
  }

  public synchronized void add(Check check, String message) {
    if (counts.merge(check, 1L, Long::sum) <= MAX_MESSAGES_PER_CHECK) {
      messages.add(formatMessage(check, message));
    }
  }

  /** Adds a violation that a fault which is not yet known may excuse. */
  public synchronized void addDelay(Delay delay) {
    if (delays.size() < MAX_DELAY_COUNT) {
      delays.add(delay);
    } else {
      add(delay.check(), delay.message());
    }
  }

  public synchronized boolean isEmpty() {
    return messages.isEmpty() && delays.isEmpty();
  }

  public synchronized List<Delay> listDelays() {
    return List.copyOf(delays);
  }

  public synchronized List<String> listMessages() {
    ViolationCollector all = new ViolationCollector();
    all.messages.addAll(messages);
    all.counts.putAll(counts);
    delays.forEach(delay -> all.add(delay.check(), delay.message()));
    return all.listMessagesWithoutDelays();
  }

  public synchronized List<String> listMessagesWithoutDelays() {
    List<String> allMessages = new ArrayList<>(messages);
    counts.forEach(
        (check, count) -> {
          if (count > MAX_MESSAGES_PER_CHECK) {
            String noun = check == Check.RECEIPT_ARRIVAL ? "late receipts" : "violations";
            allMessages.add(formatMessage(check, count + " " + noun + " in total"));
          }
        });
    return allMessages;
  }

  private static String formatMessage(Check check, String message) {
    return "check " + check.number + ": " + message;
  }
}
