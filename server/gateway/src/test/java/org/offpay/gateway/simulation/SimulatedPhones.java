package org.offpay.gateway.simulation;

import static org.assertj.core.api.Assertions.fail;

import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.offpay.client.RetrySchedule;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.packets.UploadAnswer;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** Uploads payments as the shipped client does, and checks each answer as it arrives. */
final class SimulatedPhones {
  static final long NEVER = Long.MAX_VALUE;

  private static final int MAX_REQUEST_PACKETS = 64;
  private static final long RESPONSE_TIMEOUT_MILLIS = 5_000;
  private static final long SPOOL_DELAY_MILLIS = 50;
  private static final long MAX_SPOOL_DELAY_MILLIS = 800;
  private static final long DATAGRAM_TIMEOUT_MILLIS = 800;

  /** What the phones know of one payment. */
  static final class Payment {
    final long id;
    final int shard;
    long createdMillis;
    long firstPendingMillis = NEVER;
    long firstReceiptMillis = NEVER;

    Payment(long id, int shard) {
      this.id = id;
      this.shard = shard;
    }

    @Override
    public String toString() {
      return "payment " + id + " of shard " + shard;
    }
  }

  /** A packet that {@code gatewayId} must settle, since its delivery at {@code deliveredMillis}. */
  record Promise(Payment payment, int gatewayId, long deliveredMillis) {}

  final List<Payment> payments = new ArrayList<>();
  final List<Promise> openPromises = new ArrayList<>();

  /** The same for packets that were answered as in progress. */
  final List<Promise> acceptedPromises = new ArrayList<>();

  /** Shares of the requests: that disconnect, that are datagrams, and that are uploaded twice. */
  double disconnectFraction;

  double datagramFraction;
  double copyFraction;

  /** The share of the phones that upload nothing again after {@code pending}. */
  double departureFraction;

  /** False for released phones, which go to the next gateway after any refusal. */
  boolean readsRefusalScope;

  int uploadsPerSecond;
  int activeRequestCount;

  /** The packets of disconnected phones to which the limit of P2 for refusals has applied. */
  int refusedHangUpCount;

  // Since the last reset.
  final List<Long> latenciesMillis = new ArrayList<>();
  final int[] receiptCountsByGatewayId = new int[64];
  int refusedCount;

  private final VirtualScheduler scheduler;
  private final Random random;
  private final List<SimulatedShard> shards;
  private final List<SimulatedGateway> gateways;

  SimulatedPhones(
      VirtualScheduler scheduler,
      Random random,
      List<SimulatedShard> shards,
      List<SimulatedGateway> gateways) {
    this.scheduler = scheduler;
    this.random = random;
    this.shards = shards;
    this.gateways = gateways;
    scheduler.execute(this::startRequest);
  }

  List<Promise> listPromises() {
    return Stream.concat(openPromises.stream(), acceptedPromises.stream()).toList();
  }

  /** Sends full requests of junk without pause, until {@code endMillis}. */
  void startJunkConnection(SimulatedGateway gateway, long endMillis) {
    if (gateway.isRunning && scheduler.getNowMillis() < endMillis) {
      gateway.uploadPackets(
          random
              .longs(UploadCodec.MAX_PACKET_COUNT, Long.MIN_VALUE, 0)
              .mapToObj(id -> SimulatedCpu.createPacket(id, 0))
              .toList(),
          Intake.DEFAULT_TIMEOUT_MILLIS,
          answer -> scheduler.execute(() -> startJunkConnection(gateway, endMillis)));
    }
  }

  private void startRequest() {
    boolean isDatagram = random.nextDouble() < datagramFraction;
    int packetCount = 1 + random.nextInt(isDatagram ? 3 : MAX_REQUEST_PACKETS);
    if (uploadsPerSecond > 0) {
      List<Payment> created = Stream.generate(this::createPayment).limit(packetCount).toList();
      new Request(created, isDatagram).sendAttempt(drawGateway());
      if (random.nextDouble() < copyFraction) {
        new Request(created, isDatagram).sendAttempt(drawGateway());
      }
    }
    scheduler.scheduleTask(
        this::startRequest,
        (long)
            (random.nextExponential()
                * 1e9
                * packetCount
                / (uploadsPerSecond > 0 ? uploadsPerSecond : 1_000)));
  }

  private Payment createPayment() {
    Payment payment = new Payment(payments.size(), random.nextInt(shards.size()));
    payment.createdMillis = scheduler.getNowMillis();
    payments.add(payment);
    return payment;
  }

  private int drawGateway() {
    return random.nextInt(gateways.size());
  }

  /** One phone's packets, until each has a receipt or the phone has gone. */
  private final class Request {
    private final long startMillis = scheduler.getNowMillis();
    private final RetrySchedule schedule = new RetrySchedule(gateways.size(), random);
    private final boolean isDatagram;
    private final boolean isConnected;
    private final boolean isDeparting = random.nextDouble() < departureFraction;
    private List<Payment> unanswered;

    Request(List<Payment> payments, boolean isDatagram) {
      this.isDatagram = isDatagram;
      unanswered = payments;
      isConnected = isDatagram || random.nextDouble() >= disconnectFraction;
      activeRequestCount++;
    }

    void sendAttempt(int gatewayId) {
      SimulatedGateway gateway = gateways.get(gatewayId);
      long sentMillis = scheduler.getNowMillis();
      AtomicBoolean isAnswered = new AtomicBoolean();
      scheduler.scheduleAfterMillis(
          RESPONSE_TIMEOUT_MILLIS,
          () -> {
            if (!isAnswered.get() && gateway.isRunning) {
              fail("gateway %d has not answered the upload from %d ms", gatewayId, sentMillis);
            } else if (!isAnswered.get()) {
              // The limit of P2: a gateway that dies before it answers loses the packet.
              sendAttempt(drawGateway());
            }
          });
      if (gateway.isRunning) {
        gateway.uploadPackets(
            unanswered.stream()
                .map(payment -> SimulatedCpu.createPacket(payment.id, payment.shard))
                .toList(),
            isDatagram ? DATAGRAM_TIMEOUT_MILLIS : Intake.DEFAULT_TIMEOUT_MILLIS,
            answer -> {
              if (isAnswered.getAndSet(true) || answer.results().size() != unanswered.size()) {
                scheduler.execute(() -> fail("an upload got extra or missing results"));
              }
              // A task of its own, so that no future swallows a failed check.
              scheduler.execute(() -> handleAnswer(gateway, sentMillis, answer));
            });
      }
    }

    private void handleAnswer(SimulatedGateway gateway, long sentMillis, UploadAnswer answer) {
      List<UploadResult> results = answer.results();
      long retryAfterSeconds = answer.retryAfterSeconds();
      int gatewayId = gateway.id;
      List<Payment> remaining = new ArrayList<>();
      for (int index = 0; index < results.size(); index++) {
        Payment payment = unanswered.get(index);
        boolean isPending = results.get(index) == Undecided.PENDING;
        if (results.get(index) instanceof Decided decided) {
          recordReceipt(payment, decided.encodedVerdict());
          receiptCountsByGatewayId[gatewayId] += isConnected ? 1 : 0;
        } else if (isPending) {
          openPromises.add(new Promise(payment, gatewayId, sentMillis));
          if (isConnected && !isDeparting) {
            payment.firstPendingMillis = Math.min(payment.firstPendingMillis, sentMillis);
            remaining.add(payment);
          }
        } else if (!isConnected) {
          checkRetention(gateway, new Promise(payment, gatewayId, sentMillis), retryAfterSeconds);
        } else {
          if (retryAfterSeconds == 0) {
            recordAcceptance(gateway, new Promise(payment, gatewayId, sentMillis));
          }
          refusedCount++;
          remaining.add(payment);
        }
      }
      unanswered = remaining;
      if (remaining.isEmpty()) {
        activeRequestCount--;
        latenciesMillis.add(scheduler.getNowMillis() - startMillis);
      } else {
        boolean returnsToGateway = readsRefusalScope && answer.refusalScope() == RefusalScope.SHARD;
        scheduleRetry(returnsToGateway ? gatewayId : gatewayId + 1, retryAfterSeconds);
      }
    }

    /**
     * A phone that has disconnected sees no answer. Its packet must be in the journal, with P2's
     * deadline, unless the answer was a refusal and the packet is in the overflow log.
     */
    private void checkRetention(SimulatedGateway gateway, Promise promise, long retryAfterSeconds) {
      Payment payment = promise.payment();
      activeRequestCount++;
      scheduler.scheduleAfterMillis(
          retryAfterSeconds == 0 ? SPOOL_DELAY_MILLIS : MAX_SPOOL_DELAY_MILLIS,
          () -> {
            activeRequestCount--;
            if (shards.get(payment.shard).decidedAtMillisById.containsKey(payment.id)) {
              return;
            }
            if (gateway.hasJournaled(payment.id)) {
              // A refused packet is admitted once there is spare capacity.
              long admittedMillis =
                  gateway.hasOverflowed(payment.id) && retryAfterSeconds > 0
                      ? scheduler.getNowMillis()
                      : promise.deliveredMillis();
              openPromises.add(new Promise(payment, gateway.id, admittedMillis));
            } else if (retryAfterSeconds > 0 && gateway.hasOverflowed(payment.id)) {
              refusedHangUpCount++;
            } else if (gateway.isRunning) {
              fail("gateway %d dropped %s, whose phone has disconnected", gateway.id, payment);
            } else {
              // The limit of P2: a gateway that dies before its next fsync loses the packet.
              new Request(List.of(payment), false).sendAttempt(drawGateway());
            }
          });
    }

    /** The limit of P2: a gateway that dies before its next fsync loses the packet. */
    private void recordAcceptance(SimulatedGateway gateway, Promise promise) {
      scheduler.scheduleAfterMillis(
          SPOOL_DELAY_MILLIS,
          () -> {
            if (gateway.isRunning) {
              acceptedPromises.add(promise);
            }
          });
    }

    private void scheduleRetry(int gatewayId, long retryAfterSeconds) {
      scheduler.scheduleAfterMillis(
          schedule.drawDelayMillis(
              HttpURLConnection.HTTP_OK, TimeUnit.SECONDS.toMillis(retryAfterSeconds)),
          () -> sendAttempt(gatewayId % gateways.size()));
    }

    /** P1: a receipt follows its commit, names its payment, and is the same for every copy. */
    private void recordReceipt(Payment payment, byte[] verdict) {
      long decidedAtMillis =
          shards.get(payment.shard).decidedAtMillisById.getOrDefault(payment.id, NEVER);
      if (SimulatedCpu.getId(verdict) != payment.id
          || SimulatedCpu.getDecidedAtMillis(verdict) != decidedAtMillis) {
        fail("payment %d got a verdict that its shard did not record", payment.id);
      }
      payment.firstReceiptMillis = Math.min(payment.firstReceiptMillis, scheduler.getNowMillis());
    }
  }
}
