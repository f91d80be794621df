package org.offpay.consensus;

/** This replica cannot complete a proposal or a read now. The caller may always retry. */
public final class ReplicaUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Why the replica refused. */
  public enum Reason {
    /** The replica is not the leader, lost leadership, is recovering or has stopped. */
    NOT_LEADER,
    /** The leader holds its maximum of unapplied proposals or pending reads. */
    OVERLOADED
  }

  private final Reason reason;

  public ReplicaUnavailableException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
