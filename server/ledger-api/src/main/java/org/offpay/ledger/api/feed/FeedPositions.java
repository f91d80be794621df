package org.offpay.ledger.api.feed;

import java.util.List;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;

/**
 * Maps the indexes of a shard's archive to feed positions. A restore skips every position that the
 * old cluster can have used, so no position ever names two events.
 *
 * @param gaps in ascending order
 */
public record FeedPositions(List<Gap> gaps) {
  /** The record at {@code index} is the first after a restore, and has {@code position}. */
  public record Gap(long index, long position) {}

  /** Returns the position of the record at {@code index}. */
  public long toPosition(long index) {
    long offset = 0;
    for (Gap gap : gaps) {
      if (index >= gap.index()) {
        offset = gap.position() - gap.index();
      }
    }
    return index + offset;
  }

  /** Returns the lowest cursor position that has passed all records before {@code index}. */
  public long toCursor(long index) {
    return toPosition(index - 1) + 1;
  }

  /** Returns the first position that the restore with {@code serialFloor} may have lost. */
  public long getFirstLostPosition(long serialFloor) {
    return gaps.stream()
        .filter(gap -> gap.position() >= serialFloor)
        .findFirst()
        .map(gap -> toCursor(gap.index()))
        .orElse(0L);
  }

  /** Returns {@code position}, or the first one that a restore lost if a cursor has passed that. */
  public long rewindIfLost(long position) {
    for (Gap gap : gaps) {
      long lostPosition = toCursor(gap.index());
      if (position > lostPosition && position < gap.position()) {
        return lostPosition;
      }
    }
    return position;
  }

  /**
   * Returns the index of the next record of a cursor at {@code position}.
   *
   * @throws RefusalException if the cursor has passed a record that a restore lost
   */
  public long toIndex(long position) {
    long offset = 0;
    for (Gap gap : gaps) {
      long lostPosition = gap.index() + offset;
      if (position >= gap.position()) {
        offset = gap.position() - gap.index();
      } else if (position > lostPosition) {
        throw new RefusalException(
            RefusalCode.CURSOR_LOST,
            "cursor position %d is from before a restore, which lost that shard's events from position %d on; discard them and continue there, unless the consumer is registered: then follow its lost_from and resume_cursor"
                .formatted(position, lostPosition));
      }
    }
    return position - offset;
  }
}
