package org.offpay.client;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.upload.UploadResult.Undecided;

/**
 * The datagrams of one synchronization, with the window and the retransmissions of RFC 8085. It has
 * no socket, clock or thread, so blocking and asynchronous clients can share it. Not thread-safe.
 */
public final class DatagramExchange {
  public static final int PACKETS_PER_DATAGRAM = 3;
  public static final int MAX_UNANSWERED_COUNT = 10;

  /** A longer upload goes over HTTPS, which has congestion control for it. */
  public static final int MAX_PACKET_COUNT = 4 * MAX_UNANSWERED_COUNT * PACKETS_PER_DATAGRAM;

  /** The timeout before a round trip is measured, and the silence after which HTTPS starts. */
  public static final long FIRST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The silence after which an empty request asks another site which gateways are down or busy. Its
   * answer waits for no shard, so it costs that gateway next to nothing and takes one round trip.
   */
  private static final long QUERY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final SyncRequest QUERY =
      new SyncRequest(Collections.emptyList(), 0, null, null, SyncExtensions.EMPTY);

  /** The silence after which one datagram goes to another site, as in RFC 8305. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Covers the spread of a busy gateway's response times. */
  private static final long MIN_TIMEOUT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A later answer shows a pause of the gateway or of the app, not the speed of the path. */
  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** With a window of 1, the timeouts of the datagrams would add up. */
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_ATTEMPT_COUNT = 4;

  /**
   * A datagram to send now. If {@code isQuery}, it has no part of the request, and gets no {@link
   * Answer}.
   */
  public record Transmission(int gatewayIndex, byte[] datagram, boolean isQuery) {}

  /**
   * A response to the request that holds the packets at {@code packetIndexes}. If packets are still
   * in progress, the request is repeated and another response follows.
   *
   * @param newTokens those of the response that the phone may keep
   * @param retryAfterSeconds how long the phone must wait; 0 if another gateway may have capacity
   */
  public record Answer(
      int[] packetIndexes,
      SyncResponse response,
      List<DatagramToken> newTokens,
      int retryAfterSeconds) {}

  private static final class Slot {
    final int[] packetIndexes;
    final SyncRequest request;
    final byte[] datagram;
    final BitSet triedGateways = new BitSet();
    int attemptCount;
    int lossCount;
    int gatewayIndex;
    long sentAtNanos;
    boolean hasAnswer;

    /** Whether an answer of {@code gatewayIndex} can only be one to the last transmission. */
    boolean isUnambiguous;

    /** Set while the gateway has answered the last transmission with packets in progress. */
    boolean isInProgress;

    /** Set if {@code gatewayIndex} has refused for itself, or another says it is down or busy. */
    boolean isRedirected;

    /** Whether the last transmission got an answer, if only that it should be repeated. */
    boolean isAcknowledged;

    Slot(int[] packetIndexes, SyncRequest request, byte[] datagram) {
      this.packetIndexes = packetIndexes;
      this.request = request;
      this.datagram = datagram;
    }
  }

  /** A repetition of the first datagram to another gateway, which counts as no attempt or loss. */
  private record Probe(Slot slot, int gatewayIndex, long sentAtNanos) {}

  private final Cipher cipher;
  private final Random random;
  private final DatagramToken token;
  private final GatewaySelector selector;
  private final int gatewayCount;

  /** In order of first transmission, so the first {@link #window} may be in flight. */
  private final List<Slot> unanswered = new ArrayList<>();

  private final BitSet unreachableGateways = new BitSet();

  private final BitSet contactedGateways = new BitSet();
  private final BitSet responsiveGateways = new BitSet();

  private @Nullable Probe probe;
  private byte @Nullable [] query;
  private int gatewayIndex;
  private int window = MAX_UNANSWERED_COUNT;
  private long windowReducedAtNanos = Long.MIN_VALUE;
  private long roundTripNanos;
  private long answeredAtNanos = Long.MIN_VALUE;
  private boolean isStopped;
  private @Nullable Long deadlineNanos;

  /**
   * Divides {@code whole} among datagrams. The first has its section and its request for tokens.
   *
   * @param allowanceCount how many allowances the phone expects in the status
   */
  public DatagramExchange(
      Cipher cipher,
      Random random,
      DatagramToken token,
      SyncRequest whole,
      int allowanceCount,
      GatewaySelector selector,
      int firstGatewayIndex) {
    if (!fitsDatagrams(whole.packets(), whole.section())) {
      throw new IllegalArgumentException("the request does not fit in datagrams");
    }
    this.cipher = cipher;
    this.random = random;
    this.token = token;
    this.selector = selector;
    gatewayCount = selector.getGatewayCount();
    gatewayIndex = firstGatewayIndex;
    int packetCount = whole.packets().size();
    for (int start = 0; start == 0 || start < packetCount; start += PACKETS_PER_DATAGRAM) {
      boolean isFirst = start == 0;
      int end = Math.min(packetCount, start + PACKETS_PER_DATAGRAM);
      SyncRequest part =
          new SyncRequest(
              whole.packets().subList(start, end),
              isFirst ? whole.tokenCount() : 0,
              null,
              isFirst ? whole.section() : null,
              whole.extensions());
      unanswered.add(
          new Slot(
              IntStream.range(start, end).toArray(), part, encryptRequest(part, allowanceCount)));
    }
  }

  /** Returns whether a phone that has {@code need} starts with datagrams for {@code packets}. */
  public static boolean isPreferred(SyncHandler.Need need, List<byte[]> packets) {
    // Beside a connection that the phone needs anyway, datagrams would only add a round trip.
    return need != SyncHandler.Need.UPDATES && fitsDatagrams(packets, null);
  }

  /** A balance must share the only datagram, or it could be read before another's packets. */
  public static boolean fitsDatagrams(List<byte[]> packets, @Nullable SyncSection section) {
    boolean readsBalance =
        section != null && section.claims().balanceRead() != SyncSection.BalanceRead.NONE;
    return packets.size() <= (readsBalance ? PACKETS_PER_DATAGRAM : MAX_PACKET_COUNT)
        && packets.stream().allMatch(packet -> packet.length <= PacketHeader.PACKET_LENGTH);
  }

  /** Returns the next datagram that is due, or null. A repetition has the same bytes. */
  public @Nullable Transmission pollTransmission(long nowNanos) {
    if (deadlineNanos == null) {
      deadlineNanos = nowNanos + MAX_DURATION_NANOS;
    }
    isStopped |= nowNanos - deadlineNanos >= 0;
    for (Slot slot : listInWindow()) {
      if (!isStopped
          && slot.attemptCount < MAX_ATTEMPT_COUNT
          && getDelayNanos(slot, nowNanos) <= 0) {
        slot.gatewayIndex = selectDestination(slot, nowNanos);
        slot.isInProgress = false;
        slot.isRedirected = false;
        slot.isAcknowledged = false;
        slot.attemptCount++;
        slot.sentAtNanos = nowNanos;
        slot.isUnambiguous = !slot.triedGateways.get(slot.gatewayIndex);
        slot.triedGateways.set(slot.gatewayIndex);
        contactedGateways.set(slot.gatewayIndex);
        return new Transmission(slot.gatewayIndex, slot.datagram, /* isQuery= */ false);
      }
    }
    if (getQueryDelayNanos(nowNanos) <= 0) {
      query = encryptRequest(QUERY, 0);
      int index =
          selector.selectNext(gatewayIndex, unreachableGateways, contactedGateways, nowNanos);
      return new Transmission(index, query, /* isQuery= */ true);
    }
    return getProbeDelayNanos(nowNanos) <= 0 ? sendProbe(nowNanos) : null;
  }

  /**
   * Returns the time until the next timeout, once {@link #pollTransmission} has returned null. It
   * is 0 if the exchange is over: all is answered, or the rest has failed or is out of time.
   */
  public long getWaitNanos(long nowNanos) {
    long waitNanos =
        Math.max(1, Math.min(getQueryDelayNanos(nowNanos), getProbeDelayNanos(nowNanos)));
    for (Slot slot : listInWindow()) {
      long delayNanos = getDelayNanos(slot, nowNanos);
      if (delayNanos > 0) {
        waitNanos = Math.min(waitNanos, delayNanos);
      }
    }
    if (waitNanos == Long.MAX_VALUE || deadlineNanos == null) {
      return 0;
    }
    return Math.max(0, Math.min(waitNanos, deadlineNanos - nowNanos));
  }

  /**
   * Returns null unless {@code received} is an authentic answer to a datagram that awaits one.
   * Datagrams may be due afterwards in any case.
   */
  public @Nullable Answer acceptDatagram(byte[] received, int sourceIndex, long nowNanos) {
    for (Slot slot : unanswered) {
      byte[] plaintext = token.decryptResponse(cipher, slot.datagram, received);
      if (plaintext != null) {
        return acceptResponse(slot, plaintext, sourceIndex, nowNanos);
      }
    }
    byte[] advice = query == null ? null : token.decryptResponse(cipher, query, received);
    if (advice != null) {
      acceptAdvice(advice, sourceIndex, nowNanos);
    }
    return null;
  }

  /** Records that a gateway's port is closed. Its datagrams go to the next gateway at once. */
  public void markUnreachable(int index, long nowNanos) {
    selector.recordSilence(index, nowNanos);
    unreachableGateways.set(index);
    isStopped |= unreachableGateways.cardinality() == gatewayCount;
    avoidGateway(index, nowNanos);
    restartDatagrams(index);
  }

  /** Makes a gateway's datagrams due as if they had not been sent. */
  void restartDatagrams(int index) {
    for (Slot slot : unanswered) {
      slot.attemptCount = slot.gatewayIndex == index ? 0 : slot.attemptCount;
    }
  }

  /** Returns the gateway that answered last, or else the next to try. */
  public int getGatewayIndex() {
    return gatewayIndex;
  }

  /** Returns whether any datagram has been answered. */
  public boolean hasAnswer() {
    return answeredAtNanos != Long.MIN_VALUE;
  }

  private byte[] encryptRequest(SyncRequest request, int allowanceCount) {
    int datagramLength =
        Math.min(
            DatagramToken.MAX_DATAGRAM_LENGTH,
            SyncResponse.computeMaxLength(request, allowanceCount)
                + DatagramToken.RESPONSE_OVERHEAD);
    return token.encryptRequest(
        cipher, random, request.encodePadded(datagramLength - DatagramToken.REQUEST_OVERHEAD));
  }

  /** Starts afresh at another gateway if the answer to the query advises against the silent one. */
  private void acceptAdvice(byte[] plaintext, int sourceIndex, long nowNanos) {
    try {
      selector.recordAdvice(SyncResponse.decode(QUERY, plaintext).getAvoidedGateways(), nowNanos);
    } catch (MalformedMessageException e) {
      return;
    }
    responsiveGateways.set(sourceIndex);
    int silentIndex = gatewayIndex;
    if (!hasAnswer() && selector.isAdvisedAgainst(silentIndex, nowNanos)) {
      avoidGateway(silentIndex, nowNanos);
      if (gatewayIndex != silentIndex) {
        restartDatagrams(silentIndex);
      }
    }
  }

  /** Returns {@link Long#MAX_VALUE} if no query is to be sent. */
  private long getQueryDelayNanos(long nowNanos) {
    long probeDelayNanos = getProbeDelayNanos(nowNanos);
    // Advice names gateways by their ids, which only the bank's list relates to URLs.
    return query != null || probeDelayNanos == Long.MAX_VALUE || !selector.getDirectory().hasSites()
        ? Long.MAX_VALUE
        : probeDelayNanos - PROBE_DELAY_NANOS + QUERY_DELAY_NANOS;
  }

  private @Nullable Answer acceptResponse(
      Slot slot, byte[] plaintext, int sourceIndex, long nowNanos) {
    SyncResponse response;
    try {
      response = SyncResponse.decode(slot.request, plaintext);
    } catch (MalformedMessageException e) {
      return null;
    }
    if (probe != null
        && probe.slot() == slot
        && probe.gatewayIndex() == sourceIndex
        && slot.attemptCount == 1) {
      slot.gatewayIndex = sourceIndex;
      slot.sentAtNanos = probe.sentAtNanos();
    }
    responsiveGateways.set(sourceIndex);
    selector.recordAnswer(sourceIndex);
    int retryAfterSeconds = selector.recordResponse(sourceIndex, response, nowNanos);
    // The delay of a busy gateway, or of a refusal, says nothing about the others.
    if (slot.isUnambiguous
        && slot.gatewayIndex == sourceIndex
        && !selector.shouldLeave(sourceIndex, nowNanos)) {
      roundTripNanos =
          Math.max(roundTripNanos, Math.min(MAX_ROUND_TRIP_NANOS, nowNanos - slot.sentAtNanos));
    }
    // A datagram may be replayed, and the thief of one key must not follow the phone to the next.
    List<DatagramToken> newTokens =
        response.tokens().stream()
            .filter(issued -> !slot.hasAnswer && issued.getKeyId() == token.getKeyId())
            .collect(toList());
    slot.hasAnswer = true;
    slot.isAcknowledged = true;
    slot.isInProgress =
        response.retryAfterSeconds() == 0 && response.results().contains(Undecided.RETRY);
    slot.isRedirected = response.retryAfterSeconds() > 0 && retryAfterSeconds == 0;
    // A section that found no shard is repeated after its timeout, as if the answer were lost.
    boolean isUnavailable =
        response.refusal() != null && response.refusal().reason() == SyncRefusal.Reason.UNAVAILABLE;
    if (!(slot.isInProgress || slot.isRedirected || isUnavailable)
        || slot.attemptCount == MAX_ATTEMPT_COUNT) {
      unanswered.remove(slot);
    }
    answeredAtNanos = nowNanos;
    if (!unreachableGateways.get(sourceIndex) && !selector.shouldLeave(sourceIndex, nowNanos)) {
      gatewayIndex = sourceIndex;
    }
    if (isUnavailable) {
      // The gateway itself may be cut off from the shard.
      avoidGateway(sourceIndex, nowNanos);
    }
    followAdvice(nowNanos);
    isStopped |= retryAfterSeconds > 0;
    return new Answer(slot.packetIndexes, response, newTokens, retryAfterSeconds);
  }

  /** Moves the datagrams of gateways that are down or busy, without waiting for their timeouts. */
  private void followAdvice(long nowNanos) {
    if (selector.shouldLeave(gatewayIndex, nowNanos)) {
      avoidGateway(gatewayIndex, nowNanos);
    }
    selector.setPreferredIndex(gatewayIndex);
    if (!selector.shouldLeave(gatewayIndex, nowNanos)) {
      for (Slot slot : unanswered) {
        slot.isRedirected |=
            slot.attemptCount > 0 && selector.isAdvisedAgainst(slot.gatewayIndex, nowNanos);
      }
    }
  }

  /** Returns {@link Long#MAX_VALUE} if no probe is to be sent. */
  private long getProbeDelayNanos(long nowNanos) {
    if (probe != null
        || isStopped
        || hasAnswer()
        || unanswered.isEmpty()
        || unreachableGateways.cardinality() >= gatewayCount - 1) {
      return Long.MAX_VALUE;
    }
    Slot first = unanswered.get(0);
    return first.attemptCount == 1
        ? PROBE_DELAY_NANOS - (nowNanos - first.sentAtNanos)
        : Long.MAX_VALUE;
  }

  private Transmission sendProbe(long nowNanos) {
    Slot first = unanswered.get(0);
    int index =
        selector.selectNext(first.gatewayIndex, unreachableGateways, contactedGateways, nowNanos);
    probe = new Probe(first, index, nowNanos);
    first.triedGateways.set(index);
    contactedGateways.set(index);
    return new Transmission(index, first.datagram, /* isQuery= */ false);
  }

  private int selectDestination(Slot slot, long nowNanos) {
    if (slot.attemptCount == 0 || slot.isRedirected) {
      return gatewayIndex;
    }
    if (!slot.isInProgress) {
      handleTimeout(slot, nowNanos);
    } else if (slot.attemptCount == 1) {
      return slot.gatewayIndex;
    } else {
      // The gateway itself may be cut off from the shard.
      avoidGateway(slot.gatewayIndex, nowNanos);
    }
    return gatewayIndex;
  }

  /** The datagrams that were in flight together reduce the window once. */
  private void handleTimeout(Slot slot, long nowNanos) {
    // One gateway's silence, while another answers, is no sign of congestion.
    boolean isGatewaySilent = hasAnswer() && !responsiveGateways.get(slot.gatewayIndex);
    if (isGatewaySilent) {
      selector.recordSilence(slot.gatewayIndex, nowNanos);
    }
    boolean isLoss = !slot.isAcknowledged && !isGatewaySilent;
    slot.lossCount += isLoss ? 1 : 0;
    if (isLoss && slot.sentAtNanos >= windowReducedAtNanos) {
      windowReducedAtNanos = nowNanos;
      window = Math.max(1, window / 2);
    }
    // A gateway that has answered since is working, and the next one may not be.
    if (slot.gatewayIndex != gatewayIndex || answeredAtNanos <= slot.sentAtNanos) {
      avoidGateway(slot.gatewayIndex, nowNanos);
    }
  }

  private void avoidGateway(int index, long nowNanos) {
    if (gatewayIndex == index) {
      gatewayIndex = selectSuccessor(index, nowNanos);
    }
  }

  /** Prefers another gateway that has answered, then an untried one, to one that is silent. */
  private int selectSuccessor(int index, long nowNanos) {
    for (IntPredicate isSuitable :
        Arrays.<IntPredicate>asList(
            candidate -> candidate != index && responsiveGateways.get(candidate),
            candidate -> !contactedGateways.get(candidate),
            responsiveGateways::get)) {
      BitSet excluded = (BitSet) unreachableGateways.clone();
      IntStream.range(0, gatewayCount)
          .filter(
              candidate -> !isSuitable.test(candidate) || selector.shouldLeave(candidate, nowNanos))
          .forEach(excluded::set);
      if (excluded.cardinality() < gatewayCount) {
        return selector.selectNext(index, excluded, new BitSet(), nowNanos);
      }
    }
    return selector.selectNext(index, unreachableGateways, new BitSet(), nowNanos);
  }

  private List<Slot> listInWindow() {
    return unanswered.subList(0, Math.min(window, unanswered.size()));
  }

  private long getDelayNanos(Slot slot, long nowNanos) {
    if (slot.attemptCount == 0 || slot.isInProgress || slot.isRedirected) {
      return 0;
    }
    long timeoutNanos =
        roundTripNanos == 0
            ? FIRST_TIMEOUT_NANOS
            : roundTripNanos + Math.max(MIN_TIMEOUT_MARGIN_NANOS, roundTripNanos / 2);
    return (timeoutNanos << slot.lossCount) - (nowNanos - slot.sentAtNanos);
  }
}
