package org.offpay.node.proposal;

import java.util.List;
import org.offpay.ledger.api.command.Command;

/** The time of a log entry, and the commands that end it, whose replies nobody reads. */
public record EntryTiming(long timeMillis, List<Command<?>> trailingCommands) {
  /** Without a reading of the clocks, the shard's times stand still, and so must its expiry. */
  boolean hasClockReading() {
    return !trailingCommands.isEmpty();
  }
}
