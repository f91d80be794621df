package org.offpay.bench.history;

import java.nio.ByteBuffer;
import org.offpay.protocol.AllowanceId;

/** What the bank answered to each planned allowance. Threads may record distinct indexes. */
public final class AllowanceLog {
  private static final int RECORD_LENGTH = 7 * Long.BYTES;

  /** The terms that the bank chose, in its own time, and when the request ran. */
  public record Issue(
      AllowanceId id,
      long firstSerial,
      long expiresAtMillis,
      long uploadDeadlineMillis,
      long startMicros,
      long endMicros) {}

  private final RecordArray issues;
  private final boolean[] isIssued;

  public AllowanceLog(int allowanceCount) {
    issues = new RecordArray(allowanceCount, RECORD_LENGTH);
    isIssued = new boolean[allowanceCount];
  }

  public void recordIssue(int allowance, Issue issue) {
    ByteBuffer record =
        ByteBuffer.allocate(RECORD_LENGTH)
            .putLong(issue.id().high())
            .putLong(issue.id().low())
            .putLong(issue.firstSerial())
            .putLong(issue.expiresAtMillis())
            .putLong(issue.uploadDeadlineMillis())
            .putLong(issue.startMicros())
            .putLong(issue.endMicros());
    issues.write(allowance, record.array());
    isIssued[allowance] = true;
  }

  public boolean isIssued(int allowance) {
    return isIssued[allowance];
  }

  public Issue getIssue(int allowance) {
    ByteBuffer record = ByteBuffer.wrap(issues.read(allowance, RECORD_LENGTH));
    return new Issue(
        new AllowanceId(record.getLong(), record.getLong()),
        record.getLong(),
        record.getLong(),
        record.getLong(),
        record.getLong(),
        record.getLong());
  }
}
