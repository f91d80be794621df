package org.offpay.consensus.network;

import org.offpay.transport.Service;

/** The requests between replicas, with their wire numbers. */
public enum MessageType {
  APPEND_ENTRIES(1),
  REQUEST_VOTE(2),
  TIMEOUT_NOW(3),
  INSTALL_SNAPSHOT(4),
  READ_MANIFEST(5),
  READ_CHUNK(6),
  VERIFY_FILE(7),
  REPORT_STATE(8),
  FIND_SNAPSHOT(9),
  REPORT_DELAYS(10),
  /** Concerns the node, not one group. */
  REPORT_LOAD(11),
  COUNT_MISSING_BYTES(28);

  private static final MessageType[] TYPES = values();

  private final int number;

  MessageType(int number) {
    this.number = number;
  }

  static MessageType fromNumber(int number) {
    for (MessageType type : TYPES) {
      if (type.number == number) {
        return type;
      }
    }
    throw new IllegalArgumentException("unknown Raft message type " + number);
  }

  int getNumber() {
    return number;
  }

  Service getService() {
    return this == REPORT_STATE ? Service.RECOVERY : Service.RAFT;
  }
}
