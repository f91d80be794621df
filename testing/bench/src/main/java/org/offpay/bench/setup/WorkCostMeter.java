package org.offpay.bench.setup;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.offpay.bench.report.WorkCosts;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.SyntheticPacketFactory;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;

/** Times the servers' unavoidable operations on the calling thread. */
final class WorkCostMeter {
  private static final CryptoProvider CRYPTO = NativeCryptoProvider.INSTANCE;
  private static final int ROUND_COUNT = 30;
  private static final int OPERATIONS_PER_ROUND = 20;

  private WorkCostMeter() {}

  /**
   * {@code paymentMicros} is the crypto roofline. Less opening and signing, it is the cost of a
   * verification.
   */
  static WorkCosts measureCosts(double paymentMicros, int serialsPerAllowance) {
    OnlineKeys keys = OnlineKeys.generateThrowaway(CRYPTO);
    SyntheticPacketFactory payer = new SyntheticPacketFactory(keys);
    byte[] ticketPacket = payer.createTicketPacket(0);
    byte[] hpkePacket = payer.createPacket(0);
    Random random = ThreadLocalRandom.current();
    SigningKey serverKey = CRYPTO.importP256Key(new SecretBytes(Sha256.computeDigest(new byte[1])));
    byte[] clientKey = CRYPTO.importX25519Key(SecretBytes.generate(random)).getPublicKey();
    Allowance allowance =
        new Allowance(
            WalletId.of(0, 1),
            new AllowanceId(1, 1),
            WalletKey.of(serverKey),
            1,
            1,
            0,
            serialsPerAllowance,
            1,
            1);
    PaymentId paymentId = new PaymentId(new byte[PaymentId.LENGTH]);
    double openMicros =
        measureMicros(
            () -> keys.getPacketVerifier().openPacket(ticketPacket, 0, ticketPacket.length));
    double signMicros =
        measureMicros(() -> keys.getSigner().signVerdict(paymentId, Outcome.SETTLED, 1));
    return new WorkCosts(
        paymentMicros,
        measureMicros(() -> keys.getPacketVerifier().openPacket(hpkePacket, 0, hpkePacket.length))
            - openMicros,
        measureMicros(() -> Sha256.computeDigest(ticketPacket)),
        Math.max(0, paymentMicros - openMicros - signMicros),
        signMicros
            + measureMicros(() -> keys.getTicketKeys().issueBook(allowance, keys.getSigner())),
        measureMicros(
            () ->
                serverKey.sign(
                    requireNonNull(
                        CRYPTO
                            .importX25519Key(SecretBytes.generate(random))
                            .computeSharedSecret(clientKey)))));
  }

  /** The fastest round excludes compilation and contention. */
  private static double measureMicros(Supplier<?> operation) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Object[] results = new Object[OPERATIONS_PER_ROUND];
    long fastestNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      Arrays.setAll(results, index -> operation.get());
      fastestNanos = Math.min(fastestNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return fastestNanos / 1e3 / OPERATIONS_PER_ROUND;
  }
}
