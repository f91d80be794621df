package org.offpay.node.replica;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.offpay.consensus.RaftGroup;
import org.offpay.ledger.ClockState;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.node.proposal.EntryTiming;

/**
 * Creates the commands with which a leader advances its shard's times, and keeps its expiry margin
 * that of the policy. Thread-safe.
 */
final class Timekeeper {
  private final RaftGroup<?> group;
  private final LedgerStateMachine stateMachine;
  private final InheritedTime inheritedTime;
  private final TimeLowerBound lowerBound;
  private final Supplier<SetExpiryMargin> marginSource;

  Timekeeper(
      RaftGroup<?> group,
      LedgerStateMachine stateMachine,
      InheritedTime inheritedTime,
      TimeLowerBound lowerBound,
      Supplier<SetExpiryMargin> marginSource) {
    this.group = group;
    this.stateMachine = stateMachine;
    this.inheritedTime = inheritedTime;
    this.lowerBound = lowerBound;
    this.marginSource = marginSource;
  }

  /** Omits the commands that some replica cannot apply yet. Before format 6, nothing expires. */
  EntryTiming createTiming(long majorityTimeMillis) {
    // Read first: a leader has applied all earlier terms, so a time of 0 then means a new shard.
    boolean isLeader = group.isLeader();
    Ledger ledger = stateMachine.getLedger();
    ClockState applied = ledger.getClockState();
    int format = ledger.getAppliedFormatVersion();
    boolean startsConfirmedTime =
        applied.confirmedMillis() == 0 && (applied.timeMillis() == 0 || format >= EntryFormat.V4);
    if (isLeader && startsConfirmedTime && !inheritedTime.fetchIfAdded(group::isLeader)) {
      return new EntryTiming(applied.timeMillis(), List.of());
    }
    AdvanceClock reading = createReading(majorityTimeMillis, false);
    List<AdvanceClock> readings = new ArrayList<>();
    ClockState start = applied;
    long inheritedMillis = inheritedTime.getTimeMillis(reading.uptimeMillis());
    if (applied.confirmedMillis() == 0 && inheritedMillis != 0) {
      if (format < EntryFormat.V3) {
        // The first entry can hold no reading, and its time is the minimum of the confirmed time.
        return new EntryTiming(inheritedMillis, List.of());
      }
      AdvanceClock inherited =
          new AdvanceClock(inheritedMillis, reading.bootId(), reading.uptimeMillis(), false);
      readings.add(inherited);
      start = applied.advance(inherited, format);
    }
    readings.addAll(lowerBound.createReadings(start, reading, format));
    long timeMillis = applyReadings(applied, readings, format).timeMillis();
    List<Command<?>> commands = new ArrayList<>(readings);
    SetExpiryMargin margin = marginSource.get();
    if (margin.policyVersion() > stateMachine.getExpiryState().policyVersion()) {
      commands.add(margin);
    }
    if (applied.confirmedMillis() == 0 && inheritedTime.isExpiryStopped()) {
      commands.add(new ControlExpiry(ControlExpiry.Action.STOP));
    }
    commands.removeIf(command -> command.getRequiredFormat() > format);
    return new EntryTiming(timeMillis, commands);
  }

  private static ClockState applyReadings(
      ClockState start, List<AdvanceClock> readings, int format) {
    ClockState state = start;
    for (AdvanceClock reading : readings) {
      state = state.advance(reading, format);
    }
    return state;
  }

  /** Returns the command that confirms this node's wall clock, or refuses {@code request}. */
  AdvanceClock createConfirmation(ConfirmTime request) {
    long wallMillis = System.currentTimeMillis();
    long confirmedMillis = stateMachine.getLedger().getClockState().confirmedMillis();
    if (Math.abs(wallMillis - request.approximateMillis()) > ClockState.MAX_GRADUAL_GAP_MILLIS) {
      throw createRefusal(wallMillis, "does not match the given time", request.approximateMillis());
    }
    if (confirmedMillis - wallMillis > ClockState.MAX_GRADUAL_GAP_MILLIS) {
      throw createRefusal(
          wallMillis, "is before the confirmed time, which cannot be set back:", confirmedMillis);
    }
    return createReading(wallMillis, true);
  }

  private static AdvanceClock createReading(long wallMillis, boolean isConfirmed) {
    return new AdvanceClock(
        wallMillis, BootClock.SYSTEM.getBootId(), BootClock.SYSTEM.getUptimeMillis(), isConfirmed);
  }

  private static RefusalException createRefusal(long wallMillis, String reason, long otherMillis) {
    return new RefusalException(
        RefusalCode.INVALID_ARGUMENT,
        "the leader's clock reads %s, which %s %s"
            .formatted(
                Instant.ofEpochMilli(wallMillis), reason, Instant.ofEpochMilli(otherMillis)));
  }
}
