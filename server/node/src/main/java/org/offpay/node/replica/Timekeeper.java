package org.offpay.node.replica;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.cluster.config.Topology;
import org.offpay.consensus.RaftGroup;
import org.offpay.ledger.ClockState;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.node.proposal.EntryTiming;

/** Creates the commands with which a leader advances its shard's times. Thread-safe. */
final class Timekeeper {
  private static final long MAX_HOLD_MILLIS =
      TimeUnit.SECONDS.toMillis(Long.getLong("offpay.expiry.maxHoldSeconds", 3_600));

  private final RaftGroup<?> group;
  private final Supplier<Ledger> ledgerSource;
  private final Supplier<Topology> topologySource;
  private final InheritedTime inheritedTime;
  private final GatewayBacklogs backlogs = new GatewayBacklogs();
  private volatile long expiryLimitMillis;

  Timekeeper(
      RaftGroup<?> group,
      Supplier<Ledger> ledgerSource,
      Supplier<Topology> topologySource,
      InheritedTime inheritedTime) {
    this.group = group;
    this.ledgerSource = ledgerSource;
    this.topologySource = topologySource;
    this.inheritedTime = inheritedTime;
  }

  /** Returns the limit that the gateways' reports put on the latest entry. */
  long getExpiryLimitMillis() {
    return expiryLimitMillis;
  }

  /** Omits the commands that some replica cannot apply yet. Before format 3, nothing expires. */
  EntryTiming createTiming(long majorityTimeMillis) {
    // Read first: a leader has applied all earlier terms, so a time of 0 then means a new shard.
    boolean isLeader = group.isLeader();
    Ledger ledger = ledgerSource.get();
    ClockState applied = ledger.getClockState();
    int format = ledger.getAppliedFormatVersion();
    if (isLeader && applied.timeMillis() == 0) {
      inheritedTime.fetchIfAdded();
    }
    AdvanceClock reading = createReading(majorityTimeMillis, false);
    List<Command<?>> commands = new ArrayList<>();
    ClockState start = applied;
    long inheritedMillis = inheritedTime.getTimeMillis(reading.uptimeMillis());
    if (applied.confirmedMillis() == 0 && inheritedMillis != 0) {
      if (format < EntryFormat.V3) {
        // The first entry can hold no reading, and its time is the minimum of the confirmed time.
        return new EntryTiming(inheritedMillis, List.of());
      }
      AdvanceClock inherited =
          new AdvanceClock(inheritedMillis, reading.bootId(), reading.uptimeMillis(), false);
      commands.add(inherited);
      start = applied.advance(inherited);
    }
    commands.add(reading);
    long timeMillis = start.advance(reading).timeMillis();

    if (isLeader && format >= EntryFormat.V3) {
      List<Integer> recordedSilentIds = ledger.getSilentGatewayIds();
      GatewayBacklogs.Hold hold =
          backlogs.computeHold(
              topologySource.get().gateways().stream().map(Topology.Gateway::id).toList(),
              recordedSilentIds,
              applied.timeMillis(),
              timeMillis,
              reading.uptimeMillis());
      expiryLimitMillis = hold.limitMillis();
      commands.add(new AdvanceExpiry(hold.limitMillis(), MAX_HOLD_MILLIS));
      if (!hold.silentGatewayIds().equals(recordedSilentIds)) {
        commands.add(new SetSilentGateways(hold.silentGatewayIds()));
      }
    }
    commands.removeIf(command -> command.getRequiredFormat() > format);
    return new EntryTiming(timeMillis, commands);
  }

  ReportBacklog.Result recordReport(ReportBacklog report) {
    AdvanceClock reading = createReading(group.getMajorityTimeMillis(), false);
    long timeMillis = ledgerSource.get().getClockState().advance(reading).timeMillis();
    backlogs.recordReport(report, timeMillis, reading.uptimeMillis());
    return new ReportBacklog.Result(timeMillis);
  }

  /** Returns the command that confirms this node's wall clock, or refuses {@code request}. */
  AdvanceClock createConfirmation(ConfirmTime request) {
    long wallMillis = System.currentTimeMillis();
    long confirmedMillis = ledgerSource.get().getClockState().confirmedMillis();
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
