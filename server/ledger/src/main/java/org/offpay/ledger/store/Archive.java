package org.offpay.ledger.store;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's append-only sequence of records of {@code FeedCodec.RECORD_LENGTH} bytes, with two
 * indexes. Positions count from 0 without gaps; {@code FeedPositions} maps them to those of the
 * feed.
 *
 * <p>The ledger writes under its lock. Any thread reads without that lock, concurrently with the
 * writer, and must see every write that happened before the read. The indexes may return positions
 * that are already truncated.
 */
public interface Archive {
  /** The position that stands for no record. */
  long NO_POSITION = -1;

  /** Groups from this number on are numbered alike on every replica. */
  long FIRST_SHARED_GROUP = 1L << 46;

  /** A retained record is in a segment that this replica is still fetching. */
  final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
      super(message, null, false, false);
    }
  }

  /** Receives entries of the serial index. */
  @FunctionalInterface
  interface SerialVisitor {
    void visitEntry(long serial, long position);
  }

  /** Appends a copy of {@code record} and returns its position. */
  long append(byte[] record);

  /** Returns the number of a new group of payments. The next append must be its first payment. */
  long allocateGroup();

  /**
   * Continues the numbering of groups at {@link #FIRST_SHARED_GROUP}, unless it has reached that.
   * Earlier groups take no more payments. Replicas that call this at the same position write the
   * same bytes from there on.
   */
  void startSharedGroups();

  /**
   * Appends a copy of a payment's {@code record} and returns its position. All payments of a {@code
   * group} must have the same payer, allowance id and key, which the store then keeps once. A group
   * takes no payment after its first has been truncated.
   */
  long appendPayment(byte[] record, long group);

  /** Indexes the decision for a serial. Called at most once for each pair of payer and serial. */
  void indexSerial(long payer, long serial, long position);

  /**
   * Adds a position to the posting list of {@code wallet}, which may belong to any shard, or of a
   * device if it is negative.
   */
  void indexWallet(long wallet, long position);

  /** Allows the store to delete the records before {@code position} and their index entries. */
  void truncateBefore(long position);

  /**
   * Returns the record at {@code position}, or null if it has been deleted.
   *
   * @throws UnavailableException if the replica lacks its segment
   */
  byte @Nullable [] read(long position);

  /** As {@link #read}, but has a missing segment fetched first, and waits for it. */
  default byte @Nullable [] awaitRecord(long position) {
    return read(position);
  }

  /** Returns the position of the decision for a serial, or {@link #NO_POSITION}. */
  long findSerial(long payer, long serial);

  /**
   * Returns the record of the decision for a serial if that needs no disk access, and otherwise
   * null.
   */
  byte @Nullable [] findRecentDecision(long payer, long serial);

  /** Returns the positions for {@code fromSerial <= serial < toSerial}, in order of serial. */
  default long[] listSerials(long payer, long fromSerial, long toSerial) {
    Long2LongMap positionsBySerial = new Long2LongAVLTreeMap();
    visitSerials(payer, fromSerial, toSerial, positionsBySerial::put);
    return positionsBySerial.values().toLongArray();
  }

  /** Visits the same entries in constant memory, in any order and possibly more than once. */
  void visitSerials(long payer, long fromSerial, long toSerial, SerialVisitor visitor);

  /**
   * Returns up to {@code limit} ascending positions of a posting list, from {@code fromPosition}.
   */
  long[] listPostings(long wallet, long fromPosition, int limit);
}
