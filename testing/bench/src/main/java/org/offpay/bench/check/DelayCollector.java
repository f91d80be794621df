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
    Int2ObjectMap<List<Acceptance>> acceptancesByPayment = new Int2ObjectOpenHashMap<>();
    findings.forEach(finding -> acceptancesByPayment.put(finding.payment, new ArrayList<>()));
    if (!findings.isEmpty()) {
      for (UploadLog log : model.history.uploadLogs()) {
        log.forEachUpload(
            (request, upload) -> {
              List<Acceptance> acceptances =
                  acceptancesByPayment.get(log.getSchedule().getPayment(upload));
              if (acceptances != null) {
                acceptances.addAll(log.listAcceptances(request, upload));
              }
            });
      }
    }
    return findings.stream()
        .map(finding -> createDelay(finding, acceptancesByPayment.get(finding.payment)))
        .toList();
  }

  private Delay createDelay(Finding finding, List<Acceptance> acceptances) {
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
            : acceptances.stream()
                .filter(acceptance -> acceptance.micros() < finding.lastDeliveryMicros)
                .toList(),
        finding.endMicros);
  }
}
