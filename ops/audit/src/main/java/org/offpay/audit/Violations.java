package org.offpay.audit;

import java.util.ArrayList;
import java.util.List;
import org.offpay.api.ApiJson;
import org.offpay.api.history.LedgerEvent;

/** Counts violations and keeps the first descriptions. Thread-safe. */
public final class Violations {
  private static final int MAX_DESCRIPTIONS = 100;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  synchronized void addViolation(String description) {
    if (count++ < MAX_DESCRIPTIONS) {
      descriptions.add(description);
    }
  }

  /** Records {@code defect} for {@code event} unless {@code condition} holds, and returns it. */
  boolean checkEvent(boolean condition, LedgerEvent event, String defect) {
    if (!condition) {
      addViolation(
          "shard %d, position %d: %s %s %s"
              .formatted(
                  event.shard(),
                  event.position(),
                  ApiJson.formatEnum(event.type()),
                  event.reference(),
                  defect));
    }
    return condition;
  }

  public void checkEqual(String subject, long actual, long expected) {
    if (actual != expected) {
      addViolation(subject + ": expected " + expected + ", found " + actual);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
