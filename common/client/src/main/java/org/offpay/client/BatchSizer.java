package org.offpay.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sizes the requests of a long transfer so that it advances on a link that cuts long ones. It
 * starts small, because a process that has just started knows nothing about the link.
 */
public final class BatchSizer {
  private static final int MIN_ITEM_COUNT = 4;
  private static final int FIRST_ITEM_COUNT = 16;

  /** About 80 kB of packets. */
  private static final int MAX_ITEM_COUNT = 256;

  private int itemCount = FIRST_ITEM_COUNT;

  /** One request of a transfer. It stores its own progress. */
  public interface Batch {
    /** Transfers up to {@code maxItemCount} items, and returns whether more remain. */
    boolean transferItems(int maxItemCount) throws IOException;
  }

  /** Sends one part of a list. */
  public interface Sender<T> {
    void sendItems(List<T> items) throws IOException;
  }

  /** Sends {@code items} in order, as {@link #runBatches} does. */
  public <T> void sendAll(List<T> items, Sender<T> sender) throws IOException {
    if (items.isEmpty()) {
      return;
    }
    AtomicInteger sentCount = new AtomicInteger();
    runBatches(
        maxItemCount -> {
          int endIndex = Math.min(sentCount.get() + maxItemCount, items.size());
          sender.sendItems(items.subList(sentCount.get(), endIndex));
          sentCount.set(endIndex);
          return endIndex < items.size();
        });
  }

  /**
   * Repeats {@code batch} until nothing remains. A failure halves the size, and a success doubles
   * it unless this transfer has had a failure.
   *
   * @throws IOException if the first request fails, or two in a row
   */
  public synchronized void runBatches(Batch batch) throws IOException {
    int maxItemCount = MAX_ITEM_COUNT;
    boolean hasAdvanced = false;
    for (boolean hasMore = true; hasMore; ) {
      try {
        hasMore = batch.transferItems(itemCount);
        hasAdvanced = true;
        // The last batch may be short, and then proves nothing about the link.
        itemCount = hasMore ? Math.min(maxItemCount, 2 * itemCount) : itemCount;
      } catch (IOException e) {
        itemCount = Math.max(MIN_ITEM_COUNT, itemCount / 2);
        maxItemCount = itemCount;
        if (!hasAdvanced) {
          throw e;
        }
        hasAdvanced = false;
      }
    }
  }
}
