package org.offpay.ledger.store;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's mutable rows. Reads see all earlier writes. The ledger calls every method except {@link
 * #readCut} under its lock, from any thread, and never modifies an array that it has passed.
 */
public interface RowStore extends RowReader {
  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /**
   * Returns false only if no key starts with {@code tableCode}. Reads only memory. Replicas may
   * differ in their answers, so it must only save work.
   */
  boolean mayHaveRows(byte tableCode);

  /**
   * Writes a row that only a later cut or a restored store has to return, and deletes it if {@code
   * value} is null. A flush calls this for every changed allowance and account, in no order, so it
   * must be cheap. The last write of a key wins. No key goes through both this and {@link #put}
   * while the store is open.
   */
  void writeDeferred(byte[] key, byte @Nullable [] value);

  /**
   * Keeps the rows as they are now readable under {@code epoch}, without blocking. The store may
   * drop all but the latest few cuts, and all of them on restart.
   */
  void cut(long epoch);

  /**
   * Runs {@code reader} on the cut for {@code epoch}, waiting until it is readable, or returns null
   * if there is none. Called from any thread without the ledger's lock.
   */
  <T> @Nullable T readCut(long epoch, Function<RowReader, T> reader);
}
