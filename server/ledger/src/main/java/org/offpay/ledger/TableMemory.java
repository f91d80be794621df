package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Pages outside the heap for one kind of table, shared by a node's ledgers. Released pages are
 * pooled, because the garbage collector would free them only after a replica's successor had
 * allocated as many again. Thread-safe.
 *
 * <p>Allocation ignores the limit, since a committed entry must apply and a store must open.
 * Callers check {@link #getFreeBytes} before they accept more data.
 */
public final class TableMemory {
  static final int PAGE_BYTES = 256 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Deque<ByteBuffer> releasedPages = new ConcurrentLinkedDeque<>();

  public TableMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns a negative number beyond the limit. */
  public long getFreeBytes() {
    return limitBytes - getUsedBytes();
  }

  /** Returns a page with undefined content. */
  ByteBuffer allocatePage() {
    usedBytes.addAndGet(PAGE_BYTES);
    ByteBuffer page = releasedPages.pollFirst();
    return page != null
        ? page
        : ByteBuffer.allocateDirect(PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  void releasePage(ByteBuffer page) {
    releasedPages.addFirst(page);
    usedBytes.addAndGet(-PAGE_BYTES);
  }
}
