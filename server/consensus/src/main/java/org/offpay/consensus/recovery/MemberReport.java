package org.offpay.consensus.recovery;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;

/**
 * The durable state of one replica, taken after it has flushed its log.
 *
 * @param logTail the last entry that it holds
 * @param promisedTail the last entry that it is known to have held, even if its disk has lost it
 * @param members the latest configuration in its log
 * @param isMembershipCommitted whether it knows that this configuration is committed
 */
public record MemberReport(
    long term,
    EntryId logTail,
    EntryId promisedTail,
    Members members,
    boolean isMembershipCommitted) {
  /** The promised tail of a replica that has lost data and cannot tell how much. */
  public static final EntryId UNKNOWN_TAIL = new EntryId(Long.MAX_VALUE, Long.MAX_VALUE);

  static MemberReport readFrom(DataInput input) throws IOException {
    return new MemberReport(
        input.readLong(),
        EntryId.readFrom(input),
        EntryId.readFrom(input),
        Members.readFrom(input),
        input.readBoolean());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(term);
    logTail.writeTo(output);
    promisedTail.writeTo(output);
    members.writeTo(output);
    output.writeBoolean(isMembershipCommitted);
  }

  public MemberReport withUnknownLoss() {
    return new MemberReport(term, logTail, UNKNOWN_TAIL, members, isMembershipCommitted);
  }

  /** Returns whether the replica may have acknowledged more than {@code longestTail}. */
  boolean mayHaveLostEntriesAfter(EntryId longestTail) {
    if (promisedTail.equals(EntryId.NONE) && !longestTail.equals(EntryId.NONE)) {
      // Only a voter of an interrupted founding has a term and no log. A leader appends no second
      // entry before its first is committed, so until then no index exceeds its term.
      return term == 0 || longestTail.index() > longestTail.term();
    }
    return longestTail.isBehind(promisedTail);
  }

  /** Returns whether this report shows that a replica whose log ends at {@code tail} has left. */
  public boolean provesRemoval(int nodeId, EntryId tail) {
    return isMembershipCommitted && !members.contains(nodeId) && !logTail.isBehind(tail);
  }
}
