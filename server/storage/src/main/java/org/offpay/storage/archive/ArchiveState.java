package org.offpay.storage.archive;

/**
 * The counters that a snapshot stores beside the archive's files.
 *
 * @param endPosition the position of the next record
 * @param wholeRecordCount the records below this position were written whole, by store format 1
 * @param extensionCount the number of the next extension
 * @param maxExtensionDistance the most extensions that were added between one and a record that
 *     uses it
 */
public record ArchiveState(
    long endPosition, long wholeRecordCount, long extensionCount, long maxExtensionDistance) {
  /** Returns the state of an archive that holds only whole records, or none. */
  public static ArchiveState ofWholeRecords(long endPosition) {
    return new ArchiveState(endPosition, endPosition, 0, 0);
  }
}
