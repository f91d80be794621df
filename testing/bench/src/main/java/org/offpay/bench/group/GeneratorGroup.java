package org.offpay.bench.group;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.Registration;
import org.offpay.api.wallet.Consistency;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.history.HistoryClock;
import org.offpay.client.BankCalls;
import org.offpay.transport.Futures;

/**
 * Coordinates the generators of a run through the cluster itself: a message is a registered wallet,
 * with the topic as its external reference and the value as its display name.
 */
public final class GeneratorGroup {
  private static final long TIMEOUT_MICROS = 1800 * MICROS_PER_SECOND;
  private static final long POLL_INTERVAL_MICROS = MICROS_PER_SECOND / 10;

  /** The largest rate error that NTP corrects. */
  private static final double MAX_CLOCK_DRIFT = 500e-6;

  /** An instant common to all generators, known on this one's clock up to an error bound. */
  public record SharedInstant(long micros, long maxErrorMicros) {
    static SharedInstant fromBounds(long earliestMicros, long latestMicros) {
      long halfWidthMicros = (latestMicros - earliestMicros + 1) / 2;
      return new SharedInstant(earliestMicros + halfWidthMicros, halfWidthMicros);
    }

    /** Returns a later instant, whose error has grown by the possible drift of the clock. */
    public SharedInstant addDelay(long delayMicros) {
      return new SharedInstant(
          micros + delayMicros, maxErrorMicros + (long) (delayMicros * MAX_CLOCK_DRIFT));
    }
  }

  /** A message, and the start of the last poll that did not find it. */
  private record Received(long value, long lastMissMicros) {}

  private final BankConnection connection;
  private final GeneratorId generator;

  public GeneratorGroup(BankConnection connection, GeneratorId generator) {
    this.connection = connection;
    this.generator = generator;
  }

  /** Waits until every generator has reached {@code step}, and returns their highest value. */
  public long exchangeMaximum(String step, long value) throws InterruptedException {
    if (generator.count() == 1) {
      return value;
    }
    if (findMessage(step + "-" + generator.index()).isPresent()) {
      throw new BenchmarkException(
          "generator %d of run id '%s' has run on this cluster before"
              .formatted(generator.index(), generator.runId()));
    }
    publishMessage(step + "-" + generator.index(), value);
    long maximum = value;
    for (int index = 0; index < generator.count(); index++) {
      maximum = Math.max(maximum, waitForMessage(step + "-" + index, POLL_INTERVAL_MICROS).value);
    }
    return maximum;
  }

  public void waitForAll(String step) throws InterruptedException {
    exchangeMaximum(step, 0);
  }

  /**
   * Agrees on when the timed run starts: the longest requested delay after the commit of one
   * message. Its sender knows that the commit fell within its request, and each other generator
   * that it fell between two of its polls, so no clock is compared with another.
   */
  public SharedInstant agreeOnStart(long delayMicros) throws InterruptedException {
    long enteredMicros = HistoryClock.getMicros();
    if (generator.count() == 1) {
      return new SharedInstant(enteredMicros + delayMicros, 0);
    }
    long agreedDelayMicros = exchangeMaximum("prepared", delayMicros);
    long earliestMicros;
    if (generator.isFirst()) {
      HistoryClock.sleepUntil(HistoryClock.getMicros() + 10 * POLL_INTERVAL_MICROS);
      earliestMicros = HistoryClock.getMicros();
      publishMessage("clock", 0);
    } else {
      earliestMicros = Math.max(enteredMicros, waitForMessage("clock", 0).lastMissMicros);
    }
    return SharedInstant.fromBounds(earliestMicros, HistoryClock.getMicros())
        .addDelay(agreedDelayMicros);
  }

  private Received waitForMessage(String topic, long intervalMicros) throws InterruptedException {
    long deadlineMicros = HistoryClock.getMicros() + TIMEOUT_MICROS;
    long lastMissMicros = 0;
    while (lastMissMicros < deadlineMicros) {
      long pollMicros = HistoryClock.getMicros();
      Optional<Long> value = findMessage(topic);
      if (value.isPresent()) {
        return new Received(value.get(), lastMissMicros);
      }
      lastMissMicros = pollMicros;
      HistoryClock.sleepUntil(pollMicros + intervalMicros);
    }
    throw new BenchmarkException("timeout: no generator has published " + getReference(topic));
  }

  private void publishMessage(String topic, long value) {
    connection.callBank(
        BankCalls.registerWallet(
            new Registration(getReference(topic), Long.toString(value), null)));
  }

  private Optional<Long> findMessage(String topic) {
    try {
      var call = BankCalls.findWallet(getReference(topic), Consistency.STRONG);
      return Optional.of(Long.parseLong(connection.callBank(call).value().displayName()));
    } catch (CompletionException exception) {
      if (Futures.unwrapError(exception).getCause() instanceof ApiException refusal
          && refusal.getProblem().status() == ErrorCode.NOT_FOUND.getHttpStatus()) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  private String getReference(String topic) {
    return "bench-" + generator.runId() + "-" + topic;
  }
}
