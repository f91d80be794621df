package org.offpay.banking;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;

/**
 * The part of the feed that one page covers.
 *
 * @param cursor where it starts; null for the oldest retained record
 * @param until where it ends at the latest; null for the newest record
 */
public record PageRange(@Nullable Cursor cursor, @Nullable Cursor until, int limit) {

  long getStartPosition(int shard) {
    return cursor == null ? 0 : cursor.getPosition(shard);
  }

  long getEndPosition(int shard) {
    return until == null ? Long.MAX_VALUE : until.getPosition(shard);
  }

  /** Refuses a cursor beyond {@code endPositions}: following it would skip future records. */
  static void checkCursor(@Nullable Cursor cursor, List<Long> endPositions) {
    Cursor end = new Cursor(endPositions);
    for (int shard = 0; cursor != null && shard < cursor.positions().size(); shard++) {
      if (cursor.getPosition(shard) > end.getPosition(shard)) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST,
            "cursor %s is beyond the end of the feed, %s; it is from another cluster or from before a restore"
                .formatted(Validation.abbreviate(cursor.toString()), end));
      }
    }
  }
}
