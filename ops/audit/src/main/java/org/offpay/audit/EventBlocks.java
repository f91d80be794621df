package org.offpay.audit;

import static java.util.Objects.requireNonNull;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.LedgerEvent;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/**
 * A hash of each block of consecutive events that an audit has verified, by which a later one
 * detects that the ledger serves other events there. Thread-safe, with one thread for each shard.
 */
final class EventBlocks {
  static final int BLOCK_EVENT_COUNT = 1_000;

  /** The events of {@code shard} from {@code fromPosition} up to {@code toPosition}, exclusive. */
  record Block(int shard, long fromPosition, long toPosition, int eventCount, long hash) {}

  private static final class OpenBlock {
    final MessageDigest digest = createDigest();
    long fromPosition;
    long toPosition;
    int eventCount;
  }

  private final List<Block> earlierBlocks = new ArrayList<>();
  private final Queue<Block> newBlocks = new ConcurrentLinkedQueue<>();
  private final Map<Integer, OpenBlock> openBlocks = new ConcurrentHashMap<>();

  /** Hashes the fields that every release has, so that an upgrade changes no hash. */
  void addEvent(LedgerEvent event) {
    OpenBlock block = openBlocks.computeIfAbsent(event.shard(), shard -> new OpenBlock());
    if (block.eventCount++ == 0) {
      block.fromPosition = event.position();
    }
    block.toPosition = event.position() + 1;
    WalletId recipient = event.recipient();
    block.digest.update(
        ByteBuffer.allocate(5 * Long.BYTES)
            .putLong(event.position())
            .putLong(event.timeMillis())
            .putLong(event.wallet().value())
            .putLong(event.amount())
            .putLong(recipient == null ? -1 : recipient.value())
            .array());
    block.digest.update(
        (event.type().name() + " " + event.reference() + "\n").getBytes(StandardCharsets.UTF_8));
    SignedPayment signed = event.signedPayment();
    if (signed != null) {
      block.digest.update(signed.encode());
    }
    Allowance allowance = event.allowance();
    if (allowance != null) {
      block.digest.update(allowance.payerKey().toBytes());
      block.digest.update(allowance.encodeLimits());
    }
    if (block.eventCount == BLOCK_EVENT_COUNT) {
      closeBlock(event.shard());
    }
  }

  /** Ends the open blocks, and returns all that {@link #addEvent} has formed. */
  List<Block> finishBlocks() {
    List.copyOf(openBlocks.keySet()).forEach(this::closeBlock);
    return List.copyOf(newBlocks);
  }

  /**
   * Returns retained blocks of earlier audits, with about {@code eventCount} events: each shard's
   * last, and the first in the checkpoint's random order. A failed audit keeps that checkpoint, so
   * the next one compares the changed block again.
   */
  List<Block> selectSample(long eventCount, Cursor oldestCursor) {
    List<Block> candidates = listRetained(earlierBlocks, oldestCursor);
    Map<Integer, Block> lastByShard = new HashMap<>();
    candidates.forEach(
        block ->
            lastByShard.merge(
                block.shard(),
                block,
                BinaryOperator.maxBy(Comparator.comparingLong(Block::toPosition))));
    Set<Block> sample = new LinkedHashSet<>(lastByShard.values());
    long selectedCount = 0;
    for (int index = 0; index < candidates.size() && selectedCount < eventCount; index++) {
      sample.add(candidates.get(index));
      selectedCount += candidates.get(index).eventCount();
    }
    return List.copyOf(sample);
  }

  void readState(DataInput input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      earlierBlocks.add(
          new Block(
              input.readInt(),
              input.readLong(),
              input.readLong(),
              input.readInt(),
              input.readLong()));
    }
  }

  void writeState(DataOutput output, Cursor oldestCursor) throws IOException {
    List<Block> blocks = listRetained(earlierBlocks, oldestCursor);
    blocks.addAll(finishBlocks());
    Collections.shuffle(blocks, new SecureRandom());
    output.writeInt(blocks.size());
    for (Block block : blocks) {
      output.writeInt(block.shard());
      output.writeLong(block.fromPosition());
      output.writeLong(block.toPosition());
      output.writeInt(block.eventCount());
      output.writeLong(block.hash());
    }
  }

  private void closeBlock(int shard) {
    OpenBlock block = requireNonNull(openBlocks.remove(shard));
    newBlocks.add(
        new Block(
            shard,
            block.fromPosition,
            block.toPosition,
            block.eventCount,
            ByteBuffer.wrap(block.digest.digest()).getLong()));
  }

  private static List<Block> listRetained(List<Block> blocks, Cursor oldestCursor) {
    return blocks.stream()
        .filter(block -> block.fromPosition() >= oldestCursor.getPosition(block.shard()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
