package org.offpay.crypto.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;

/**
 * Collects signatures and verifies them together. The library decides each one that the batch
 * equation does not accept. Reusable after {@link #clear}; one thread.
 */
public final class SignatureBatch {
  private final BatchVerifier verifier;
  private final CryptoProvider library;
  private final LongSupplier cpuClock;
  private final int recheckInterval;
  private final boolean isIsolated;
  private final List<HintedSignature> signatures = new ArrayList<>();

  private final BitSet validIndexes = new BitSet();
  private @Nullable BatchEquation equation;
  private @Nullable BatchBudget isolatedBudget;
  private int verifiedCount;

  SignatureBatch(
      BatchVerifier verifier,
      CryptoProvider library,
      LongSupplier cpuClock,
      int recheckInterval,
      boolean isIsolated) {
    this.verifier = verifier;
    this.library = library;
    this.cpuClock = cpuClock;
    this.recheckInterval = recheckInterval;
    this.isIsolated = isIsolated;
  }

  /**
   * Adds the arguments of {@link CryptoProvider#verifyP256}, which may be malformed, and returns
   * their index. The arrays must not change until {@link #verify} has returned.
   */
  public int add(byte[] publicKey, byte[] message, byte[] signature, ParityHint hint) {
    signatures.add(new HintedSignature(publicKey, message, signature, hint));
    return signatures.size() - 1;
  }

  public int size() {
    return signatures.size();
  }

  /** Decides every signature that has been added. */
  public void verify() {
    verifiedCount = 0;
    validIndexes.clear();
    BatchVerifier.Acceleration acceleration = verifier.getAcceleration();
    if (acceleration != null) {
      try {
        applyEquation(acceleration);
        recheckSample();
      } catch (RuntimeException e) {
        validIndexes.clear();
        verifier.disable(e);
      }
    }
    verifier.recordVerdicts(validIndexes.cardinality(), size());
    for (int index = 0; index < size(); index++) {
      if (!validIndexes.get(index)) {
        validIndexes.set(index, signatures.get(index).verifyWith(library));
      }
    }
    verifiedCount = size();
  }

  /** Returns the verdict of a signature that was added before the last {@link #verify}. */
  public boolean isValid(int index) {
    return validIndexes.get(Objects.checkIndex(index, verifiedCount));
  }

  public void clear() {
    signatures.clear();
    verifiedCount = 0;
  }

  private void applyEquation(BatchVerifier.Acceleration acceleration) {
    int[] indexes =
        IntStream.range(0, size()).filter(index -> signatures.get(index).isBatchable()).toArray();
    if (indexes.length < BatchEquation.MIN_SIZE) {
      return;
    }
    int chunkCount = (indexes.length + BatchEquation.CAPACITY - 1) / BatchEquation.CAPACITY;
    int chunkSize = (indexes.length + chunkCount - 1) / chunkCount;
    for (int start = 0; start < indexes.length; start += chunkSize) {
      int end = Math.min(start + chunkSize, indexes.length);
      applyEquationToChunk(acceleration, Arrays.copyOfRange(indexes, start, end));
    }
  }

  private void applyEquationToChunk(BatchVerifier.Acceleration acceleration, int[] indexes) {
    BatchBudget budget = selectBudget(acceleration.budget());
    if (budget.isExhausted()) {
      budget.recordBypass(indexes.length);
      return;
    }
    if (equation == null) {
      equation = acceleration.equationFactory().get();
    }
    long startNanos = cpuClock.getAsLong();
    BitSet accepted =
        equation.findValidSignatures(Arrays.stream(indexes).mapToObj(signatures::get).toList());
    budget.recordBatch(indexes.length, accepted.cardinality(), cpuClock.getAsLong() - startNanos);
    accepted.stream().forEach(position -> validIndexes.set(indexes[position]));
  }

  private BatchBudget selectBudget(BatchBudget sharedBudget) {
    if (isIsolated && isolatedBudget == null) {
      isolatedBudget = sharedBudget.createIndependentBudget();
    }
    return Objects.requireNonNullElse(isolatedBudget, sharedBudget);
  }

  private void recheckSample() {
    int firstIndex = ThreadLocalRandom.current().nextInt(recheckInterval);
    for (int index = firstIndex; index < size(); index += recheckInterval) {
      if (validIndexes.get(index) && !signatures.get(index).verifyWith(library)) {
        throw new IllegalStateException("the batch accepted a signature that the library refuses");
      }
    }
  }
}
