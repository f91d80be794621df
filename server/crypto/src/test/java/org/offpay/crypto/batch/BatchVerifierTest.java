package org.offpay.crypto.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.crypto.batch.SampleSignatures.BLINDING;
import static org.offpay.crypto.batch.SampleSignatures.LIBRARY;
import static org.offpay.crypto.batch.SampleSignatures.forgeMessage;
import static org.offpay.crypto.batch.SampleSignatures.verifyAll;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;

class BatchVerifierTest {
  private static final long LIBRARY_NANOS = 50_000;

  private final List<HintedSignature> signatures = new SampleSignatures(1).createValid(16);
  private final AtomicLong cpuNanos = new AtomicLong();
  private final ScriptedEquation equation = new ScriptedEquation();
  private final BatchVerifier verifier = new BatchVerifier(LIBRARY, cpuNanos::get, 4);

  /** Accepts all signatures or none, and advances the CPU clock. */
  private final class ScriptedEquation extends BatchEquation {
    boolean acceptsAll = true;
    long nanosPerSignature = LIBRARY_NANOS / 2;

    ScriptedEquation() {
      super(BLINDING, new Random(1));
    }

    @Override
    BitSet findValidSignatures(List<HintedSignature> chunk) {
      cpuNanos.addAndGet(nanosPerSignature * chunk.size());
      BitSet accepted = new BitSet();
      accepted.set(0, chunk.size(), acceptsAll);
      return accepted;
    }
  }

  @Test
  void verify_duringWarmUp_usesLibrary() {
    signatures.set(0, forgeMessage(signatures.get(0)));

    assertThat(verifyAll(verifier.createBatch(), signatures))
        .startsWith(false)
        .containsOnlyOnce(false);
    assertThat(verifier.getLibraryCount()).isEqualTo(16);
    assertThat(verifier.getPreferredBatchSize()).isEqualTo(1);
  }

  @Test
  void verify_recheckDisagrees_correctsWholeBatchAndDisablesEquation() {
    verifier.activate(
        new BatchVerifier.Acceleration(() -> equation, new BatchBudget(LIBRARY_NANOS)));
    signatures.subList(0, 8).replaceAll(SampleSignatures::forgeMessage);

    List<Boolean> verdicts = verifyAll(verifier.createBatch(), signatures);

    assertThat(verdicts.subList(0, 8)).containsOnly(false);
    assertThat(verdicts.subList(8, 16)).containsOnly(true);
    assertThat(verifier.getState()).isEqualTo(BatchVerifier.State.FAILED);
    verifyAll(verifier.createBatch(), signatures.subList(8, 16));
    assertThat(verifier.getBatchedCount()).isZero();
  }

  @Test
  void verify_onlyFailures_limitsWasteAndRecovers() {
    var budget = new BatchBudget(LIBRARY_NANOS);
    verifier.activate(new BatchVerifier.Acceleration(() -> equation, budget));
    SignatureBatch batch = verifier.createBatch();
    verifyRepeatedly(batch, 200);
    equation.acceptsAll = false;
    verifyRepeatedly(batch, 130);

    long startNanos = cpuNanos.get();
    verifyRepeatedly(batch, 200);
    assertThat((double) (cpuNanos.get() - startNanos) / (200 * 16 * LIBRARY_NANOS))
        .isBetween(0.01, 0.03);

    equation.acceptsAll = true;
    verifyRepeatedly(batch, 30);
    long libraryCount = verifier.getLibraryCount();
    verifyRepeatedly(batch, 30);
    assertThat(verifier.getLibraryCount()).isEqualTo(libraryCount);
  }

  @Test
  void verify_failuresInIsolatedBatch_exhaustOnlyItsOwnBudget() {
    var sharedBudget = new BatchBudget(LIBRARY_NANOS);
    verifier.activate(new BatchVerifier.Acceleration(() -> equation, sharedBudget));
    equation.acceptsAll = false;

    verifyRepeatedly(verifier.createIsolatedBatch(), 200);

    assertThat(cpuNanos.get()).isLessThan(150 * 16 * equation.nanosPerSignature);
    assertThat(sharedBudget.isExhausted()).isFalse();
  }

  @Test
  void verify_equationSlowerThanLibrary_isMostlyBypassed() {
    verifier.activate(
        new BatchVerifier.Acceleration(() -> equation, new BatchBudget(LIBRARY_NANOS)));
    equation.nanosPerSignature = 10 * LIBRARY_NANOS;

    verifyRepeatedly(verifier.createBatch(), 300);

    assertThat(verifier.getLibraryCount()).isGreaterThan(3 * verifier.getBatchedCount());
  }

  @Test
  void runUntilFaster_equationAcceptsForgery_failsSelfTest() {
    var warmUp = new BatchWarmUp(LIBRARY, cpuNanos::get, new Random(1));
    assertThatThrownBy(() -> warmUp.runUntilFaster(equation, () -> 0))
        .hasMessageContaining("self-test");
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "1000, 63"})
  void runUntilFaster_equationStaysSlow_givesUpOnceCompilerIsIdleOrAtLimit(
      long compilationMillisPerRound, long expectedCpuSeconds) throws InterruptedException {
    var compilationMillis = new AtomicLong();
    var slowEquation =
        new BatchEquation(BLINDING, new Random(1)) {
          @Override
          BitSet findValidSignatures(List<HintedSignature> chunk) {
            cpuNanos.addAndGet(Duration.ofSeconds(3).toNanos());
            compilationMillis.addAndGet(compilationMillisPerRound);
            BitSet accepted = new BitSet();
            accepted.set(Blocks.SIZE, chunk.size());
            return accepted;
          }
        };
    var warmUp = new BatchWarmUp(LIBRARY, cpuNanos::get, new Random(1));

    assertThat(warmUp.runUntilFaster(slowEquation, compilationMillis::get)).isFalse();
    assertThat(Duration.ofNanos(cpuNanos.get())).hasSeconds(expectedCpuSeconds);
  }

  @Test
  void start_onThisPlatform_isActiveIfSupported() throws InterruptedException {
    try (BatchVerifier started = BatchVerifier.start(LIBRARY)) {
      started.awaitWarmUp(Duration.ofMinutes(10));
      boolean isSupported = BatchWarmUp.findMissingRequirement() == null;

      assertThat(verifyAll(started.createBatch(), signatures)).containsOnly(true);
      assertThat(started.getState())
          .isEqualTo(isSupported ? BatchVerifier.State.ACTIVE : BatchVerifier.State.UNSUPPORTED);
      assertThat(started.getBatchedCount()).isEqualTo(isSupported ? 16 : 0);
    }
  }

  @Test
  void startOnDemand_untilTheLibraryHasHadEnoughWork_doesNotWarmUp() throws InterruptedException {
    try (BatchVerifier started = BatchVerifier.startOnDemand(LIBRARY)) {
      started.recordVerdicts(0, BatchVerifier.WARM_UP_DEMAND_COUNT - 1);
      started.awaitWarmUp(Duration.ofMinutes(10));
      assertThat(started.getState()).isEqualTo(BatchVerifier.State.WARMING_UP);

      verifyAll(started.createBatch(), signatures);
      started.awaitWarmUp(Duration.ofMinutes(10));

      assertThat(started.getState())
          .isIn(BatchVerifier.State.ACTIVE, BatchVerifier.State.UNSUPPORTED);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Xshare:auto",
        "--add-modules=jdk.incubator.vector -XX:TieredStopAtLevel=1",
        "--add-modules=jdk.incubator.vector -XX:-UseFMA",
        "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16"
      })
  void start_missingRequirement_isDetectedAndUsesLibrary(String jvmOptions) throws Exception {
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(List.of(jvmOptions.split(" ")));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), VerifierProcess.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader().lines()).contains("detected", "UNSUPPORTED true false");
  }

  /** Prints the state after the warm-up, and the verdicts of a valid and a bad signature. */
  static final class VerifierProcess {
    private VerifierProcess() {}

    public static void main(String[] arguments) throws InterruptedException {
      System.out.println(BatchWarmUp.findMissingRequirement() == null ? "undetected" : "detected");
      CryptoProvider library = NativeCryptoProvider.INSTANCE;
      BatchVerifier started = BatchVerifier.start(library);
      started.awaitWarmUp(Duration.ofMinutes(1));
      SignatureBatch batch = started.createBatch();
      SigningKey key = library.importP256Key(SecretBytes.generate(new Random(1)));
      for (int index = 0; index < 8; index++) {
        batch.add(key.getPublicKey(), new byte[index], key.sign(new byte[0]), ParityHint.ODD);
      }
      batch.verify();
      System.out.println(started.getState() + " " + batch.isValid(0) + " " + batch.isValid(1));
    }
  }

  private void verifyRepeatedly(SignatureBatch batch, int count) {
    for (int round = 0; round < count; round++) {
      assertThat(verifyAll(batch, signatures)).containsOnly(true);
    }
  }
}
