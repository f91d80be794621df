package org.offpay.relay.wire;

import static java.util.Objects.requireNonNull;
import static org.offpay.relay.wire.ContactMessage.MAX_CHUNK_LENGTH;
import static org.offpay.relay.wire.ContactMessage.MAX_ITEM_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.relay.wire.ContactMessage.Hello;
import org.offpay.relay.wire.ContactMessage.Ids;
import org.offpay.relay.wire.ContactMessage.Symbols;

/**
 * One side's part in finding the difference between two sets of ids. The responder describes its
 * set: by a {@link Sketch} that doubles each turn if the sets are similar, otherwise by a list. The
 * initiator answers with the difference or its own list, whichever is shorter.
 */
public final class Reconciliation {
  private static final int SAMPLE_LENGTH = 4;
  private static final int MIN_SYMBOL_COUNT = 16;

  private final long[] localIds;
  private final List<Ids> receivedChunks = new ArrayList<>();
  private Sketch receivedSketch = Sketch.EMPTY;
  private int decodedSymbolCount;
  private int sentSymbolCount;
  private long @Nullable [] difference;

  /** The first {@link ContactMessage#MAX_ITEM_COUNT} distinct {@code ids}, by value, take part. */
  public Reconciliation(long[] ids) {
    long[] distinctIds = sortDistinct(ids);
    localIds = Arrays.copyOf(distinctIds, Math.min(distinctIds.length, MAX_ITEM_COUNT));
  }

  public int getItemCount() {
    return localIds.length;
  }

  /** Returns the lowest ids, which the salt makes a random sample. */
  public long[] sampleIds() {
    return Arrays.copyOf(localIds, isSketchShorter(MIN_SYMBOL_COUNT) ? SAMPLE_LENGTH : 0);
  }

  public boolean isComplete() {
    return difference != null;
  }

  /** Returns whether the peer lacks the local item {@code id}. */
  public boolean isMissingAtPeer(long id) {
    return containsId(requireNonNull(difference), id);
  }

  public long[] listPeerOnlyIds() {
    return subtractIds(requireNonNull(difference), localIds);
  }

  public void acceptSymbols(Symbols symbols) {
    receivedSketch = receivedSketch.appendSymbols(symbols.sketch());
    Protocol.requireRange("symbol count", receivedSketch.getSymbolCount(), 1, MAX_ITEM_COUNT);
  }

  public void acceptIds(Ids chunk) {
    receivedChunks.add(chunk);
    Protocol.requireRange(
        "id message count", receivedChunks.size(), 1, MAX_ITEM_COUNT / MAX_CHUNK_LENGTH + 1);
  }

  /** Takes the responder's turn. */
  public void advanceResponder(Hello initiator, Consumer<ContactMessage> output) {
    if (!receivedChunks.isEmpty()) {
      difference = computeListedDifference();
      return;
    }
    int symbolCount =
        Math.max(
            2 * sentSymbolCount,
            MIN_SYMBOL_COUNT + 2 * Math.abs(initiator.itemCount() - localIds.length));
    if (!isSketchShorter(symbolCount) || subtractIds(initiator.sampleIds(), localIds).length > 1) {
      sendIds(false, localIds, output);
      return;
    }
    Sketch sketch = Sketch.encodeIds(localIds, symbolCount);
    for (int start = sentSymbolCount; start < symbolCount; start += MAX_CHUNK_LENGTH) {
      output.accept(
          new Symbols(sketch.copyRange(start, Math.min(start + MAX_CHUNK_LENGTH, symbolCount))));
    }
    sentSymbolCount = symbolCount;
  }

  /** Takes the initiator's turn. A turn without ids asks for more symbols. */
  public void advanceInitiator(Consumer<ContactMessage> output) {
    long[] ids = receivedChunks.isEmpty() ? decodeSketch() : computeListedDifference();
    if (ids != null) {
      difference = ids;
      boolean isDifferenceShorter = ids.length < localIds.length;
      sendIds(isDifferenceShorter, isDifferenceShorter ? ids : localIds, output);
    }
  }

  private long @Nullable [] decodeSketch() {
    // Requiring the doubling keeps the decoding work linear in the bytes received.
    Protocol.requireRange(
        "symbol count",
        receivedSketch.getSymbolCount(),
        Math.max(1, 2 * decodedSymbolCount),
        MAX_ITEM_COUNT);
    decodedSymbolCount = receivedSketch.getSymbolCount();
    long[] ids = receivedSketch.decodeDifference(localIds);
    return ids == null ? null : sortDistinct(ids);
  }

  private boolean isSketchShorter(int symbolCount) {
    return symbolCount * Sketch.SYMBOL_LENGTH < localIds.length * Long.BYTES;
  }

  private long[] computeListedDifference() {
    long[] ids = {};
    for (Ids chunk : receivedChunks) {
      ids = concatenateIds(ids, chunk.ids());
    }
    ids = sortDistinct(ids);
    return receivedChunks.get(0).isDifference()
        ? ids
        : sortDistinct(concatenateIds(subtractIds(ids, localIds), subtractIds(localIds, ids)));
  }

  private static void sendIds(boolean isDifference, long[] ids, Consumer<ContactMessage> output) {
    int start = 0;
    do {
      int end = Math.min(start + MAX_CHUNK_LENGTH, ids.length);
      output.accept(new Ids(isDifference, Arrays.copyOfRange(ids, start, end)));
      start = end;
    } while (start < ids.length);
  }

  private static boolean containsId(long[] sortedIds, long id) {
    return Arrays.binarySearch(sortedIds, id) >= 0;
  }

  private static long[] subtractIds(long[] ids, long[] sortedExcludedIds) {
    return Arrays.stream(ids).filter(id -> !containsId(sortedExcludedIds, id)).toArray();
  }

  private static long[] concatenateIds(long[] first, long[] second) {
    long[] ids = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, ids, first.length, second.length);
    return ids;
  }

  private static long[] sortDistinct(long[] ids) {
    long[] sortedIds = ids.clone();
    Arrays.sort(sortedIds);
    int distinctCount = 0;
    for (long id : sortedIds) {
      if (distinctCount == 0 || sortedIds[distinctCount - 1] != id) {
        sortedIds[distinctCount++] = id;
      }
    }
    return Arrays.copyOf(sortedIds, distinctCount);
  }
}
