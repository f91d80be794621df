package org.offpay.node.verdict;

import static org.offpay.ledgerclient.shard.SignedDecisions.SIGNER_PART_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.SignedDecisions;

/**
 * A growing hash table with linear probing and no deletion, outside the heap. Signatures are stored
 * apart, because followers have none. Not thread-safe.
 */
final class DecisionGeneration {
  // A slot is a key, a packed decision, and the number of its signature, which counts from 1.
  private static final int DECISION_OFFSET = 2 * Long.BYTES;
  private static final int SIGNATURE_NUMBER_OFFSET = DECISION_OFFSET + Long.BYTES;
  static final int SLOT_BYTES = SIGNATURE_NUMBER_OFFSET + Integer.BYTES;

  private static final int INITIAL_SLOT_COUNT = 16;
  private static final int CHUNK_SIGNATURE_COUNT = 256;
  private static final int CHUNK_BYTES = CHUNK_SIGNATURE_COUNT * SIGNER_PART_LENGTH;

  private final List<ByteBuf> signatureChunks = new ArrayList<>();
  private ByteBuf slots = allocateSlots(INITIAL_SLOT_COUNT);
  private int slotCount = INITIAL_SLOT_COUNT;
  private int entryCount;
  private int signatureCount;

  int getEntryCount() {
    return entryCount;
  }

  long getSizeBytes() {
    return (long) slotCount * SLOT_BYTES + (long) signatureChunks.size() * CHUNK_BYTES;
  }

  /** Returns the most bytes that one more entry with a signature adds. */
  long getGrowthBytes() {
    return (isFull() ? (long) slotCount * SLOT_BYTES : 0)
        + (signatureCount % CHUNK_SIGNATURE_COUNT == 0 ? CHUNK_BYTES : 0);
  }

  /** See {@link DecisionTable#findAnswer}. */
  boolean findAnswer(PaymentKey key, SignedDecisions answers, int index) {
    int offset = findSlot(key.high(), key.low());
    long decision = slots.getLongLE(offset + DECISION_OFFSET);
    if (decision == Decision.NONE) {
      return false;
    }
    answers.setDecision(index, decision);
    int number = slots.getIntLE(offset + SIGNATURE_NUMBER_OFFSET);
    if (number > 0) {
      getChunk(number)
          .getBytes(
              getChunkOffset(number),
              answers.bytes(),
              SignedDecisions.getSignerOffset(index),
              SIGNER_PART_LENGTH);
    }
    return true;
  }

  /** Adds an entry unless {@code key} has one, and returns the offset of its slot. */
  int storeDecision(PaymentKey key, long decision) {
    if (isFull()) {
      growSlots();
    }
    int offset = findSlot(key.high(), key.low());
    if (slots.getLongLE(offset + DECISION_OFFSET) == Decision.NONE) {
      slots
          .setLongLE(offset, key.high())
          .setLongLE(offset + Long.BYTES, key.low())
          .setLongLE(offset + DECISION_OFFSET, decision);
      entryCount++;
    }
    return offset;
  }

  /** Stores an answer. Its signature, if it has one, replaces an earlier one. */
  void storeAnswer(PaymentKey key, SignedDecisions answers, int index) {
    int offset = storeDecision(key, answers.getDecision(index));
    if (answers.getSignerId(index) == SignedDecisions.UNSIGNED) {
      return;
    }
    int number = slots.getIntLE(offset + SIGNATURE_NUMBER_OFFSET);
    if (number == 0) {
      if (signatureCount % CHUNK_SIGNATURE_COUNT == 0) {
        signatureChunks.add(Unpooled.directBuffer(CHUNK_BYTES, CHUNK_BYTES));
      }
      number = ++signatureCount;
      slots.setIntLE(offset + SIGNATURE_NUMBER_OFFSET, number);
    }
    getChunk(number)
        .setBytes(
            getChunkOffset(number),
            answers.bytes(),
            SignedDecisions.getSignerOffset(index),
            SIGNER_PART_LENGTH);
  }

  /** Frees the memory now. The garbage collector would do so only after a rare marking cycle. */
  void releaseMemory() {
    slots.release();
    signatureChunks.forEach(ByteBuf::release);
  }

  private boolean isFull() {
    return entryCount >= slotCount - slotCount / 4;
  }

  /** Returns the offset of the key's slot, or of the empty slot where it belongs. */
  private int findSlot(long high, long low) {
    for (int slot = (int) low; ; slot++) {
      int offset = (slot & (slotCount - 1)) * SLOT_BYTES;
      if (slots.getLongLE(offset + DECISION_OFFSET) == Decision.NONE
          || (slots.getLongLE(offset) == high && slots.getLongLE(offset + Long.BYTES) == low)) {
        return offset;
      }
    }
  }

  private void growSlots() {
    ByteBuf previous = slots;
    slots = allocateSlots(2 * slotCount);
    slotCount *= 2;
    for (int offset = 0; offset < previous.capacity(); offset += SLOT_BYTES) {
      if (previous.getLongLE(offset + DECISION_OFFSET) != Decision.NONE) {
        int target = findSlot(previous.getLongLE(offset), previous.getLongLE(offset + Long.BYTES));
        slots.setBytes(target, previous, offset, SLOT_BYTES);
      }
    }
    previous.release();
  }

  private ByteBuf getChunk(int signatureNumber) {
    return signatureChunks.get((signatureNumber - 1) / CHUNK_SIGNATURE_COUNT);
  }

  private static int getChunkOffset(int signatureNumber) {
    return (signatureNumber - 1) % CHUNK_SIGNATURE_COUNT * SIGNER_PART_LENGTH;
  }

  private static ByteBuf allocateSlots(int count) {
    int byteCount = count * SLOT_BYTES;
    return Unpooled.directBuffer(byteCount, byteCount).setZero(0, byteCount);
  }
}
