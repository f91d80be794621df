package org.offpay.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.offpay.api.ApiException;

/**
 * Sizes the requests of a long transfer, so that it takes few round trips on a good link and still
 * advances on one that cuts long requests.
 */
public final class BatchSizer {
  private static final int MIN_ITEM_COUNT = 4;

  /** About 80 kB of packets. */
  private static final int FIRST_ITEM_COUNT = 256;

  private static final int MAX_ITEM_COUNT = 1000;
  private static final int SIZE_FACTOR = 4;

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
   * Repeats {@code batch} until nothing remains. A cut or a timeout divides the size by four, and a
   * success multiplies it unless this transfer has had a failure.
   *
   * @throws IOException after a timeout, a cut of the smallest size, or a failure to connect
   */
  public synchronized void runBatches(Batch batch) throws IOException {
    int maxItemCount = MAX_ITEM_COUNT;
    for (boolean hasMore = true; hasMore; ) {
      try {
        hasMore = batch.transferItems(itemCount);
        // The last batch may be short, and then proves nothing about the link.
        itemCount = hasMore ? Math.min(maxItemCount, SIZE_FACTOR * itemCount) : itemCount;
      } catch (IOException e) {
        if (!mayDependOnSize(e) || itemCount == MIN_ITEM_COUNT) {
          throw e;
        }
        itemCount = Math.max(MIN_ITEM_COUNT, itemCount / SIZE_FACTOR);
        maxItemCount = itemCount;
        if (hasCause(e, InterruptedIOException.class)) {
          throw e;
        }
      }
    }
  }

  private static boolean mayDependOnSize(IOException error) {
    return !hasCause(error, ConnectException.class) && !hasCause(error, ApiException.class);
  }

  private static boolean hasCause(Throwable error, Class<? extends Throwable> type) {
    return type.isInstance(error) || (error.getCause() != null && hasCause(error.getCause(), type));
  }
}
