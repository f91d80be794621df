package org.offpay.consensus.format;

import com.alipay.sofa.jraft.entity.LogId;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The position of a log entry, ordered as Raft compares logs: by term, then by index. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The last position of an empty log. */
  public static final EntryId NONE = new EntryId(0, 0);

  public static EntryId from(LogId logId) {
    return new EntryId(logId.getTerm(), logId.getIndex());
  }

  public static EntryId readFrom(DataInput input) throws IOException {
    return new EntryId(input.readLong(), input.readLong());
  }

  public static EntryId max(EntryId first, EntryId second) {
    return first.isBehind(second) ? second : first;
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeLong(term);
    output.writeLong(index);
  }

  public boolean isBehind(EntryId other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "index " + index + " of term " + term;
  }
}
