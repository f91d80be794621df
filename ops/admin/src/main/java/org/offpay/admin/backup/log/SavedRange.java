package org.offpay.admin.backup.log;

/** The latest gapless run of entries in a saved log. Both indexes are 0 if the log is empty. */
public record SavedRange(long firstIndex, long lastIndex) {
  static final SavedRange EMPTY = new SavedRange(0, 0);

  public boolean isEmpty() {
    return lastIndex == 0;
  }
}
