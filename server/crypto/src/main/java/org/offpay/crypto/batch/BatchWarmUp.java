package org.offpay.crypto.batch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;

/**
 * Runs the batch equation on generated signatures until the JIT compiler has made it faster than
 * the library. Every round is also a self-test.
 */
final class BatchWarmUp {
  private static final String VECTOR_MODULE = "jdk.incubator.vector";
  private static final String OPTIMIZING_COMPILER_LEVEL = "4";
  private static final long MAX_CPU_NANOS = Duration.ofSeconds(60).toNanos();

  /** The compiler's time advances only when a method is finished, and a kernel takes under 1 s. */
  private static final long MAX_CPU_NANOS_WITHOUT_PROGRESS = Duration.ofSeconds(4).toNanos();

  private static final long MIN_COMPILATION_MILLIS = 100;
  private static final int SIGNATURE_COUNT = 16 * Blocks.SIZE;
  private static final int REQUIRED_FAST_ROUNDS = 300;
  private static final int FORGED_INDEX = 0;

  /** By then every kernel is queued for compilation, and more rounds would delay the compiler. */
  private static final int ROUNDS_WITHOUT_PAUSE = 8;

  private static final long PAUSE_MILLIS = 100;

  private final CryptoProvider library;
  private final LongSupplier cpuClock;
  private final List<HintedSignature> signatures = new ArrayList<>();

  BatchWarmUp(CryptoProvider library, LongSupplier cpuClock, Random random) {
    this.library = library;
    this.cpuClock = cpuClock;
    SigningKey key = library.importP256Key(SecretBytes.generate(random));
    byte[] publicKey = key.getPublicKey();
    for (int index = 0; index < SIGNATURE_COUNT; index++) {
      byte[] message = {(byte) index};
      byte[] signature = key.sign(message);
      ParityHint hint = ParityHint.compute(publicKey, message, signature);
      signatures.add(
          new HintedSignature(
              publicKey, index == FORGED_INDEX ? new byte[0] : message, signature, hint));
    }
  }

  /** Returns why this JVM cannot run the vector code at speed, or null if no reason is known. */
  static @Nullable String findMissingRequirement() {
    if (ModuleLayer.boot().findModule(VECTOR_MODULE).isEmpty()) {
      return "the JVM was started without --add-modules=" + VECTOR_MODULE;
    }
    var hotSpot = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (ManagementFactory.getCompilationMXBean() == null
        || !hotSpot.getVMOption("TieredStopAtLevel").getValue().equals(OPTIMIZING_COMPILER_LEVEL)) {
      return "the C2 compiler is disabled";
    }
    if (!Boolean.parseBoolean(hotSpot.getVMOption("UseFMA").getValue())) {
      return "the JVM has no fused multiply-add instruction";
    }
    return Limbs.hasHardwareSupport() ? null : "the JVM has no 256-bit vectors";
  }

  /**
   * Returns whether {@code equation} became faster than the library. It gives up once the compiler
   * has stopped working, so it need not know every reason for which vector code stays slow.
   *
   * @param compilationMillis the JIT compiler's total time so far
   * @throws IllegalStateException if the equation gives a wrong result
   */
  boolean runUntilFaster(BatchEquation equation, LongSupplier compilationMillis)
      throws InterruptedException {
    long fastRoundNanos = measureLibraryNanos() * SIGNATURE_COUNT;
    long deadlineNanos = cpuClock.getAsLong() + MAX_CPU_NANOS;
    long lastProgressNanos = cpuClock.getAsLong();
    long lastCompilationMillis = compilationMillis.getAsLong();
    int fastRoundCount = 0;
    for (int round = 0; fastRoundCount < REQUIRED_FAST_ROUNDS; round++) {
      long startNanos = cpuClock.getAsLong();
      if (compilationMillis.getAsLong() - lastCompilationMillis >= MIN_COMPILATION_MILLIS) {
        lastCompilationMillis = compilationMillis.getAsLong();
        lastProgressNanos = startNanos;
      }
      if (startNanos
          > Math.min(deadlineNanos, lastProgressNanos + MAX_CPU_NANOS_WITHOUT_PROGRESS)) {
        return false;
      }
      runSelfTest(equation);
      if (cpuClock.getAsLong() - startNanos < fastRoundNanos) {
        fastRoundCount++;
        lastProgressNanos = startNanos;
      } else if (round >= ROUNDS_WITHOUT_PAUSE) {
        Thread.sleep(PAUSE_MILLIS);
      }
    }
    return true;
  }

  private void runSelfTest(BatchEquation equation) {
    BitSet accepted = equation.findValidSignatures(signatures);
    if (accepted.get(FORGED_INDEX) || accepted.cardinality() != SIGNATURE_COUNT - Blocks.SIZE) {
      throw new IllegalStateException("the self-test accepted the indexes " + accepted);
    }
  }

  /** Returns the median CPU time of one verification by the library. */
  long measureLibraryNanos() {
    long[] durations = new long[SIGNATURE_COUNT];
    for (int index = 0; index < SIGNATURE_COUNT; index++) {
      long startNanos = cpuClock.getAsLong();
      if (signatures.get(index).verifyWith(library) == (index == FORGED_INDEX)) {
        throw new IllegalStateException("the library failed the self-test at index " + index);
      }
      durations[index] = cpuClock.getAsLong() - startNanos;
    }
    Arrays.sort(durations);
    return durations[SIGNATURE_COUNT / 2];
  }
}
