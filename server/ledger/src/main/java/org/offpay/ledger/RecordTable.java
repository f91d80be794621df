package org.offpay.ledger;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;

/**
 * Fixed-size records outside the heap, hashed by wallet, with a queue of those that have changed. A
 * wallet may have several. Not thread-safe.
 *
 * <p>No operation's cost depends on the size of the table. It grows one page at a time, and by
 * linear hashing: an insertion splits the next two buckets in turn, so there is never a rehash. A
 * removal moves the last record into the gap, so that empty pages return to the {@link
 * TableMemory}.
 *
 * <p>An address is a page number and a slot. It is valid until the next removal.
 */
final class RecordTable {
  static final int NO_ADDRESS = -1;

  /** This many records fit in the CPU's first-level cache. */
  static final int PREFETCH_COUNT = 64;

  /** A record starts with its wallet, the next address in its bucket, and its dirty flag. */
  static final int WALLET_OFFSET = 0;

  private static final int NEXT_OFFSET = 8;
  private static final int DIRTY_OFFSET = 12;

  /** The bytes from here on are the caller's. */
  static final int HEADER_BYTES = 13;

  /** Bounds how long a flush holds the ledger's lock. */
  static final int MAX_DIRTY_COUNT = 1 << 16;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCH_BYTES = 3 * CACHE_LINE_BYTES;
  private static final int SLOT_BITS = 12;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
  private static final int BUCKETS_PER_PAGE = TableMemory.PAGE_BYTES / Integer.BYTES;
  private static final int BUCKETS_PER_RECORD = 2;

  private final TableMemory memory;
  private final int recordBytes;
  private final int slotsPerPage;
  private final IntConsumer recordWriter;
  private final Pages recordPages = new Pages();
  private final Pages bucketPages = new Pages();

  /** The oldest change is first. May also hold addresses that have been vacated or written. */
  private final IntArrayFIFOQueue dirtyAddresses = new IntArrayFIFOQueue();

  private final int[] flushBatch = new int[PREFETCH_COUNT];
  private final int[] prefetchBatch = new int[PREFETCH_COUNT];
  private int count;
  private int bucketCount;
  private boolean isClosed;

  /** Keeps the compiler from removing the reads of {@link #prefetchRecords}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /**
   * @param recordBytes a multiple of 8
   * @param recordWriter gets the address of each changed record, and writes that to the store
   */
  RecordTable(TableMemory memory, int recordBytes, IntConsumer recordWriter) {
    this.memory = memory;
    this.recordBytes = recordBytes;
    this.slotsPerPage = Math.min(1 << SLOT_BITS, TableMemory.PAGE_BYTES / recordBytes);
    this.recordWriter = recordWriter;
  }

  int getCount() {
    return count;
  }

  ByteBuffer getPage(int address) {
    return recordPages.pages[address >>> SLOT_BITS];
  }

  int getOffset(int address) {
    return (address & SLOT_MASK) * recordBytes;
  }

  long getWallet(int address) {
    return getPage(address).getLong(getOffset(address) + WALLET_OFFSET);
  }

  /** Returns the address of the wallet's latest record, or {@link #NO_ADDRESS}. */
  int findFirst(long wallet) {
    requireOpen();
    return count == 0 ? NO_ADDRESS : skipOtherWallets(getHead(selectBucket(wallet)), wallet);
  }

  /** Returns the address of the same wallet's next record, or {@link #NO_ADDRESS}. */
  int findNext(int address) {
    return skipOtherWallets(getNext(address), getWallet(address));
  }

  /** Adds a record whose fields are zero, and returns its address. */
  int addRecord(long wallet) {
    requireOpen();
    while (bucketCount < (count + 1L) * BUCKETS_PER_RECORD) {
      addBucket();
    }
    int address = appendRecord(wallet);
    linkRecord(address);
    return address;
  }

  /** Like {@link #addRecord}, for a load: no lookup is allowed until {@link #finishLoad}. */
  int appendRecord(long wallet) {
    if (count % slotsPerPage == 0) {
      recordPages.addPage();
    }
    int address = toAddress(count++);
    ByteBuffer page = getPage(address);
    int offset = getOffset(address);
    for (int fieldOffset = 0; fieldOffset < recordBytes; fieldOffset += Long.BYTES) {
      page.putLong(offset + fieldOffset, 0);
    }
    page.putLong(offset + WALLET_OFFSET, wallet);
    return address;
  }

  /** Indexes the appended records of a new table in one pass, without splitting buckets. */
  void finishLoad() {
    for (; bucketCount < count * BUCKETS_PER_RECORD; bucketCount++) {
      if (bucketCount % BUCKETS_PER_PAGE == 0) {
        bucketPages.addPage();
      }
      setHead(bucketCount, NO_ADDRESS);
    }
    for (int index = 0; index < count; index++) {
      linkRecord(toAddress(index));
    }
  }

  /** Removes a record without writing it. */
  void removeRecord(int address) {
    replaceLink(address, getNext(address));
    int lastAddress = toAddress(--count);
    if (lastAddress != address) {
      replaceLink(lastAddress, address);
      getPage(address)
          .put(getOffset(address), getPage(lastAddress), getOffset(lastAddress), recordBytes);
      if (isDirty(address)) {
        dirtyAddresses.enqueue(address);
      }
    }
    if (count % slotsPerPage == 0) {
      recordPages.removeLastPage();
    }
  }

  void markDirty(int address) {
    if (!isDirty(address)) {
      setDirty(address, true);
      dirtyAddresses.enqueue(address);
    }
  }

  int getDirtyCount() {
    return dirtyAddresses.size();
  }

  /** Writes the up to {@code maxCount} records that changed first. */
  void flushOldest(int maxCount) {
    requireOpen();
    int endAddress = toAddress(count);
    int remainingCount = Math.min(maxCount, dirtyAddresses.size());
    while (remainingCount > 0) {
      int batchSize = 0;
      for (; remainingCount > 0 && batchSize < PREFETCH_COUNT; remainingCount--) {
        int address = dirtyAddresses.dequeueInt();
        if (address < endAddress) {
          flushBatch[batchSize++] = address;
        }
      }
      prefetchRecords(flushBatch, batchSize);
      for (int index = 0; index < batchSize; index++) {
        if (isDirty(flushBatch[index])) {
          recordWriter.accept(flushBatch[index]);
          setDirty(flushBatch[index], false);
        }
      }
    }
  }

  /** Writes the oldest changes beyond {@link #MAX_DIRTY_COUNT}. */
  void flushExcess() {
    flushOldest(dirtyAddresses.size() - MAX_DIRTY_COUNT);
  }

  /**
   * Loads the records of up to {@link #PREFETCH_COUNT} wallets into the CPU's cache. These reads
   * are independent, so their cache misses overlap, which those of consecutive lookups do not.
   */
  void prefetchWallets(long[] wallets, int fromIndex, int toIndex) {
    if (count == 0) {
      return;
    }
    int[] addresses = prefetchBatch;
    for (int index = fromIndex; index < toIndex; index++) {
      addresses[index - fromIndex] = getHead(selectBucket(wallets[index]));
    }
    prefetchRecords(addresses, toIndex - fromIndex);
    // A quarter of the records are not the first in their bucket.
    int secondCount = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      int address = addresses[index - fromIndex];
      if (address != NO_ADDRESS && getWallet(address) != wallets[index]) {
        addresses[secondCount++] = getNext(address);
      }
    }
    prefetchRecords(addresses, secondCount);
  }

  /** Releases all pages. Later lookups throw {@link RejectedExecutionException}. */
  void close() {
    isClosed = true;
    count = 0;
    recordPages.removeAllPages();
    bucketPages.removeAllPages();
  }

  private void linkRecord(int address) {
    int bucket = selectBucket(getWallet(address));
    setNext(address, getHead(bucket));
    setHead(bucket, address);
  }

  private void requireOpen() {
    if (isClosed) {
      throw new RejectedExecutionException("the ledger is closed");
    }
  }

  private void prefetchRecords(int[] addresses, int addressCount) {
    int lastOffset = Math.min(recordBytes, MAX_PREFETCH_BYTES) - 1;
    long sum = 0;
    for (int index = 0; index < addressCount; index++) {
      if (addresses[index] != NO_ADDRESS) {
        ByteBuffer page = getPage(addresses[index]);
        int offset = getOffset(addresses[index]);
        sum +=
            page.get(offset)
                + page.get(offset + lastOffset / 3)
                + page.get(offset + 2 * lastOffset / 3)
                + page.get(offset + lastOffset);
      }
    }
    prefetchSink = sum;
  }

  private int skipOtherWallets(int fromAddress, long wallet) {
    int address = fromAddress;
    while (address != NO_ADDRESS && getWallet(address) != wallet) {
      address = getNext(address);
    }
    return address;
  }

  /** Uses one bit fewer of the hash if the bucket that it selects has not been split off yet. */
  private int selectBucket(long wallet) {
    int highBit = Integer.highestOneBit(bucketCount);
    int bucket = (int) HashCommon.murmurHash3(wallet) & (2 * highBit - 1);
    return bucket < bucketCount ? bucket : bucket - highBit;
  }

  /** Splits the next bucket, and keeps the order of its records. */
  private void addBucket() {
    if (bucketCount % BUCKETS_PER_PAGE == 0) {
      bucketPages.addPage();
    }
    int newBucket = bucketCount++;
    int oldBucket = newBucket - Integer.highestOneBit(newBucket);
    setHead(newBucket, NO_ADDRESS);
    int oldTail = NO_ADDRESS;
    int newTail = NO_ADDRESS;
    int address = getHead(oldBucket);
    while (address != NO_ADDRESS) {
      int next = getNext(address);
      if (selectBucket(getWallet(address)) == newBucket) {
        setLink(oldBucket, oldTail, next);
        setLink(newBucket, newTail, address);
        setNext(address, NO_ADDRESS);
        newTail = address;
      } else {
        oldTail = address;
      }
      address = next;
    }
  }

  /** Makes the link to the record at {@code address} point to {@code newAddress}. */
  private void replaceLink(int address, int newAddress) {
    int bucket = selectBucket(getWallet(address));
    int predecessor = NO_ADDRESS;
    for (int other = getHead(bucket); other != address; other = getNext(other)) {
      predecessor = other;
    }
    setLink(bucket, predecessor, newAddress);
  }

  private void setLink(int bucket, int predecessor, int address) {
    if (predecessor == NO_ADDRESS) {
      setHead(bucket, address);
    } else {
      setNext(predecessor, address);
    }
  }

  private int toAddress(int recordIndex) {
    return ((recordIndex / slotsPerPage) << SLOT_BITS) | (recordIndex % slotsPerPage);
  }

  private int getHead(int bucket) {
    return bucketPages.pages[bucket / BUCKETS_PER_PAGE].getInt(
        bucket % BUCKETS_PER_PAGE * Integer.BYTES);
  }

  private void setHead(int bucket, int address) {
    bucketPages.pages[bucket / BUCKETS_PER_PAGE].putInt(
        bucket % BUCKETS_PER_PAGE * Integer.BYTES, address);
  }

  private int getNext(int address) {
    return getPage(address).getInt(getOffset(address) + NEXT_OFFSET);
  }

  private void setNext(int address, int next) {
    getPage(address).putInt(getOffset(address) + NEXT_OFFSET, next);
  }

  private boolean isDirty(int address) {
    return getPage(address).get(getOffset(address) + DIRTY_OFFSET) != 0;
  }

  private void setDirty(int address, boolean isDirty) {
    getPage(address).put(getOffset(address) + DIRTY_OFFSET, (byte) (isDirty ? 1 : 0));
  }

  private final class Pages {
    ByteBuffer[] pages = new ByteBuffer[1];
    private int pageCount;

    void addPage() {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      pages[pageCount++] = memory.allocatePage();
    }

    /** Clears the element, so that a stale address fails instead of reading another table. */
    @SuppressWarnings("NullAway")
    void removeLastPage() {
      memory.releasePage(pages[--pageCount]);
      pages[pageCount] = null;
    }

    void removeAllPages() {
      while (pageCount > 0) {
        removeLastPage();
      }
    }
  }
}
