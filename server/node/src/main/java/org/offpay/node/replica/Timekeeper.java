package org.offpay.node.replica;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
import org.offpay.node.proposal.EntryTiming;

/** Creates the commands with which a leader advances its shard's times. Thread-safe. */
final class Timekeeper {
  private final RaftGroup<?> group;
  private final Supplier<Ledger> ledgerSource;
  private final Supplier<Topology> topologySource;
  private final InheritedTime inheritedTime;
  private final TimeLowerBound lowerBound;
  private final GatewayBacklogs backlogs = new GatewayBacklogs();
  private volatile long expiryLimitMillis;

  Timekeeper(
      RaftGroup<?> group,
      Supplier<Ledger> ledgerSource,
      Supplier<Topology> topologySource,
      InheritedTime inheritedTime,
      TimeLowerBound lowerBound) {
    this.lowerBound = lowerBound;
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
    if (isLeader && format >= EntryFormat.V3) {
      Topology topology = topologySource.get();
      long limitMillis =
          backlogs.computeLimitMillis(
              listGatewayIds(topology), topology.findNextGatewayId(), reading.uptimeMillis());
      expiryLimitMillis = limitMillis;
      commands.add(new AdvanceExpiry(limitMillis, /* maxHoldMillis= */ Long.MAX_VALUE));
    }
    commands.removeIf(command -> command.getRequiredFormat() > format);
    return new EntryTiming(timeMillis, commands);
  }

  /** Answers with the confirmed time, because that is what the gateway's later reports limit. */
  ReportBacklog.Result recordReport(ReportBacklog report) {
    Ledger ledger = ledgerSource.get();
    ClockState applied = ledger.getClockState();
    int format = ledger.getAppliedFormatVersion();
    AdvanceClock reading = createReading(group.getMajorityTimeMillis(), false);
    lowerBound.recordGatewayTime(report.oldestReceivedAtMillis(), applied, reading);
    long confirmedMillis =
        applied.confirmedMillis() == 0
            ? applied.timeMillis()
            : applyReadings(applied, lowerBound.createReadings(applied, reading, format), format)
                .confirmedMillis();
    backlogs.recordReport(report, confirmedMillis, reading.uptimeMillis());
    return new ReportBacklog.Result(confirmedMillis);
  }

  /** Called about once a second, whatever the replica's role. */
  void resetSilenceUnlessLeader() {
    if (!group.isLeader()) {
      backlogs.resetSilence();
    }
  }

  int findLimitingGatewayId() {
    Topology topology = topologySource.get();
    return backlogs.findLimitingId(listGatewayIds(topology), topology.findNextGatewayId());
  }

  /** For operators; empty unless a gateway is silent. */
  String describeSilentGateways() {
    List<String> names =
        backlogs
            .listSilentIds(listGatewayIds(topologySource.get()), BootClock.SYSTEM.getUptimeMillis())
            .stream()
            .map(id -> "gateway-" + id)
            .toList();
    return names.isEmpty()
        ? ""
        : "no escrow is released without a report from "
            + String.join(", ", names)
            + "; start or reconnect each, or run 'offpay topology remove' for it";
  }

  private static List<Integer> listGatewayIds(Topology topology) {
    return topology.gateways().stream().map(Topology.Gateway::id).toList();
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
