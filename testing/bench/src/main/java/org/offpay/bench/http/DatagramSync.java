package org.offpay.bench.http;

import static org.offpay.bench.history.HistoryClock.NEVER;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.offpay.bench.history.HistoryClock;
import org.offpay.client.DatagramExchange;
import org.offpay.client.DatagramExchange.Transmission;

/** Drives the shipped client's {@link DatagramExchange} on an event loop, without blocking. */
final class DatagramSync {
  /** Takes the events of an exchange. */
  interface Listener {
    void handleSend(int gateway);

    void handleAnswer(DatagramExchange.Answer answer, Attempt attempt);

    /** The first timeout has passed without any answer. The exchange continues. */
    void handleSilence();

    /**
     * The exchange is over. {@code attempt} counts as sent only if every datagram was answered and
     * none was refused.
     */
    void handleEnd(Attempt attempt, int retryAfterSeconds);
  }

  private final DatagramLink link;
  private final GatewayActivity activity;
  private final DatagramExchange exchange;
  private final int packetCount;
  private final Listener listener;
  private final LoopTimer timer;
  private final int phone = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
  private final long startMicros = HistoryClock.getMicros();
  private final long startNanos = System.nanoTime();
  private final List<Transmission> transmissions = new ArrayList<>();
  private final Set<byte[]> sentDatagrams = Collections.newSetFromMap(new IdentityHashMap<>());

  /** By the array of each datagram's packet indexes. */
  private final Set<int[]> answeredDatagrams = Collections.newSetFromMap(new IdentityHashMap<>());

  /** An exchange that runs out of time leaves datagrams unsent. */
  private int answeredPacketCount;

  private long lastSendMicros;
  private long deliveryMicros;
  private int retryAfterSeconds;
  private boolean hasReportedSilence;
  private boolean isStopped;

  DatagramSync(
      EventLoop eventLoop,
      DatagramLink link,
      GatewayActivity activity,
      DatagramExchange exchange,
      int packetCount,
      Listener listener) {
    this.link = link;
    this.activity = activity;
    this.exchange = exchange;
    this.packetCount = packetCount;
    this.listener = listener;
    timer = new LoopTimer(eventLoop);
  }

  /** Sends what is due, then waits for the next timeout or ends the exchange. */
  void advanceExchange() {
    long nowNanos = System.nanoTime();
    for (Transmission next = exchange.pollTransmission(nowNanos);
        next != null;
        next = exchange.pollTransmission(nowNanos)) {
      sendDatagram(next);
    }
    long waitNanos = exchange.getWaitNanos(nowNanos);
    if (waitNanos > 0) {
      timer.schedule(waitNanos, TimeUnit.NANOSECONDS, this::handleTimeout);
      return;
    }
    stop();
    boolean isDelivered =
        retryAfterSeconds == 0
            && answeredDatagrams.size() == sentDatagrams.size()
            && answeredPacketCount == packetCount;
    listener.handleEnd(
        createAttempt(exchange.getGatewayIndex(), isDelivered ? deliveryMicros : NEVER),
        retryAfterSeconds);
  }

  void handleAnswer(byte[] received, int gateway, int datagramLength) {
    DatagramExchange.Answer answer = exchange.acceptDatagram(received, gateway, System.nanoTime());
    if (answer == null) {
      advanceExchange();
      return;
    }
    if (received.length > datagramLength) {
      activity.recordOversizedAnswer();
    }
    // A datagram that one gateway refused for itself is still to be delivered.
    if (answer.response().retryAfterSeconds() == 0
        && answeredDatagrams.add(answer.packetIndexes())) {
      answeredPacketCount += answer.packetIndexes().length;
      deliveryMicros = lastSendMicros;
    }
    retryAfterSeconds = Math.max(retryAfterSeconds, answer.retryAfterSeconds());
    listener.handleAnswer(answer, createAttempt(gateway, lastSendMicros));
    advanceExchange();
  }

  void handleClosedPort(int gateway) {
    if (!isStopped) {
      exchange.markUnreachable(gateway, System.nanoTime());
      advanceExchange();
    }
  }

  /** Ends the exchange without a call to the listener. */
  void stop() {
    isStopped = true;
    timer.cancel();
    for (Transmission sent : transmissions) {
      link.getPort(sent.gatewayIndex(), phone).stopAwaiting(sent.datagram());
    }
    int queryCount = (int) transmissions.stream().filter(Transmission::isQuery).count();
    activity.recordDatagrams(
        transmissions.size(), transmissions.size() - queryCount - sentDatagrams.size());
  }

  private void handleTimeout() {
    boolean isSilent =
        !hasReportedSilence
            && !exchange.hasAnswer()
            && System.nanoTime() - startNanos >= DatagramExchange.FIRST_TIMEOUT_NANOS;
    hasReportedSilence |= isSilent;
    advanceExchange();
    if (isSilent && !isStopped) {
      listener.handleSilence();
    }
  }

  private void sendDatagram(Transmission next) {
    transmissions.add(next);
    if (!next.isQuery()) {
      listener.handleSend(next.gatewayIndex());
      sentDatagrams.add(next.datagram());
      lastSendMicros = HistoryClock.getMicros();
    }
    link.getPort(next.gatewayIndex(), phone).sendDatagram(this, next.datagram());
  }

  private Attempt createAttempt(int gateway, long sentMicros) {
    return new Attempt(
        gateway, startMicros, sentMicros, HistoryClock.getMicros(), null, "datagrams unanswered");
  }
}
