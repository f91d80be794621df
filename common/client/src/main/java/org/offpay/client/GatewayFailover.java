package org.offpay.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.HttpURLConnection;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.GatewayList;
import org.offpay.protocol.upload.RefusalScope;

/**
 * When and where one call over HTTPS makes its attempts. It has no socket, clock or thread, so
 * blocking and asynchronous clients share it. Thread-safe.
 *
 * <p>A call consists of rounds. A round starts one attempt, and hedges while all its attempts are
 * silent:
 *
 * <ul>
 *   <li>A silent connection gets a second one, in another site, as in RFC 8305.
 *   <li>A silent request gets a <em>probe</em>, which asks another gateway for the {@link
 *       GatewayList}. The request is repeated at once only if that says its gateway is down or
 *       busy. In a general overload it says so of none, so hedging cannot feed one.
 *   <li>Whatever the advice, a request is repeated after 1, 2, 4... seconds.
 * </ul>
 */
public final class GatewayFailover {
  /** Beyond two round trips. RFC 8305 allows 100 ms to 2 s. */
  private static final long CONNECTION_DELAY_NANOS = MILLISECONDS.toNanos(150);

  private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(900);

  /** Beyond two round trips. It triples, so a second probe follows only an overdue answer. */
  private static final long FIRST_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(350);

  private static final int PROBE_DELAY_FACTOR = 3;
  private static final long FIRST_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(1_000);
  private static final int MAX_HEDGE_DOUBLINGS = 4;

  /** A longer body is assumed to cross a link of 4 kB/s, which a second copy would congest. */
  private static final int SMALL_BODY_LENGTH = 8192;

  private static final long SLOW_NANOS_PER_BYTE = MILLISECONDS.toNanos(1) / 4;

  /** A working gateway answers an upload within this time. */
  private static final long MAX_RESPONSE_NANOS = MILLISECONDS.toNanos(5_000);

  /** A delay that does not end, and to which another can still be added. */
  public static final long UNLIMITED_NANOS = Long.MAX_VALUE / 2;

  /** An attempt that is running. */
  public interface Attempt {
    int getGatewayIndex();

    /** Returns the call that the attempt is sending, or null while it has no connection. */
    @Nullable ApiCall<?> getSentCall();

    /** Returns when the attempt last started a step or received data. */
    long getProgressNanos();
  }

  private final GatewaySelector selector;
  private final RetrySchedule schedule;
  private final BitSet triedInCall = new BitSet();
  private final BitSet triedInRound = new BitSet();
  private int lastIndex;

  /** The gateway that ended the previous round. */
  private int failedIndex;

  private int probeCount;

  /** The gateway of the round's latest probe, or -1. */
  private int probedIndex = -1;

  private boolean isProbeAnswered;

  public GatewayFailover(GatewaySelector selector, Random random) {
    this.selector = selector;
    schedule = new RetrySchedule(selector.getGatewayCount(), random);
  }

  /** Returns the gateway of the next attempt. */
  public synchronized int selectGateway(long nowNanos) {
    if (triedInRound.isEmpty()) {
      lastIndex = selector.selectFirst(nowNanos);
      // A concurrent call may have changed the preference.
      if (triedInCall.get(lastIndex) && !selector.isPinned(lastIndex)) {
        lastIndex = selector.selectNext(failedIndex, triedInRound, triedInCall, nowNanos);
      }
    } else {
      lastIndex =
          canReuseProbe(nowNanos)
              ? probedIndex
              : selector.selectNext(lastIndex, triedInRound, triedInCall, nowNanos);
    }
    triedInRound.set(lastIndex);
    triedInCall.set(lastIndex);
    if (triedInCall.cardinality() == selector.getGatewayCount()) {
      triedInCall.clear();
    }
    return lastIndex;
  }

  /** Returns whether this round has a gateway left. */
  public synchronized boolean hasUntriedGateway() {
    return triedInRound.cardinality() < selector.getGatewayCount();
  }

  /** Lets this round return to the gateway of an attempt that was withdrawn before its request. */
  public synchronized void withdrawAttempt(Attempt attempt) {
    triedInRound.clear(attempt.getGatewayIndex());
    triedInCall.clear(attempt.getGatewayIndex());
  }

  /** Returns the time until another attempt should start beside all that are {@code running}. */
  public long getHedgeDelayNanos(List<? extends Attempt> running, long nowNanos) {
    long delayNanos = hasUntriedGateway() ? 0 : UNLIMITED_NANOS;
    for (Attempt attempt : running) {
      delayNanos = Math.max(delayNanos, getTimeoutNanos(attempt, running.size(), nowNanos));
    }
    return delayNanos;
  }

  /** Returns how much longer {@code attempt} may stay silent, with that many attempts running. */
  public synchronized long getTimeoutNanos(Attempt attempt, int runningCount, long nowNanos) {
    ApiCall<?> call = attempt.getSentCall();
    long timeoutNanos;
    if (call == null) {
      timeoutNanos =
          computeRoundTripsNanos()
              + (runningCount == 1 ? CONNECTION_DELAY_NANOS : doubleDelay(runningCount - 1));
    } else if (isBankCall(call)) {
      return UNLIMITED_NANOS;
    } else if (isProbeAnswered
        && !selector.shouldLeave(probedIndex, nowNanos)
        && selector.isAdvisedAgainst(attempt.getGatewayIndex(), nowNanos)) {
      timeoutNanos = FIRST_PROBE_DELAY_NANOS;
    } else {
      timeoutNanos =
          doubleDelay(runningCount)
              + Math.max(0, call.body().length - SMALL_BODY_LENGTH) * SLOW_NANOS_PER_BYTE;
    }
    return timeoutNanos - (nowNanos - attempt.getProgressNanos());
  }

  /** Returns whether another gateway's refusal should wait for the response to {@code attempt}. */
  public boolean isWorthAwaiting(Attempt attempt, long nowNanos) {
    return attempt.getSentCall() != null
        && nowNanos - attempt.getProgressNanos() < MAX_RESPONSE_NANOS
        && !selector.isAdvisedAgainst(attempt.getGatewayIndex(), nowNanos);
  }

  /** Returns the time until {@link #startProbe} is due. */
  public synchronized long getProbeDelayNanos(List<? extends Attempt> running, long nowNanos) {
    // Without known sites, the list could name none of the client's URLs.
    if (!hasUntriedGateway() || !selector.hasProbeBudget() || !selector.getDirectory().hasSites()) {
      return UNLIMITED_NANOS;
    }
    long timeoutNanos =
        computeRoundTripsNanos()
            + FIRST_PROBE_DELAY_NANOS * (long) Math.pow(PROBE_DELAY_FACTOR, probeCount);
    long delayNanos = running.isEmpty() ? UNLIMITED_NANOS : 0;
    for (Attempt attempt : running) {
      ApiCall<?> call = attempt.getSentCall();
      if (call == null || isBankCall(call)) {
        return UNLIMITED_NANOS;
      }
      delayNanos = Math.max(delayNanos, timeoutNanos - (nowNanos - attempt.getProgressNanos()));
    }
    return delayNanos;
  }

  /** Returns the gateway that the client should now ask for {@link PublicCalls#listGateways}. */
  public synchronized int startProbe(long nowNanos) {
    selector.chargeProbe();
    probeCount++;
    if (!canReuseProbe(nowNanos)) {
      BitSet tried = new BitSet();
      tried.set(probedIndex < 0 ? lastIndex : probedIndex);
      probedIndex = selector.selectNext(lastIndex, triedInRound, tried, nowNanos);
      isProbeAnswered = false;
    }
    return probedIndex;
  }

  /** Records the answer to a probe, after which a hedge may be due. */
  public synchronized void recordProbe(int index, GatewayList list, long nowNanos) {
    selector.recordList(list, nowNanos);
    boolean isFit = !selector.shouldLeave(index, nowNanos);
    probedIndex =
        isFit ? index : selector.selectNext(lastIndex, triedInRound, triedInCall, nowNanos);
    isProbeAnswered = true;
  }

  /** Records an attempt that failed, or that another attempt overtook after its timeout. */
  public void recordSilence(int index, long nowNanos) {
    selector.recordSilence(index, nowNanos);
  }

  /**
   * Records the answer that ends a call.
   *
   * @param isPartial see {@link ApiCall.Decoder#isPartial}
   */
  public synchronized void recordAnswer(int index, boolean isPartial, long nowNanos) {
    selector.recordAnswer(index);
    if (isPartial) {
      selector.preferAnother(index, triedInCall, nowNanos);
    }
  }

  /**
   * Ends a round that has not completed the call, and returns the delay before the next.
   *
   * @param index the gateway of the attempt that ended the round
   * @param status as for {@link RetrySchedule#drawDelayMillis}
   * @param scope null if the response does not say what its {@code Retry-After} is for
   */
  public synchronized long finishRound(
      int index, int status, long retryAfterMillis, @Nullable RefusalScope scope, long nowNanos) {
    long waitNanos =
        selector.recordRefusal(index, MILLISECONDS.toNanos(retryAfterMillis), scope, nowNanos);
    resetRound(index, nowNanos);
    return retryAfterMillis > 0 && waitNanos == 0
        ? 0
        : schedule.drawDelayMillis(status, NANOSECONDS.toMillis(waitNanos));
  }

  /**
   * Like {@link #finishRound}, after a sync response that left packets undecided.
   *
   * @param waitSeconds the result of {@link GatewaySelector#recordResponse}
   * @param isRefused whether the response has a {@code retry_after_seconds}
   */
  public synchronized long finishAnsweredRound(
      int index, int waitSeconds, boolean isRefused, long nowNanos) {
    resetRound(index, nowNanos);
    return isRefused && waitSeconds == 0
        ? 0
        : schedule.drawDelayMillis(HttpURLConnection.HTTP_OK, SECONDS.toMillis(waitSeconds));
  }

  private void resetRound(int index, long nowNanos) {
    schedule.recordHedges(Math.max(0, triedInRound.cardinality() - 1));
    triedInRound.clear();
    failedIndex = index;
    probeCount = 0;
    probedIndex = -1;
    isProbeAnswered = false;
    selector.preferAnother(index, triedInCall, nowNanos);
  }

  /** The gateway that answered the probe is alive, and has an idle connection. */
  private boolean canReuseProbe(long nowNanos) {
    return isProbeAnswered
        && !triedInRound.get(probedIndex)
        && !selector.shouldLeave(probedIndex, nowNanos);
  }

  private long computeRoundTripsNanos() {
    return 2 * Math.min(MAX_ROUND_TRIP_NANOS, selector.getRoundTripNanos());
  }

  private static long doubleDelay(int attemptCount) {
    return FIRST_HEDGE_DELAY_NANOS << Math.min(attemptCount - 1, MAX_HEDGE_DOUBLINGS);
  }

  /** A bank's call may be slow and expensive, so it is not repeated while it runs. */
  private static boolean isBankCall(ApiCall<?> call) {
    return call.target().startsWith("/v1/bank/");
  }
}
