package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.offpay.bench.history.UploadLog.Acceptance;

/**
 * A violation that a fault can excuse, with all that is needed to decide that. A generator may not
 * know the faults that were injected from outside, so the merge decides again.
 *
 * @param deliveries the attempts that obliged the bank to decide the payment
 * @param unseenRefusals the attempts that obliged a gateway only to keep it
 * @param endMicros until when the payment was undecided or unanswered; NEVER if it expired
 */
public record Delay(
    Check check,
    String message,
    int payerShard,
    int payeeShard,
    List<Acceptance> deliveries,
    List<Acceptance> unseenRefusals,
    long endMicros) {
  /** The gateway of a delivery whose client waits, and so turns to any other. */
  static final int ANY_GATEWAY = -1;

  /** Returns why the downtimes of {@code conditions} permit this delay, if they do. */
  public Optional<Exemption> findExemption(RunConditions conditions) {
    if (unseenRefusals.isEmpty()) {
      return findDeliveryExemption(conditions);
    }
    boolean isKept =
        unseenRefusals.stream()
            .anyMatch(
                attempt -> conditions.keepsRefusedPacket(attempt.micros(), attempt.gateway()));
    return !isKept && isExcusableByDiscard(conditions)
        ? Optional.of(Exemption.GATEWAY_LOSS)
        : Optional.empty();
  }

  /** Returns whether only an overflow log had to keep the payment. */
  boolean isExcusableByDiscard(RunConditions conditions) {
    return !unseenRefusals.isEmpty()
        && (deliveries.isEmpty() || findDeliveryExemption(conditions).isPresent());
  }

  private Optional<Exemption> findDeliveryExemption(RunConditions conditions) {
    IntPredicate isShardInvolved = shard -> shard == payerShard || shard == payeeShard;
    Exemption exemption = Exemption.OUTAGE;
    for (Acceptance delivery : deliveries) {
      if (endMicros <= conditions.computeSettlementDeadline(delivery.micros(), isShardInvolved)) {
        continue;
      }
      if (delivery.gateway() == ANY_GATEWAY) {
        return Optional.empty();
      }
      long deadlineMicros =
          conditions.computeGatewayDeadline(delivery.micros(), delivery.gateway(), isShardInvolved);
      if (endMicros > deadlineMicros) {
        return Optional.empty();
      }
      if (exemption != Exemption.GATEWAY_LOSS) {
        exemption = deadlineMicros == NEVER ? Exemption.GATEWAY_LOSS : Exemption.GATEWAY_DOWN;
      }
    }
    return deliveries.isEmpty() ? Optional.empty() : Optional.of(exemption);
  }
}
