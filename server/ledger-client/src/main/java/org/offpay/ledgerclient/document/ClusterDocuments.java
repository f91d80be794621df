package org.offpay.ledgerclient.document;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufUtil;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Futures;
import org.offpay.transport.NodeLink;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;
import org.offpay.transport.Transport;

/** Polls all the documents that a process watches together, so that the polls share one message. */
public final class ClusterDocuments implements AutoCloseable {
  /** While shard 0 is available, a process adopts an update within about this time. */
  public static final long POLL_INTERVAL_MILLIS = 2_000;

  private static final long SCRUB_INTERVAL_SECONDS = 10;

  /** The topology is not signed, so only a long outage lets any node supply it. */
  private static final int TOPOLOGY_DISCOVERY_POLL_COUNT = 15;

  /** Covers the first poll of the nodes and its timeout. */
  private static final long STARTUP_TIMEOUT_MILLIS = 2 * POLL_INTERVAL_MILLIS + 1_000;

  private final ShardClient client;
  private final Path cacheDirectory;
  private final List<DocumentWatcher<?>> watchers = new CopyOnWriteArrayList<>();
  private final List<DocumentDiscovery> discoveries = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService executor = CriticalThreads.createScheduler("documents");

  /** A hung disk must not delay a revocation. */
  private final ScheduledExecutorService cacheExecutor =
      CriticalThreads.createScheduler("document-caches");

  public ClusterDocuments(ShardClient client, Path cacheDirectory) {
    this.client = client;
    this.cacheDirectory = cacheDirectory;
    schedulePoll(() -> watchers.forEach(DocumentWatcher::refresh));
    cacheExecutor.scheduleWithFixedDelay(
        () -> watchers.forEach(watcher -> watcher.getCache().scrubFile()),
        SCRUB_INTERVAL_SECONDS,
        SCRUB_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  /**
   * Lets any node supply the topology, because all replicas of shard 0 may have moved while this
   * process was down, and the signed documents. It also asks the nodes in {@code peerAddresses}
   * that the known topology lacks.
   */
  public void startDiscovery(
      DocumentWatcher<Topology> topology,
      Transport transport,
      Map<Integer, Address> peerAddresses) {
    // A node's own answer shows only what its disk holds, which may be an old image.
    Identity self = transport.getCredentials().getIdentity();
    discoveries.add(
        new DocumentDiscovery(
            topology,
            TOPOLOGY_DISCOVERY_POLL_COUNT,
            topology::offerDocument,
            versions ->
                versions.keySet().stream().anyMatch(id -> !Identity.ofNode(id).equals(self))));
    schedulePoll(
        () ->
            discoveries.forEach(
                discovery ->
                    discovery.pollNodesIfDue(
                        request -> callNodes(request, transport, peerAddresses))));
  }

  /**
   * Returns the handler of {@link Service#TOPOLOGY}, which serves the watched documents. {@code
   * replicaReader} reads this node's replica of shard 0, if it has one: the shard may have stopped
   * before any process polled its last update. A node without a cache refuses until it is
   * confirmed.
   */
  public ServiceHandler createService(
      Function<GetDocument, Optional<CompletableFuture<Document>>> replicaReader) {
    watchers.forEach(DocumentWatcher::persistConfirmation);
    return (caller, payload) -> {
      DocumentDiscovery.Request request =
          Cbor.decode(ByteBufUtil.getBytes(payload), DocumentDiscovery.Request.class);
      DocumentWatcher<?> watcher = getWatcher(request.getName());
      Document absent = new Document(0, null);
      CompletableFuture<Document> replicaRead =
          replicaReader
              .apply(new GetDocument(request.getName(), request.knownVersion()))
              .orElseGet(() -> CompletableFuture.completedFuture(absent))
              .orTimeout(POLL_INTERVAL_MILLIS / 2, TimeUnit.MILLISECONDS)
              .exceptionally(error -> absent);
      CompletableFuture<Boolean> poll =
          request.knownVersion() > watcher.getCurrent().version()
              ? watcher
                  .refresh()
                  .orTimeout(POLL_INTERVAL_MILLIS / 2, TimeUnit.MILLISECONDS)
                  .handle((latest, error) -> error != null)
              : CompletableFuture.completedFuture(false);
      return replicaRead.thenCombine(
          poll,
          (applied, hasPollFailed) -> {
            Document polled = watcher.exportDocument(request.knownVersion());
            if (applied.version() > polled.version()) {
              return Cbor.encode(applied);
            }
            // The node may have been down or cut off during the first update.
            boolean isStaleDefault =
                isPolicy(watcher)
                    && polled.version() == 0
                    && (hasPollFailed || watcher.findConfirmed().isEmpty());
            if (!watcher.wasEverConfirmed() || isStaleDefault) {
              throw new IllegalArgumentException(
                  "this node cannot tell the version of document " + watcher.getName());
            }
            return Cbor.encode(polled);
          });
    };
  }

  /**
   * Makes each node that lacks {@code version} of a document poll shard 0 now. Returns, for each
   * node that answers, whether it has that version. A node with the default policy answers only if
   * that poll succeeds. It does not fail.
   */
  public CompletableFuture<Map<Integer, Boolean>> announceVersion(
      DocumentWatcher<?> watcher, long version) {
    byte[] request = Cbor.encode(new DocumentDiscovery.Request(version, watcher.getName()));
    Map<Integer, Boolean> adoptions = new ConcurrentHashMap<>();
    return Futures.collectResults(
            client.getTopology().nodes().stream()
                .map(
                    node ->
                        client
                            .callNode(node.id(), Service.TOPOLOGY, request, POLL_INTERVAL_MILLIS)
                            .thenAccept(
                                copy ->
                                    adoptions.put(
                                        node.id(),
                                        Cbor.decode(copy, Document.class).version() >= version))
                            .handle((unused, error) -> error == null))
                .toList())
        .thenApply(unused -> adoptions);
  }

  /** Returns the watcher of the document {@code name}. */
  public DocumentWatcher<?> getWatcher(String name) {
    return watchers.stream()
        .filter(candidate -> candidate.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("this server has no copy of document " + name));
  }

  /** Lets any node supply {@link DocumentWatcher#findConfirmed} while shard 0 does not answer. */
  public void acceptProvisionalCopies(DocumentWatcher<?> watcher) {
    discoveries.add(
        new DocumentDiscovery(
            watcher,
            /* minUnansweredPollCount= */ 1,
            watcher::offerProvisionalCopy,
            versions -> isConfirmation(watcher, versions)));
  }

  /**
   * A node that was paused or cut off cannot confirm the default policy without a shard's majority.
   */
  private boolean isConfirmation(DocumentWatcher<?> watcher, Map<Integer, Long> versionsByNodeId) {
    return !isPolicy(watcher)
        || watcher.getCurrent().version() > 0
        || versionsByNodeId.values().stream().anyMatch(version -> version > 0)
        || client.getTopology().shards().stream()
            .map(Topology.Shard::replicas)
            .anyMatch(
                replicas ->
                    replicas.stream().filter(versionsByNodeId::containsKey).count()
                        > replicas.size() / 2);
  }

  /**
   * Unlike the other initial documents, the default policy has values that the bank never chose.
   */
  private static boolean isPolicy(DocumentWatcher<?> watcher) {
    return watcher.getName().equals(DocumentType.OPAQUE_POLICY.name());
  }

  /** Completes when the documents watched so far are confirmed, or their first poll has failed. */
  public CompletableFuture<Boolean> waitForFirstPoll() {
    return Futures.collectResults(
            watchers.stream().map(DocumentWatcher::getFirstConfirmation).toList())
        .thenApply(unused -> true)
        .completeOnTimeout(false, STARTUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private Map<Integer, CompletableFuture<byte[]>> callNodes(
      byte[] request, Transport transport, Map<Integer, Address> peerAddresses) {
    Topology topology = client.getTopology();
    Map<Integer, CompletableFuture<byte[]>> calls = new HashMap<>();
    for (Topology.Node node : topology.nodes()) {
      calls.put(
          node.id(), client.callNode(node.id(), Service.TOPOLOGY, request, POLL_INTERVAL_MILLIS));
    }
    peerAddresses.forEach(
        (nodeId, address) -> {
          if (topology.findNode(nodeId).isEmpty()) {
            NodeLink link = transport.createLink(nodeId, address);
            calls.put(
                nodeId,
                link.call(Service.TOPOLOGY, request, POLL_INTERVAL_MILLIS)
                    .whenComplete((unused, error) -> link.close()));
          }
        });
    return calls;
  }

  public void registerMetrics(MeterRegistry registry) {
    FunctionCounter.builder(
            "offpay.document.repairs",
            watchers,
            list -> list.stream().mapToLong(watcher -> watcher.getCache().getRepairCount()).sum())
        .description("Damaged cache files that were rewritten or ignored")
        .register(registry);
  }

  private void schedulePoll(Runnable poll) {
    executor.scheduleWithFixedDelay(
        poll, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Starts to watch a document, from its cached version or else from {@code initialValue}. */
  public <T> DocumentWatcher<T> watchDocument(DocumentType<T> type, T initialValue) {
    DocumentWatcher<T> watcher =
        new DocumentWatcher<>(client, type, initialValue, cacheDirectory, executor, cacheExecutor);
    watchers.add(watcher);
    watcher.refresh();
    return watcher;
  }

  /**
   * Watches a document that any node may supply while shard 0 does not answer. The decoder of
   * {@code type} must verify a signature, and refuse content older than what it has accepted.
   */
  public <T> DocumentWatcher<T> watchSignedDocument(DocumentType<T> type, T initialValue) {
    DocumentWatcher<T> watcher = watchDocument(type, initialValue);
    discoveries.add(
        new DocumentDiscovery(
            watcher, /* minUnansweredPollCount= */ 1, watcher::offerSignedDocument));
    return watcher;
  }

  @Override
  public void close() {
    executor.shutdown();
    cacheExecutor.shutdown();
  }
}
