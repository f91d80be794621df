package org.offpay.client;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.GatewayList;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.RefusalScope;

/**
 * What one client knows about its gateways, for both transports. It has no clock and no thread, so
 * blocking and asynchronous clients share it. Thread-safe.
 *
 * <p>A gateway is <em>held</em> until the end of a {@code Retry-After} that it gave for itself. It
 * is <em>avoided</em> if it was silent, or if the latest answer said that it is down or busy. A
 * silent gateway also makes its site suspect. No gateway is ever ruled out: these only set the
 * order.
 */
public final class GatewaySelector {
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** With this many gateways held, the overload is general, and the phone waits. */
  private static final int MAX_HELD_COUNT = 3;

  // The hedging budget, as in gRPC's retry throttling: three probes, then one for ten answers.
  private static final int PROBE_COST = 10;
  private static final int MAX_BUDGET = 3 * PROBE_COST;

  // A gateway's rank is the sum of these, and the lowest rank wins.
  private static final int HELD_RANK = 16;
  private static final int AVOIDED_RANK = 8;
  private static final int TRIED_RANK = 4;
  private static final int SUSPECT_SITE_RANK = 2;
  private static final int SAME_SITE_RANK = 1;

  private static final long NEVER = Long.MIN_VALUE;

  private final Random random;
  private final long[] heldUntilNanos;
  private final long[] silentUntilNanos;

  /** By site. */
  private final long[] suspectUntilNanos;

  /** By gateway, which of its name's addresses gets datagrams. */
  private final int[] addressIndexes;

  private GatewayDirectory directory;
  private int preferredIndex;

  /**
   * The gateway that has just refused for a shard, and prefers the same packets when they return,
   * or -1.
   */
  private int pinnedIndex = -1;

  private long advisedMask;
  private long advisedUntilNanos = NEVER;
  private int budget = MAX_BUDGET;
  private long roundTripNanos;

  public GatewaySelector(GatewayDirectory directory, int preferredIndex, Random random) {
    this.directory = directory;
    this.preferredIndex = preferredIndex;
    this.random = random;
    heldUntilNanos = new long[directory.getUrls().size()];
    Arrays.fill(heldUntilNanos, NEVER);
    silentUntilNanos = heldUntilNanos.clone();
    suspectUntilNanos = heldUntilNanos.clone();
    addressIndexes = new int[heldUntilNanos.length];
  }

  public int getGatewayCount() {
    return heldUntilNanos.length;
  }

  /** Returns the gateway of a call's first attempt: the one that answered last, if it is fit. */
  public synchronized int selectFirst(long nowNanos) {
    if (shouldLeave(preferredIndex, nowNanos)) {
      preferredIndex = selectNext(preferredIndex, new BitSet(), new BitSet(), nowNanos);
    }
    return preferredIndex;
  }

  /** Records that a gateway has answered, which makes it the first choice. */
  public synchronized void recordAnswer(int index) {
    preferredIndex = index;
    pinnedIndex = -1;
    silentUntilNanos[index] = NEVER;
    suspectUntilNanos[directory.getSite(index)] = NEVER;
    budget = Math.min(MAX_BUDGET, budget + 1);
  }

  /** Records a response's advice and refusal, and returns the seconds that the phone must wait. */
  public synchronized int recordResponse(int index, SyncResponse response, long nowNanos) {
    recordAdvice(response.getAvoidedGateways(), nowNanos);
    if (response.retryAfterSeconds() == 0) {
      return 0;
    }
    long retryAfterNanos = TimeUnit.SECONDS.toNanos(response.retryAfterSeconds());
    long waitNanos = recordRefusal(index, retryAfterNanos, response.findRefusalScope(), nowNanos);
    return (int) Math.ceil((double) waitNanos / TimeUnit.SECONDS.toNanos(1));
  }

  synchronized void recordAdvice(long avoidedMask, long nowNanos) {
    advisedMask = avoidedMask;
    advisedUntilNanos = nowNanos + MEMORY_NANOS;
  }

  /**
   * Records a {@code Retry-After}, and returns how long the phone must wait. One that a gateway
   * gives for itself holds the phone back from that gateway only.
   */
  synchronized long recordRefusal(
      int index, long retryAfterNanos, @Nullable RefusalScope scope, long nowNanos) {
    pinnedIndex = -1;
    if (scope == RefusalScope.SHARD) {
      pinnedIndex = index;
      preferredIndex = index;
      budget = 0;
    }
    if (scope != RefusalScope.GATEWAY) {
      return retryAfterNanos;
    }
    heldUntilNanos[index] = nowNanos + retryAfterNanos;
    long[] waitsNanos =
        Arrays.stream(heldUntilNanos)
            .filter(untilNanos -> isBefore(nowNanos, untilNanos))
            .map(untilNanos -> untilNanos - nowNanos)
            .toArray();
    int firstIndex = selectFirst(nowNanos);
    if (waitsNanos.length < MAX_HELD_COUNT && !isBefore(nowNanos, heldUntilNanos[firstIndex])) {
      return 0;
    }
    budget = 0;
    return Arrays.stream(waitsNanos).min().orElse(0);
  }

  /**
   * Returns the best gateway after {@code previousIndex}, or that one if all are {@code excluded}.
   * Among equals it draws one, so that the surviving sites share a lost site's phones. Without
   * known sites it takes the next in the list, whose order alternates them.
   */
  synchronized int selectNext(int previousIndex, BitSet excluded, BitSet tried, long nowNanos) {
    boolean drawsAmongEquals = directory.hasSites();
    int bestIndex = previousIndex;
    int bestRank = Integer.MAX_VALUE;
    int equalCount = 0;
    for (int offset = 1; offset <= getGatewayCount(); offset++) {
      int index = (previousIndex + offset) % getGatewayCount();
      int site = directory.getSite(index);
      int rank =
          (isBefore(nowNanos, heldUntilNanos[index]) ? HELD_RANK : 0)
              + (isAvoided(index, nowNanos) ? AVOIDED_RANK : 0)
              + (tried.get(index) || index == previousIndex ? TRIED_RANK : 0)
              + (isBefore(nowNanos, suspectUntilNanos[site]) ? SUSPECT_SITE_RANK : 0)
              + (site == directory.getSite(previousIndex) ? SAME_SITE_RANK : 0);
      if (excluded.get(index) || rank > bestRank) {
        continue;
      }
      equalCount = rank < bestRank ? 1 : equalCount + 1;
      if (equalCount == 1 || (drawsAmongEquals && random.nextInt(equalCount) == 0)) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }

  synchronized void setPreferredIndex(int index) {
    preferredIndex = index;
  }

  /** Makes another gateway the first choice, because {@code index} may be cut off from a shard. */
  synchronized void preferAnother(int index, BitSet tried, long nowNanos) {
    if (!isPinned(index)) {
      preferredIndex = selectNext(index, new BitSet(), tried, nowNanos);
    }
  }

  synchronized boolean isPinned(int index) {
    return index == pinnedIndex;
  }

  /** Records that a gateway has failed, or was silent while another answered. */
  synchronized void recordSilence(int index, long nowNanos) {
    pinnedIndex = isPinned(index) ? -1 : pinnedIndex;
    silentUntilNanos[index] = nowNanos + MEMORY_NANOS;
    suspectUntilNanos[directory.getSite(index)] = nowNanos + MEMORY_NANOS;
  }

  /** Records the sites and the states in a gateway's list. */
  synchronized void recordList(GatewayList list, long nowNanos) {
    directory = directory.withList(list);
    recordAdvice(list.computeAvoidedMask(), nowNanos);
  }

  /** Records the duration of a TCP handshake. */
  synchronized void recordRoundTrip(long nanos) {
    roundTripNanos = nanos;
  }

  /** Returns the latest round trip, or 0. */
  synchronized long getRoundTripNanos() {
    return roundTripNanos;
  }

  synchronized int getAddressIndex(int index) {
    return addressIndexes[index];
  }

  synchronized void setAddressIndex(int index, int addressIndex) {
    addressIndexes[index] = addressIndex;
  }

  synchronized GatewayDirectory getDirectory() {
    return directory;
  }

  /** Returns whether a gateway is held or avoided. */
  synchronized boolean shouldLeave(int index, long nowNanos) {
    return isBefore(nowNanos, heldUntilNanos[index]) || isAvoided(index, nowNanos);
  }

  /** Returns whether the bank itself has said that a gateway is down or busy. */
  synchronized boolean isAdvisedAgainst(int index, long nowNanos) {
    return isBefore(nowNanos, advisedUntilNanos) && directory.isCovered(index, advisedMask);
  }

  synchronized boolean hasProbeBudget() {
    return budget >= PROBE_COST;
  }

  synchronized void chargeProbe() {
    budget = Math.max(0, budget - PROBE_COST);
  }

  private boolean isAvoided(int index, long nowNanos) {
    return isBefore(nowNanos, silentUntilNanos[index]) || isAdvisedAgainst(index, nowNanos);
  }

  private static boolean isBefore(long nowNanos, long untilNanos) {
    return untilNanos != NEVER && nowNanos - untilNanos < 0;
  }
}
