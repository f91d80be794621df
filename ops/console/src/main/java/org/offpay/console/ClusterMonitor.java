package org.offpay.console;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterStatus;
import org.offpay.admin.ExpiryOperations;
import org.offpay.admin.HealingOperations;
import org.offpay.api.Currency;
import org.offpay.api.policy.StoredPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.LatestAudits;
import org.offpay.banking.Audits;
import org.offpay.banking.Policies;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledgerclient.document.ClusterDocuments;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the cluster at a fixed interval, however many pages are open. */
final class ClusterMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_SAMPLE_COUNT = 300;

  /**
   * The result of one poll.
   *
   * @param redundancyNotices what the problems mean for redundancy, and what healing is doing
   * @param verdictCounts by outcome. Frauds are the shards' totals, and the rest are since the
   *     start of each gateway that answered.
   * @param countedShardCount how many shards gave their counts in this poll
   * @param currency null until the policy is confirmed
   * @param auditsConfirmed whether shard 0 confirmed {@code audits}; otherwise they are a cached
   *     copy
   */
  record Overview(
      long timeMillis,
      String clusterId,
      List<String> problems,
      List<String> redundancyNotices,
      ClusterStatus status,
      List<TrafficSample> samples,
      Map<String, Double> verdictCounts,
      long paymentCount,
      int countedShardCount,
      int gatewayCount,
      int silentGatewayCount,
      @Nullable Currency currency,
      List<AuditResult> audits,
      boolean auditsConfirmed) {}

  /** The age lets a page detect a stalled poll without comparing two machines' clocks. */
  record AgedOverview(Overview overview, long ageMillis) {}

  private record Poll(Overview overview, Set<Integer> silentGatewayIds, long endNanos) {}

  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("console-poll", true));
  private final Deque<TrafficSample> samples = new ArrayDeque<>();
  private final long startMillis = System.currentTimeMillis();
  private final ClusterAdmin admin;
  private final String clusterId;
  private final DocumentWatcher<StoredPolicy> policy;
  private final DocumentWatcher<LatestAudits> audits;
  private @Nullable TrafficCounters previousCounters;
  private volatile CompletableFuture<Poll> lastPoll;

  ClusterMonitor(ClusterAdmin admin) {
    this.admin = admin;
    clusterId = admin.getDirectory().readConfig().clusterId();
    ClusterDocuments documents = admin.getLedger().getDocuments();
    policy = documents.watchDocument(Policies.DOCUMENT_TYPE, StoredPolicy.createInitial(true));
    audits = documents.watchDocument(Audits.DOCUMENT_TYPE, LatestAudits.NONE);
    lastPoll = CompletableFuture.supplyAsync(this::pollCluster, poller);
    // The future carries a failure to the page, and keeps it from cancelling the schedule.
    poller.scheduleWithFixedDelay(
        () -> lastPoll = CompletableFuture.supplyAsync(this::pollCluster, Runnable::run),
        POLL_INTERVAL.toMillis(),
        POLL_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /** Returns the result of the last poll, or throws its error. Waits only for the first poll. */
  AgedOverview getOverview() {
    Poll poll = lastPoll.join();
    return new AgedOverview(
        poll.overview(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - poll.endNanos()));
  }

  /** Returns the bank gateways that answered the last poll, or all if none did. */
  List<Topology.Gateway> listResponsiveGateways() {
    Set<Integer> silentIds = lastPoll.join().silentGatewayIds();
    List<Topology.Gateway> all =
        admin.getLedger().getTopology().gateways().stream()
            .filter(Topology.Gateway::servesBankApi)
            .toList();
    List<Topology.Gateway> responsive =
        all.stream().filter(gateway -> !silentIds.contains(gateway.id())).toList();
    return responsive.isEmpty() ? all : responsive;
  }

  /** Returns whether the directory shard of {@code reference} had a leader in the last poll. */
  boolean canResolveReference(String reference) {
    return hasLeader(admin.getLedger().getDirectoryShard(reference));
  }

  boolean hasLeader(int shardId) {
    return lastPoll.join().overview().status().shards().stream()
        .anyMatch(shard -> shard.placement().id() == shardId && shard.leaderId() != null);
  }

  @Override
  public void close() {
    poller.shutdownNow();
  }

  private Poll pollCluster() {
    // The audit's totals are formatted in the policy's currency.
    CompletableFuture<Boolean> auditsConfirmed =
        CompletableFuture.allOf(audits.refresh(), policy.refresh())
            .handle((unused, error) -> error == null)
            .completeOnTimeout(false, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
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
    long readAtNanos = System.nanoTime();
    Map<Integer, ReadPaymentCounts.Result> countsByShard = readPaymentCounts();
    addMissingBaselines(countsByShard.keySet());
    TrafficCounters counters = new TrafficCounters(readAtNanos, countsByShard);
    ClusterStatus status = admin.readStatus();
    Set<Integer> silentGatewayIds = new HashSet<>();
    scrapes.forEach(
        (gatewayId, scrape) ->
            scrape
                .join()
                .ifPresentOrElse(
                    metrics -> counters.addGateway(gatewayId, metrics),
                    () -> silentGatewayIds.add(gatewayId)));
    boolean areAuditsConfirmed = auditsConfirmed.join();

    long timeMillis = System.currentTimeMillis();
    addSample(counters, timeMillis);
    Overview overview =
        new Overview(
            timeMillis,
            clusterId,
            Stream.concat(
                    status.listProblemsAndRisks().stream(),
                    new ExpiryOperations(admin).listNotices(status).stream())
                .toList(),
            Stream.concat(
                    status.liveZoneRisks().stream(),
                    new HealingOperations(admin).listNotices(status.shards().get(0)).stream())
                .toList(),
            status,
            List.copyOf(samples),
            counters.sumVerdicts(),
            counters.sumPayments(),
            countsByShard.size(),
            scrapes.size(),
            silentGatewayIds.size(),
            policy.findConfirmed().map(confirmed -> confirmed.value().currency()).orElse(null),
            audits.getValue().audits(),
            areAuditsConfirmed);
    return new Poll(overview, silentGatewayIds, System.nanoTime());
  }

  private Map<Integer, ReadPaymentCounts.Result> readPaymentCounts() {
    Map<Integer, ReadPaymentCounts.Result> countsByShard = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            admin.getLedger().getTopology().shards().stream()
                .map(
                    shard ->
                        admin
                            .getLedger()
                            .callShard(
                                shard.id(), new ReadPaymentCounts(), POLL_INTERVAL.toMillis())
                            .thenAccept(counts -> countsByShard.put(shard.id(), counts)))
                .toArray(CompletableFuture<?>[]::new))
        // The page marks a sum that lacks a shard.
        .handle((unused, error) -> error == null)
        .join();
    return countsByShard;
  }

  /**
   * A shard that answers for the first time has already settled the backlog of its outage. If its
   * baseline cannot be read, it is removed from {@code shards}, and the next poll tries again.
   */
  private void addMissingBaselines(Set<Integer> shards) {
    TrafficCounters previous = previousCounters;
    for (Integer shard : List.copyOf(shards)) {
      if (previous != null && !previous.hasShard(shard)) {
        try {
          previous.addShard(
              shard, new BaselineReader(createShardCaller(shard), startMillis).readBaseline());
        } catch (CompletionException e) {
          LOGGER.debug("Cannot read the baseline of shard {}", shard, e);
          shards.remove(shard);
        }
      }
    }
  }

  private BaselineReader.ShardCaller createShardCaller(int shard) {
    return new BaselineReader.ShardCaller() {
      @Override
      public <R> R call(ShardRequest<R> request) {
        return admin.getLedger().callShard(shard, request, POLL_INTERVAL.toMillis()).join();
      }
    };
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
