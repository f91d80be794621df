package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;
import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;
import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.offpay.bench.workload.Fault.Action;

/**
 * The circumstances that decide which outcomes and delays the promises permit.
 *
 * @param bankClockOffsetMicros the shards' time minus the history's time
 * @param expiryMarginMicros how long after an upload deadline the bank enforces it
 * @param retentionMicros how long after that the bank keeps decisions
 */
public record RunConditions(
    long bankClockOffsetMicros,
    long expiryMarginMicros,
    long retentionMicros,
    List<Downtime> downtimes) {

  /** A delivered payment must settle within this time. */
  public static final long SETTLEMENT_TIMEOUT_MICROS = 30 * MICROS_PER_SECOND;

  /** Within this time of the end of its expiry margin, a payment may either settle or expire. */
  static final long DEADLINE_TOLERANCE_MICROS = 2 * MICROS_PER_SECOND;

  /** A gateway has decided or spooled a packet this long after reading it. */
  private static final long SPOOL_DELAY_MICROS = 3 * MICROS_PER_SECOND;

  /** A shard loses up to a second of expiry at each of the two leader changes around a fault. */
  private static final long LEADER_CHANGE_LAG_MICROS = 2 * MICROS_PER_SECOND;

  /** A period that delays the payments that it affects, or their expiry. */
  public sealed interface Downtime {
    long startMicros();

    long endMicros();
  }

  /** A period in which {@code shard} has no majority, or in which no gateway runs. */
  public record Outage(int shard, long startMicros, long endMicros) implements Downtime {}

  /** A period in which a node's fault can delay the expiry of {@code shard}, and nothing else. */
  public record ReplicaFault(int shard, long startMicros, long endMicros) implements Downtime {}

  /** A fault that stops or cuts off a gateway, which is ready again at {@code endMicros}. */
  public record GatewayFault(
      int gateway, Action action, long startMicros, long undoMicros, long endMicros)
      implements Downtime {}

  public RunConditions {
    downtimes = downtimes.stream().sorted(Comparator.comparingLong(Downtime::startMicros)).toList();
  }

  long toHistoryMicros(long bankMillis) {
    return bankMillis * MICROS_PER_MILLI - bankClockOffsetMicros;
  }

  /** Returns when a payment must have settled, if its client can turn to any gateway. */
  long computeSettlementDeadline(long deliveryMicros, IntPredicate isShardInvolved) {
    return addUptime(
        deliveryMicros, SETTLEMENT_TIMEOUT_MICROS, downtime -> isOutage(downtime, isShardInvolved));
  }

  /** Returns when {@code gateway} alone must have settled a payment, or NEVER if it may lose it. */
  long computeGatewayDeadline(long acceptanceMicros, int gateway, IntPredicate isShardInvolved) {
    Predicate<Downtime> isOutage = downtime -> isOutage(downtime, isShardInvolved);
    Predicate<Downtime> isOutageOrOwnFault =
        isOutage.or(
            downtime -> downtime instanceof GatewayFault fault && fault.gateway() == gateway);
    // A fault that begins once the gateway has had time to decide the packet excuses nothing.
    long decidedMicros = addUptime(acceptanceMicros, SPOOL_DELAY_MICROS, isOutageOrOwnFault);
    boolean isInterrupted =
        decidedMicros > addUptime(acceptanceMicros, SPOOL_DELAY_MICROS, isOutage);
    long deadlineMicros =
        addUptime(
            acceptanceMicros,
            SETTLEMENT_TIMEOUT_MICROS,
            isInterrupted ? isOutageOrOwnFault : isOutage);
    long spooledMicros = acceptanceMicros + SPOOL_DELAY_MICROS;
    for (Downtime downtime : downtimes) {
      if (downtime instanceof GatewayFault fault
          && fault.gateway() == gateway
          && fault.undoMicros() >= acceptanceMicros) {
        if (fault.action() == Action.PAUSE && fault.startMicros() <= spooledMicros) {
          spooledMicros += fault.undoMicros() - Math.max(fault.startMicros(), acceptanceMicros);
        }
        boolean isLost =
            switch (fault.action()) {
              case KILL, POWER_LOSS -> fault.startMicros() <= spooledMicros;
              case WIPE, ROLLBACK -> fault.startMicros() <= decidedMicros;
              default -> false;
            };
        if (isLost) {
          return NEVER;
        }
      }
    }
    return deadlineMicros;
  }

  /** Returns whether no fault can have lost a packet that {@code gateway} has refused. */
  boolean keepsRefusedPacket(long refusalMicros, int gateway) {
    return computeGatewayDeadline(refusalMicros, gateway, shard -> false) != NEVER
        && downtimes.stream()
            .noneMatch(
                downtime ->
                    downtime instanceof GatewayFault fault
                        && fault.gateway() == gateway
                        && fault.undoMicros() >= refusalMicros
                        && (fault.action() == Action.WIPE || fault.action() == Action.ROLLBACK));
  }

  /**
   * Returns the most that the faults before {@code micros} can have delayed the expiry of {@code
   * shard}.
   */
  long computeMaxExpiryLag(int shard, long micros) {
    long lagMicros = 0;
    long countedUntilMicros = Long.MIN_VALUE;
    for (Downtime downtime : downtimes) {
      if (downtime instanceof ReplicaFault fault
          && fault.shard() == shard
          && fault.startMicros() < micros) {
        long startMicros = Math.max(fault.startMicros(), countedUntilMicros);
        countedUntilMicros = Math.max(startMicros, Math.min(fault.endMicros(), micros));
        lagMicros += countedUntilMicros - startMicros + LEADER_CHANGE_LAG_MICROS;
      }
    }
    return lagMicros;
  }

  /**
   * Returns when {@code gateway} has had the time to submit a packet, if its own faults lasted for
   * the expiry margin until then, or else {@code acceptanceMicros}. An outage does not use up the
   * margin.
   */
  long computeSubmissionMicros(long acceptanceMicros, int gateway, IntPredicate isShardInvolved) {
    Predicate<Downtime> isOwnFault =
        downtime -> downtime instanceof GatewayFault fault && fault.gateway() == gateway;
    long submissionMicros =
        addUptime(
            acceptanceMicros,
            SPOOL_DELAY_MICROS,
            isOwnFault.or(downtime -> isOutage(downtime, isShardInvolved)));
    long cutOffMicros =
        downtimes.stream()
            .filter(isOwnFault)
            .mapToLong(
                fault ->
                    Math.max(
                        0,
                        Math.min(fault.endMicros(), submissionMicros)
                            - Math.max(fault.startMicros(), acceptanceMicros)))
            .sum();
    return cutOffMicros
            > Math.max(0, expiryMarginMicros - SPOOL_DELAY_MICROS - DEADLINE_TOLERANCE_MICROS)
        ? submissionMicros
        : acceptanceMicros;
  }

  private static boolean isOutage(Downtime downtime, IntPredicate isShardInvolved) {
    return downtime instanceof Outage outage && isShardInvolved.test(outage.shard());
  }

  /** Returns when {@code uptimeMicros} have passed outside the selected downtimes. */
  private long addUptime(long startMicros, long uptimeMicros, Predicate<Downtime> isSelected) {
    long endMicros = startMicros + uptimeMicros;
    long countedUntilMicros = startMicros;
    for (Downtime downtime : downtimes) {
      if (downtime.startMicros() < endMicros
          && downtime.endMicros() > countedUntilMicros
          && isSelected.test(downtime)) {
        endMicros += downtime.endMicros() - Math.max(downtime.startMicros(), countedUntilMicros);
        countedUntilMicros = downtime.endMicros();
      }
    }
    return endMicros;
  }
}
