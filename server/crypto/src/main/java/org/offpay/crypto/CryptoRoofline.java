package org.offpay.crypto;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.protocol.upload.PacketVerifier;

/**
 * Measures the cryptography of one new payment: open the packet, verify the payer's signature and
 * sign the receipt. Results are microseconds of the calling thread's CPU time.
 */
public final class CryptoRoofline {
  private static final int PACKETS_PER_ROUND = 500;
  private static final int ROUND_COUNT = 50;
  private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(1);

  private final PacketVerifier verifier;
  private final BankSigner signer;
  private final List<byte[]> packets;
  private final BatchVerifier batchVerifier = BatchVerifier.start(NativeCryptoProvider.INSTANCE);
  private final SignatureBatch batch = batchVerifier.createBatch();

  public CryptoRoofline() {
    OnlineKeys keys = OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);
    verifier = keys.getPacketVerifier();
    signer = keys.getSigner();
    SyntheticPacketFactory payer = new SyntheticPacketFactory(keys);
    packets = Stream.generate(() -> payer.createTicketPacket(0)).limit(PACKETS_PER_ROUND).toList();
  }

  /**
   * Returns the fastest of 50 rounds. That excludes garbage collection, compilation and contention
   * for the core, so a ratio of server CPU to it is never understated.
   */
  public double measureFastestRound() {
    try {
      batchVerifier.awaitWarmUp(WARM_UP_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return DoubleStream.generate(this::measureRound).limit(ROUND_COUNT).min().orElseThrow();
  }

  /** Returns the mean cost of a payment in one batch. */
  public synchronized double measureRound() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    // Creates this thread's engines.
    processPackets(packets.subList(0, 1));
    long startNanos = threads.getCurrentThreadCpuTime();
    processPackets(packets);
    return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / PACKETS_PER_ROUND;
  }

  private void processPackets(List<byte[]> validPackets) {
    List<PacketOpening.Opened> payments = new ArrayList<>();
    batch.clear();
    for (byte[] packet : validPackets) {
      var opened = (PacketOpening.Opened) verifier.openPacket(packet, 0, packet.length);
      batch.add(
          opened.getPayerKey(),
          verifier.encodeSignedMessage(opened),
          opened.getSignature(),
          opened.hint());
      payments.add(opened);
    }
    batch.verify();
    for (int index = 0; index < payments.size(); index++) {
      PacketOpening.Opened payment = payments.get(index);
      if (!batch.isValid(index)
          || !(verifier.checkPayee(payment) instanceof PacketCheck.Verified)) {
        throw new IllegalStateException(
            "the valid payment " + payment.paymentId() + " was rejected");
      }
      signer.signVerdict(payment.paymentId(), Outcome.SETTLED, 1);
    }
  }
}
