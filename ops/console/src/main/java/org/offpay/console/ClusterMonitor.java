package org.offpay.console;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterStatus;
import org.offpay.api.Currency;
import org.offpay.api.policy.Policy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.LatestAudits;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.banking.Audits;
import org.offpay.gateway.banking.Policies;
import org.offpay.ledgerclient.document.ClusterDocuments;
import org.offpay.ledgerclient.document.DocumentWatcher;

/** Polls the cluster at a fixed interval, however many pages are open. */
final class ClusterMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_SAMPLE_COUNT = 300;

  /** {@code verdictCounts} are by outcome, since the start of each gateway that answered. */
  record Overview(
      long timeMillis,
      String clusterId,
      List<String> problems,
      ClusterStatus status,
      List<TrafficSample> samples,
      Map<String, Double> verdictCounts,
      Currency currency,
      List<AuditResult> audits) {}

  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("console-poll", true));
  private final Deque<TrafficSample> samples = new ArrayDeque<>();
  private final ClusterAdmin admin;
  private final String clusterId;
  private final DocumentWatcher<Policy> policy;
  private final DocumentWatcher<LatestAudits> audits;
  private @Nullable TrafficCounters previousCounters;
  private volatile CompletableFuture<Overview> overview;

  ClusterMonitor(ClusterAdmin admin) {
    this.admin = admin;
    clusterId = admin.getDirectory().readConfig().clusterId();
    ClusterDocuments documents = admin.getLedger().getDocuments();
    policy = documents.watchDocument(Policies.DOCUMENT_TYPE, Policy.DEFAULT);
    audits = documents.watchDocument(Audits.DOCUMENT_TYPE, LatestAudits.NONE);
    overview = CompletableFuture.supplyAsync(this::readOverview, poller);
    // The future carries a failure to the page, and keeps it from cancelling the schedule.
    poller.scheduleWithFixedDelay(
        () -> overview = CompletableFuture.supplyAsync(this::readOverview, Runnable::run),
        POLL_INTERVAL.toMillis(),
        POLL_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /** Returns the result of the last poll, or throws its error. Waits only for the first poll. */
  Overview getOverview() {
    return overview.join();
  }

  @Override
  public void close() {
    poller.shutdownNow();
  }

  private Overview readOverview() {
    Map<Integer, CompletableFuture<Optional<String>>> scrapes = new HashMap<>();
    for (Topology.Gateway gateway : admin.getLedger().getTopology().gateways()) {
      // The status reports a refused token as a problem of that server.
      scrapes.put(
          gateway.id(),
          admin
              .getMonitoring()
              .fetchMetrics(gateway.getMonitoringAddress())
              .exceptionally(refusal -> Optional.empty()));
    }
    // All counters are requested at once. readStatus may wait for an unresponsive server.
    TrafficCounters counters = new TrafficCounters(System.nanoTime(), admin.readNodeStatuses());
    ClusterStatus status = admin.readStatus();
    scrapes.forEach(
        (gatewayId, scrape) ->
            scrape.join().ifPresent(metrics -> counters.addGateway(gatewayId, metrics)));

    long timeMillis = System.currentTimeMillis();
    addSample(counters, timeMillis);
    return new Overview(
        timeMillis,
        clusterId,
        status.listProblems(),
        status,
        List.copyOf(samples),
        counters.sumVerdicts(),
        policy.getValue().currency(),
        audits.getValue().audits());
  }

  private void addSample(TrafficCounters counters, long timeMillis) {
    if (previousCounters != null) {
      samples.addLast(counters.computeSample(previousCounters, timeMillis));
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    previousCounters = counters;
  }
}
