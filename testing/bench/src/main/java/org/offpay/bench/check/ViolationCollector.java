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

  private final List<String> messages = new ArrayList<>();
  private final Map<Check, Long> counts = new EnumMap<>(Check.class);
  private final Map<Excuse, Long> excuseCounts = new EnumMap<>(Excuse.class);

  synchronized void countExcuse(Excuse excuse) {
    excuseCounts.merge(excuse, 1L, Long::sum);
  }

  /** Returns, by the name of each excuse, how many payments passed only because of it. */
  public synchronized Map<String, Long> listExcuseCounts() {
    Map<String, Long> countsByName = new LinkedHashMap<>();
    for (Excuse excuse : Excuse.values()) {
      countsByName.put(
          excuse.name().toLowerCase(Locale.ROOT), excuseCounts.getOrDefault(excuse, 0L));
    }
    return countsByName;
  }

  public synchronized void add(Check check, String message) {
    if (counts.merge(check, 1L, Long::sum) <= MAX_MESSAGES_PER_CHECK) {
      messages.add(formatMessage(check, message));
    }
  }

  public synchronized boolean isEmpty() {
    return messages.isEmpty();
  }

  public synchronized List<String> listMessages() {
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
