package org.offpay.ledgerclient.shard;

import java.util.OptionalInt;

/** A node does not lead the shard, or has no replica of it. The client tries another node. */
public final class NotLeaderException extends RuntimeException {
  static final int UNKNOWN_LEADER = -1;
  private static final long serialVersionUID = 1L;

  private final int leaderId;

  /** Takes the node that is believed to lead the shard, if any. */
  public NotLeaderException(OptionalInt leaderId) {
    this(leaderId.orElse(UNKNOWN_LEADER));
  }

  NotLeaderException(int leaderId) {
    super(
        leaderId == UNKNOWN_LEADER
            ? "the replica knows no leader"
            : "the replica names node-" + leaderId + " as leader",
        null,
        false,
        false);
    this.leaderId = leaderId;
  }

  int getLeaderId() {
    return leaderId;
  }
}
