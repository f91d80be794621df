package org.offpay.ledgerclient.shard;

/** What a replica is doing. The names are part of the wire format. */
public enum ReplicaRole {
  /** It cannot show that its disk is current, and is asking the other members. */
  RECOVERING,
  FOLLOWER,
  CANDIDATE,
  LEADER,
  /** It has left the group and deleted its directory. */
  REMOVED,
  /** It stopped after a disk or state machine error. */
  FAILED,
  CLOSED
}
