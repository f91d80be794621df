package org.offpay.nativecrypto;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.upload.PacketCheck;

/**
 * Measures the cryptography of one new payment: open the packet, verify the payer's signature and
 * sign the receipt. The result is the thread CPU time of the fastest round, so it excludes garbage
 * collection and compilation, and a ratio of server CPU to it is never understated.
 */
public final class CryptoRoofline {
  private static final int PACKETS_PER_ROUND = 500;
  private static final int ROUND_COUNT = 50;

  private CryptoRoofline() {}

  /** Returns the microseconds of CPU per payment. Runs for about 3 s on the calling thread. */
  public static double measureMicrosPerPayment() {
    SyntheticBank bank = new SyntheticBank(NativeCryptoProvider.INSTANCE, new SecureRandom());
    List<byte[]> packets =
        Stream.generate(() -> bank.createPacket(0)).limit(PACKETS_PER_ROUND).toList();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long fastestNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      packets.forEach(packet -> processPacket(bank, packet));
      fastestNanos = Math.min(fastestNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return fastestNanos / 1e3 / PACKETS_PER_ROUND;
  }

  private static void processPacket(SyntheticBank bank, byte[] packet) {
    PacketCheck check = bank.getVerifier().verifyPacket(packet);
    if (!(check instanceof PacketCheck.Verified verified)) {
      throw new IllegalStateException("a valid packet was rejected: " + check);
    }
    bank.getSigner().signVerdict(verified.paymentId(), Outcome.SETTLED, 1);
  }
}
