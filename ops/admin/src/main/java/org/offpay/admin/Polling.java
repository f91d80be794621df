package org.offpay.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for a state of the cluster that can only be observed by asking. */
public final class Polling {
  private static final long INTERVAL_MILLIS = 50;

  private Polling() {}

  /**
   * Returns the first result of {@code readValue} for which {@code findProblem} is empty.
   *
   * @throws IllegalStateException after {@code timeout}, naming the last problem
   */
  public static <T> T waitForValue(
      Duration timeout, Supplier<T> readValue, Function<T, Optional<String>> findProblem) {
    T value = pollValue(timeout, readValue, polled -> findProblem.apply(polled).isEmpty());
    Optional<String> problem = findProblem.apply(value);
    if (problem.isPresent()) {
      throw new IllegalStateException(
          "timeout after " + timeout.toSeconds() + " s: " + problem.get());
    }
    return value;
  }

  /**
   * Returns the first result of {@code readValue} that {@code isFinal}, or the last within {@code
   * timeout}.
   */
  public static <T> T pollValue(Duration timeout, Supplier<T> readValue, Predicate<T> isFinal) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      T value = readValue.get();
      if (isFinal.test(value) || System.nanoTime() - deadlineNanos > 0) {
        return value;
      }
      sleepInterval(value);
    }
  }

  static <T> void sleepInterval(T lastValue) {
    try {
      Thread.sleep(INTERVAL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted at " + lastValue, e);
    }
  }
}
