package org.offpay.crypto;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketVerifier;

/**
 * Measures the cryptography of one new payment: open the packet, verify the payer's signature and
 * sign the receipt. Results are microseconds of the calling thread's CPU time.
 */
public final class CryptoRoofline {
  private static final int PACKETS_PER_ROUND = 500;
  private static final int ROUND_COUNT = 50;

  private final PacketVerifier verifier;
  private final BankSigner signer;
  private final List<byte[]> packets;

  public CryptoRoofline() {
    OnlineKeys keys = OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);
    verifier = keys.getPacketVerifier();
    signer = keys.getSigner();
    SyntheticPayer payer = new SyntheticPayer(keys);
    packets = Stream.generate(() -> payer.createTicketPacket(0)).limit(PACKETS_PER_ROUND).toList();
  }

  /**
   * Returns the fastest of about 3 s of rounds. That excludes garbage collection, compilation and
   * contention for the core, so a ratio of server CPU to it is never understated.
   */
  public double measureFastestRound() {
    return DoubleStream.generate(this::measureRound).limit(ROUND_COUNT).min().orElseThrow();
  }

  /** Returns the mean cost of a payment over about 60 ms. */
  public double measureRound() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    // Creates this thread's engines.
    processPacket(packets.get(0));
    long startNanos = threads.getCurrentThreadCpuTime();
    packets.forEach(this::processPacket);
    return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / PACKETS_PER_ROUND;
  }

  private void processPacket(byte[] packet) {
    PacketCheck check = verifier.verifyPacket(packet);
    if (!(check instanceof PacketCheck.Verified verified)) {
      throw new IllegalStateException("a valid packet was rejected: " + check);
    }
    signer.signVerdict(verified.paymentId(), Outcome.SETTLED, 1);
  }
}
