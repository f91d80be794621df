package org.offpay.crypto.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.crypto.batch.SampleSignatures.BLINDING;
import static org.offpay.crypto.batch.SampleSignatures.LIBRARY;
import static org.offpay.crypto.batch.SampleSignatures.ORDER;
import static org.offpay.crypto.batch.SampleSignatures.encodePair;
import static org.offpay.crypto.batch.SampleSignatures.findPoint;
import static org.offpay.crypto.batch.SampleSignatures.forgeMessage;
import static org.offpay.crypto.batch.SampleSignatures.getX;
import static org.offpay.crypto.batch.SampleSignatures.invertHint;
import static org.offpay.crypto.batch.SampleSignatures.replaceHint;
import static org.offpay.crypto.batch.SampleSignatures.replaceKey;
import static org.offpay.crypto.batch.SampleSignatures.replaceSignature;
import static org.offpay.crypto.batch.SampleSignatures.verifyAll;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.crypto.ParityHint;

/** Compares verdicts with the library's, and counts how many of them the equation gave. */
class SignatureBatchTest {
  /** So large that no recheck hides a wrong result. */
  private static final int RECHECK_INTERVAL = 1 << 30;

  private final SampleSignatures samples = new SampleSignatures(1);
  private final BatchVerifier verifier = new BatchVerifier(LIBRARY, () -> 0, RECHECK_INTERVAL);
  private final SignatureBatch batch = verifier.createBatch();

  SignatureBatchTest() {
    verifier.activate(
        new BatchVerifier.Acceleration(
            () -> new BatchEquation(BLINDING, new Random(2)), new BatchBudget(1)));
  }

  @Test
  void verify_validSignaturesInReusedBatch_acceptsAllWithoutLibrary() {
    List<HintedSignature> signatures = samples.createValid(1_100);
    for (int size : new int[] {6, 9, 7, 12, 65, 25, 480, 479, 481, 1_100, 49}) {
      assertVerdicts(signatures.subList(1_100 - size, 1_100), size, size);
    }
    assertVerdicts(signatures.subList(0, 5), 5, 0);
    assertVerdicts(List.of(), 0, 0);
  }

  @Test
  void verify_forgeriesInFullBatch_failOnlyTheirBlocks() {
    List<HintedSignature> signatures = samples.createValid(384);
    for (int index : new int[] {0, 1, 95, 96, 302, 383}) {
      signatures.set(index, forgeMessage(signatures.get(index)));
    }
    assertVerdicts(signatures, 378, 384 - 5 * Blocks.SIZE);
    // This batch starts with small groups, and ends with an incomplete range of them.
    assertVerdicts(signatures.subList(0, 303), 298, 300 - 3 * Blocks.SIZE);
  }

  /** The last block of 13 signatures repeats the last one in five spare slots. */
  @Test
  void verify_forgeryAtEachIndex_isRefused() {
    List<HintedSignature> valid = samples.createValid(13);
    for (int index = 0; index < valid.size(); index++) {
      List<HintedSignature> signatures = new ArrayList<>(valid);
      signatures.set(index, forgeMessage(valid.get(index)));
      assertVerdicts(signatures, 12, index == 12 ? 12 : 7);
    }
  }

  /** In one of 32 evaluations of a single block, its two top positions have the same point. */
  @Test
  void verify_singleBlockRepeatedly_neverNeedsLibrary() {
    List<HintedSignature> signatures = samples.createValid(Blocks.SIZE);
    for (int round = 0; round < 200; round++) {
      assertVerdicts(signatures, Blocks.SIZE, Blocks.SIZE);
    }
  }

  @Test
  void verify_pairsWhoseErrorsCancel_refusesAll() {
    List<HintedSignature> signatures = new ArrayList<>();
    for (int pair = 0; pair < 16; pair++) {
      BigInteger error = samples.drawScalar();
      signatures.add(samples.signWithError(samples.drawScalar(), samples.drawScalar(), error));
      signatures.add(
          samples.signWithError(samples.drawScalar(), samples.drawScalar(), error.negate()));
    }
    assertVerdicts(signatures, 0, 0);
  }

  /** The first call shows that the forgery works if all 128 bits of each coefficient are known. */
  @Test
  void findValidSignatures_errorsCancelUnderPreviousCoefficients_refusesThem() {
    // Slots 0 and 1 are the first lanes of two vectors.
    byte[] randomBytes = new byte[16 * (Limbs.LANES + 1)];
    new Random(3).nextBytes(randomBytes);
    BigInteger offset = SignDigits.computeOffset(128);
    BigInteger first = new BigInteger(1, randomBytes, 0, 16).subtract(offset);
    BigInteger second = new BigInteger(1, randomBytes, 16 * Limbs.LANES, 16).subtract(offset);
    List<HintedSignature> signatures = samples.createValid(16);
    signatures.set(0, samples.signWithError(samples.drawScalar(), samples.drawScalar(), second));
    signatures.set(
        1, samples.signWithError(samples.drawScalar(), samples.drawScalar(), first.negate()));
    var equation = new BatchEquation(BLINDING, new Random(3));

    assertThat(equation.findValidSignatures(signatures).nextSetBit(0)).isZero();
    assertThat(equation.findValidSignatures(signatures).nextSetBit(0)).isEqualTo(Blocks.SIZE);
  }

  @Test
  void verify_recurringKeysAndSignatures_acceptsAllWithoutLibrary() {
    BigInteger key = samples.drawScalar();
    assertVerdicts(Stream.generate(() -> samples.signWithKey(key)).limit(128).toList(), 128, 128);
    assertVerdicts(Collections.nCopies(128, samples.signWithKey(key)), 128, 128);
  }

  @Test
  void verify_extremeKeysNoncesAndScalars_acceptsAllWithoutLibrary() {
    List<BigInteger> scalars =
        Stream.of(1, 2, 3, 15, 16, -1, -2, -3)
            .map(value -> BigInteger.valueOf(value).mod(ORDER))
            .toList();
    List<HintedSignature> signatures = new ArrayList<>();
    for (BigInteger scalar : scalars) {
      scalars.forEach(
          nonce -> signatures.add(samples.signWithError(scalar, nonce, BigInteger.ZERO)));
      signatures.add(samples.recoverKey(findPoint(BigInteger.ONE), scalar));
      signatures.add(samples.recoverKey(findPoint(ORDER.subtract(BigInteger.TEN)), scalar));
    }
    assertVerdicts(signatures, 80, 80);
  }

  @Test
  void verify_scalarsOutOfRange_areRefusedAlone() {
    List<HintedSignature> signatures = samples.createValid(8);
    signatures.add(samples.recoverKey(P256.GENERATOR, ORDER.add(BigInteger.TEN)));
    signatures.add(samples.recoverKey(findPoint(ORDER.add(BigInteger.ONE)), BigInteger.TEN));
    assertVerdicts(signatures, 8, 8);

    for (BigInteger zero : List.of(BigInteger.ZERO, ORDER)) {
      signatures.add(samples.recoverKey(P256.GENERATOR, zero));
      signatures.add(replaceSignature(signatures.get(0), encodePair(zero, BigInteger.ONE)));
    }
    assertVerdicts(signatures, 8, 8);
  }

  @Test
  void isBatchable_coordinateNotBelowPrime_isFalse() {
    HintedSignature valid = samples.signWithKey(BigInteger.TEN);
    for (int offset : new int[] {HintedSignature.X_OFFSET, HintedSignature.Y_OFFSET}) {
      byte[] key = valid.publicKey().clone();
      BigIntegers.asUnsignedByteArray(P256.FIELD_PRIME, key, offset, 32);
      assertThat(replaceKey(valid, key).isBatchable()).isFalse();
      key[offset + 31]--;
      assertThat(replaceKey(valid, key).isBatchable()).isTrue();
    }
  }

  /** Any of these in a block would fail its neighbors. */
  @Test
  void verify_pointsOffCurve_enterNoGroup() {
    List<HintedSignature> signatures = samples.createValid(24);
    signatures.set(0, replaceKey(signatures.get(0), Arrays.copyOf(new byte[] {4}, 65)));
    signatures.get(7).publicKey()[64] ^= 1;
    // No point has x = 1.
    signatures.set(
        20, replaceSignature(signatures.get(20), encodePair(BigInteger.ONE, BigInteger.ONE)));
    assertVerdicts(signatures, 21, 21);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void verify_zeroDenominator_leavesVerdictsToLibrary(int sign) {
    BigInteger blindingScalar =
        new BigInteger(255, new Random(SampleSignatures.BLINDING_SEED)).add(BigInteger.ONE);
    List<HintedSignature> signatures = samples.createValid(16);
    signatures.set(
        0, samples.signWithKey(blindingScalar.multiply(BigInteger.valueOf(sign)).mod(ORDER)));
    signatures.set(5, forgeMessage(signatures.get(5)));

    assertVerdicts(signatures, 15, 0);
    assertVerdicts(signatures.subList(6, 16), 10, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void findInfiniteLanes_afterExceptionalAddition_isEmpty(int sign) {
    var accumulator = new JacobianAccumulator(new FieldArithmetic());
    for (int multiple : new int[] {-2, 2, 3, -1, 1}) {
      accumulator.setPoints(broadcastMultiple(1));
      assertThat(accumulator.findInfiniteLanes(broadcastMultiple(multiple)))
          .isEqualTo(multiple == -2 ? (1 << Limbs.LANES) - 1 : 0);
    }

    accumulator.setPoints(broadcastMultiple(1));
    accumulator.doubleAndAdd(broadcastMultiple(sign));
    accumulator.doubleAndAdd(broadcastMultiple(5));

    assertThat(accumulator.findInfiniteLanes(broadcastMultiple(7))).isZero();
  }

  @Test
  void verify_wrongOrMissingHint_keepsVerdict() {
    List<HintedSignature> signatures = samples.createValid(64);
    signatures.set(3, invertHint(signatures.get(3)));
    signatures.set(30, replaceHint(signatures.get(30), ParityHint.UNKNOWN));
    ECPoint aboveOrder = findPoint(ORDER.add(BigInteger.ONE));
    byte[] reduced = encodePair(getX(aboveOrder).subtract(ORDER), BigInteger.TEN);
    signatures.set(60, replaceSignature(samples.recoverKey(aboveOrder, BigInteger.TEN), reduced));
    // The wrong hint fails its block. No point has the reduced x, so that signature enters none.
    assertVerdicts(signatures, 64, 62 - Blocks.SIZE);
  }

  @Test
  void verify_randomDamage_agreesWithLibrary() {
    Random random = new Random(4);
    List<HintedSignature> pool = samples.createValid(300);
    List<UnaryOperator<HintedSignature>> damages =
        List.of(
            SampleSignatures::forgeMessage,
            SampleSignatures::invertHint,
            valid -> replaceKey(valid, pool.get(0).publicKey()),
            valid -> replaceKey(valid, flipBit(valid.publicKey(), random)),
            valid -> replaceKey(valid, Arrays.copyOf(valid.publicKey(), random.nextInt(70))),
            valid -> replaceSignature(valid, flipBit(valid.signature(), random)),
            valid -> replaceSignature(valid, Arrays.copyOf(valid.signature(), random.nextInt(70))));
    for (int round = 0; round < 30; round++) {
      double damageRate = Math.pow(0.3, round % 6);
      List<HintedSignature> signatures =
          random
              .ints(random.nextInt(600), 0, pool.size())
              .mapToObj(pool::get)
              .map(
                  valid ->
                      random.nextDouble() < damageRate
                          ? damages.get(random.nextInt(damages.size())).apply(valid)
                          : valid)
              .toList();
      assertThat(verifyAll(batch, signatures)).isEqualTo(verifyWithLibrary(signatures));
    }
    assertThat(verifier.getBatchedCount()).isGreaterThan(2 * verifier.getLibraryCount());
  }

  @Test
  void isValid_signatureAddedAfterVerify_throws() {
    assertVerdicts(samples.createValid(6), 6, 6);
    batch.clear();
    int index = batch.add(new byte[0], new byte[0], new byte[0], ParityHint.ODD);
    assertThatThrownBy(() -> batch.isValid(index)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  private void assertVerdicts(
      List<HintedSignature> signatures, int expectedValidCount, int expectedBatchedCount) {
    long initialCount = verifier.getBatchedCount();
    List<Boolean> verdicts = verifyAll(batch, signatures);
    assertThat(Collections.frequency(verdicts, true)).as("valid").isEqualTo(expectedValidCount);
    assertThat(verdicts).isEqualTo(verifyWithLibrary(signatures));
    assertThat(verifier.getBatchedCount() - initialCount)
        .as("batched")
        .isEqualTo(expectedBatchedCount);

    assertThat(verifier.getState()).isEqualTo(BatchVerifier.State.ACTIVE);
  }

  private static PointVector broadcastMultiple(int multiple) {
    return PointVector.broadcast(
        new FieldArithmetic(), P256.multiplyGenerator(BigInteger.valueOf(multiple).mod(ORDER)));
  }

  private static List<Boolean> verifyWithLibrary(List<HintedSignature> signatures) {
    return signatures.stream().map(signature -> signature.verifyWith(LIBRARY)).toList();
  }

  private static byte[] flipBit(byte[] bytes, Random random) {
    byte[] copy = bytes.clone();
    copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return copy;
  }
}
