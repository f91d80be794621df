package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.offpay.bench.history.History;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.history.UploadLog.Acceptance;

/** Gathers late payments, and finds the deliveries of all in one pass over the uploads. */
final class DelayCollector {
  private record Finding(
      Check check, int payment, String defect, long lastDeliveryMicros, long endMicros) {}

  private record Attempts(List<Acceptance> acceptances, List<Acceptance> unseenRefusals) {}

  private final LedgerModel model;
  private final Queue<Finding> findings = new ConcurrentLinkedQueue<>();

  DelayCollector(LedgerModel model) {
    this.model = model;
  }

  /** Adds a payment that was undecided until {@code endMicros}. Thread-safe. */
  void addDelay(Check check, int payment, String defect, long endMicros) {
    findings.add(new Finding(check, payment, defect, endMicros, endMicros));
  }

  /** Adds a payment that expired although a gateway had accepted it in time. Thread-safe. */
  void addExpiry(Check check, int payment, String defect) {
    findings.add(
        new Finding(check, payment, defect, model.getUploadDeadlineMicros(payment), NEVER));
  }

  List<Delay> listDelays() {
    Int2ObjectMap<Attempts> attemptsByPayment = new Int2ObjectOpenHashMap<>();
    for (Finding finding : findings) {
      attemptsByPayment.put(finding.payment, new Attempts(new ArrayList<>(), new ArrayList<>()));
    }
    if (!findings.isEmpty()) {
      for (UploadLog log : model.history.uploadLogs()) {
        log.forEachUpload(
            (request, upload) -> {
              Attempts attempts = attemptsByPayment.get(log.getSchedule().getPayment(upload));
              if (attempts != null) {
                attempts.acceptances.addAll(log.listAcceptances(request, upload));
                attempts.unseenRefusals.addAll(log.listUnseenRefusals(request, upload));
              }
            });
      }
    }
    return findings.stream()
        .map(finding -> createDelay(finding, attemptsByPayment.get(finding.payment)))
        .toList();
  }

  private Delay createDelay(Finding finding, Attempts attempts) {
    History history = model.history;
    int payment = finding.payment;
    return new Delay(
        finding.check,
        model.describePayment(payment) + " " + finding.defect,
        history.getWalletId(history.plan().getPayer(payment)).shard(),
        history.getWalletId(history.plan().payments().getPayee(payment)).shard(),
        finding.check == Check.RECEIPT_ARRIVAL
            ? List.of(
                new Acceptance(
                    Delay.ANY_GATEWAY, model.results.getFirstAwaitedDeliveryMicros(payment)))
            : selectEarlier(attempts.acceptances, finding),
        // A refused packet has no deadline and may expire, but it must not be missing.
        finding.check == Check.FINAL_LEDGER && !history.plan().isExpiringPayment(payment)
            ? selectEarlier(attempts.unseenRefusals, finding)
            : List.of(),
        finding.endMicros);
  }

  private static List<Acceptance> selectEarlier(List<Acceptance> attempts, Finding finding) {
    return attempts.stream()
        .filter(attempt -> attempt.micros() < finding.lastDeliveryMicros)
        .toList();
  }
}
