package org.offpay.node.proposal;

import static org.offpay.protocol.PaymentLayout.BODY_LENGTH;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.consensus.Proposal;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.ledger.EntryResult;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.ledger.api.BigEndian;
import org.offpay.protocol.PaymentLayout;
import org.offpay.transport.ResponseBatch;

/**
 * A log entry on the leader that proposes it. Only the proposer's thread reads or adds payments.
 */
public final class ProposedEntry implements Proposal {
  static final int NOT_FOUND = -1;

  private final CompletableFuture<EntryResult> result = new CompletableFuture<>();
  private final LogEntryEncoder encoder;
  private final StageTimers stageTimers;
  private final long proposedAtNanos = System.nanoTime();

  // For each payment, the caller's batch and the offset in it.
  private final byte[][] batches;
  private final int[] offsets;

  /** An open-addressing hash table. A slot is a payment's hash, then its index + 1. */
  private final long[] slots;

  private int paymentCount;

  ProposedEntry(LogEntryEncoder encoder, int maxPaymentCount, StageTimers stageTimers) {
    this.stageTimers = stageTimers;
    this.encoder = encoder;
    batches = new byte[maxPaymentCount][];
    offsets = new int[maxPaymentCount];
    slots = new long[HashCommon.nextPowerOfTwo(2 * maxPaymentCount + 1)];
  }

  /** Hashes the fields that differ between payments, even between those for one serial. */
  static int hashPayment(byte[] payments, int offset) {
    long hash = HashCommon.mix(BigEndian.getLong(payments, offset + PaymentLayout.PAYER_OFFSET));
    hash = HashCommon.mix(hash + BigEndian.getLong(payments, offset + PaymentLayout.SERIAL_OFFSET));
    return (int)
        HashCommon.mix(hash + BigEndian.getLong(payments, offset + PaymentLayout.NONCE_OFFSET));
  }

  /** Returns the index of a payment with the same body, or {@link #NOT_FOUND}. */
  int findPayment(byte[] payments, int offset, int hash) {
    return getIndexIn(findSlot(payments, offset, hash));
  }

  /** Returns the index of the payment in this entry. */
  int addPaymentIfAbsent(byte[] payments, int offset, int hash, boolean matchesAllowance) {
    int slot = findSlot(payments, offset, hash);
    if (slots[slot] == 0) {
      encoder.addPayment(payments, offset, matchesAllowance);
      batches[paymentCount] = payments;
      offsets[paymentCount] = offset;
      slots[slot] = ((long) hash << Integer.SIZE) | ++paymentCount;
    }
    return getIndexIn(slot);
  }

  int getPaymentCount() {
    return paymentCount;
  }

  ByteBuffer getEncodedEntry() {
    return encoder.finishEntry();
  }

  CompletableFuture<EntryResult> getResult() {
    return result;
  }

  public long getProposedAtNanos() {
    return proposedAtNanos;
  }

  /** Records the stages of an entry whose application began at {@code startNanos} and has ended. */
  public void recordStages(long startNanos) {
    if (paymentCount > 0) {
      stageTimers.recordStage(Stage.COMMIT, startNanos - proposedAtNanos);
      stageTimers.recordStage(Stage.APPLY, System.nanoTime() - startNanos);
    }
  }

  /** Answers every caller that waits for this entry. */
  public void complete(EntryResult entryResult) {
    ResponseBatch.collectResponses(() -> result.complete(entryResult));
  }

  @Override
  public void fail(ReplicaUnavailableException cause) {
    result.completeExceptionally(cause);
  }

  private int findSlot(byte[] payments, int offset, int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0
        && !((int) (slots[slot] >>> Integer.SIZE) == hash
            && hasBody(getIndexIn(slot), payments, offset))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int getIndexIn(int slot) {
    return (int) slots[slot] - 1;
  }

  private boolean hasBody(int index, byte[] payments, int offset) {
    return Arrays.equals(
        batches[index],
        offsets[index],
        offsets[index] + BODY_LENGTH,
        payments,
        offset,
        offset + BODY_LENGTH);
  }
}
