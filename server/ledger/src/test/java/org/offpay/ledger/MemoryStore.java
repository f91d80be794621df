package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.PaymentLayout;

/** The storage interfaces in memory, promising no more than their contracts do. */
final class MemoryStore implements RowStore, Archive {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], byte[]> deferredRows = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<Long, MemoryStore> cuts = new HashMap<>();
  private final NavigableMap<Long, byte[]> records = new TreeMap<>();
  private final NavigableMap<IndexKey, Long> serials = new TreeMap<>();
  private final NavigableMap<IndexKey, Long> postings = new TreeMap<>();
  private final List<Long> firstPositionsByGroup = new ArrayList<>();
  private long endPosition;
  private long firstGroup;
  long visitedSerialCount;
  long readRecordCount;

  /** The records before this position are in a segment that has not been fetched. */
  long fetchedPosition;

  private record IndexKey(long wallet, long number) implements Comparable<IndexKey> {
    @Override
    public int compareTo(IndexKey other) {
      return wallet != other.wallet
          ? Long.compare(wallet, other.wallet)
          : Long.compare(number, other.number);
    }
  }

  /** Returns what a restart from a snapshot would see. */
  MemoryStore copy() {
    MemoryStore copy = new MemoryStore();
    copy.rows.putAll(rows);
    deferredRows.forEach((key, value) -> copy.rows.compute(key, (sameKey, old) -> value));
    copy.records.putAll(records);
    copy.serials.putAll(serials);
    copy.postings.putAll(postings);
    copy.endPosition = endPosition;
    copy.firstPositionsByGroup.addAll(firstPositionsByGroup);
    copy.firstGroup = firstGroup;
    return copy;
  }

  int getRowCount() {
    return rows.size();
  }

  int getRecordCount() {
    return records.size();
  }

  @Override
  public byte[] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    for (Map.Entry<byte[], byte[]> row : rows.subMap(fromKey, toKey).entrySet()) {
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public boolean mayHaveRows(byte tableCode) {
    byte[] key = rows.ceilingKey(new byte[] {tableCode});
    return key != null && key[0] == tableCode;
  }

  @Override
  public void writeDeferred(byte[] key, byte[] value) {
    deferredRows.put(key, value);
  }

  @Override
  public void cut(long epoch) {
    cuts.put(epoch, copy());
  }

  @Override
  public <T> T readCut(long epoch, Function<RowReader, T> reader) {
    return cuts.containsKey(epoch) ? reader.apply(cuts.get(epoch)) : null;
  }

  @Override
  public long append(byte[] record) {
    records.put(endPosition, record.clone());
    return endPosition++;
  }

  @Override
  public long allocateGroup() {
    firstPositionsByGroup.add(endPosition);
    return firstGroup + firstPositionsByGroup.size() - 1L;
  }

  @Override
  public void startSharedGroups() {
    if (firstGroup == 0) {
      firstGroup = FIRST_SHARED_GROUP;
      firstPositionsByGroup.clear();
    }
  }

  @Override
  public long appendPayment(byte[] record, long group) {
    long position = append(record);
    byte[] first = records.get(firstPositionsByGroup.get(Math.toIntExact(group - firstGroup)));
    assertThat(getSharedFields(record)).isEqualTo(getSharedFields(first));
    return position;
  }

  private static byte[] getSharedFields(byte[] record) {
    byte[] payment =
        ByteBuffer.wrap(FeedCodec.getSignedPayment(record))
            .putLong(PaymentLayout.SERIAL_OFFSET, 0)
            .array();
    return Arrays.copyOfRange(payment, PaymentLayout.PAYER_OFFSET, PaymentLayout.PAYEE_OFFSET);
  }

  @Override
  public void indexSerial(long payer, long serial, long position) {
    assertThat(serials.put(new IndexKey(payer, serial), position)).isNull();
  }

  @Override
  public void indexWallet(long wallet, long position) {
    postings.put(new IndexKey(wallet, position), position);
  }

  @Override
  public void truncateBefore(long position) {
    records.headMap(position).clear();
  }

  @Override
  public byte[] read(long position) {
    readRecordCount++;
    if (position < fetchedPosition) {
      throw new UnavailableException("record " + position + " is not fetched");
    }
    return records.get(position);
  }

  @Override
  public long findSerial(long payer, long serial) {
    return serials.getOrDefault(new IndexKey(payer, serial), NO_POSITION);
  }

  /** Treats every other record as recent, so that tests take both paths of a lookup. */
  @Override
  public byte @Nullable [] findRecentDecision(long payer, long serial) {
    long position = findSerial(payer, serial);
    return position != NO_POSITION && serial % 2 == 1 ? read(position) : null;
  }

  @Override
  public void visitSerials(long payer, long fromSerial, long toSerial, SerialVisitor visitor) {
    Map<IndexKey, Long> entries =
        serials.subMap(new IndexKey(payer, fromSerial), new IndexKey(payer, toSerial));
    visitedSerialCount += entries.size();
    entries.forEach((key, position) -> visitor.visitEntry(key.number(), position));
  }

  @Override
  public long[] listPostings(long wallet, long fromPosition, int limit) {
    return listRange(postings, wallet, fromPosition, Long.MAX_VALUE).limit(limit).toArray();
  }

  private static LongStream listRange(
      NavigableMap<IndexKey, Long> index, long wallet, long from, long to) {
    return index.subMap(new IndexKey(wallet, from), new IndexKey(wallet, to)).values().stream()
        .mapToLong(position -> position);
  }
}
