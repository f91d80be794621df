package org.offpay.node.proposal;

import java.util.List;
import org.offpay.ledger.api.command.Command;

/** The time of a log entry, and the commands that end it, whose replies nobody reads. */
public record EntryTiming(long timeMillis, List<Command<?>> trailingCommands) {}
