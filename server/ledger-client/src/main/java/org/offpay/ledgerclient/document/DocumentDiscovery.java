package org.offpay.ledgerclient.document;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.transport.Futures;

/**
 * Asks every node for its copy of a document while shard 0 does not answer. Runs on the document
 * thread.
 */
final class DocumentDiscovery {
  /** Release 0.5.0 sends no {@code name}, and means the topology. */
  record Request(long knownVersion, @Nullable String name) {
    String getName() {
      return Objects.requireNonNullElse(name, Topology.DOCUMENT_NAME);
    }
  }

  private final DocumentWatcher<?> watcher;
  private final int minUnansweredPollCount;
  private final Consumer<Document> copyConsumer;
  private final Predicate<Map<Integer, Long>> isConfirmation;
  private long previousReadCount;
  private int unansweredPollCount;

  /** Until shard 0 has answered once, every poll asks the nodes. */
  DocumentDiscovery(
      DocumentWatcher<?> watcher, int minUnansweredPollCount, Consumer<Document> copyConsumer) {
    this(watcher, minUnansweredPollCount, copyConsumer, versions -> true);
  }

  /** {@code isConfirmation} gets the version of each node that has answered, by node id. */
  DocumentDiscovery(
      DocumentWatcher<?> watcher,
      int minUnansweredPollCount,
      Consumer<Document> copyConsumer,
      Predicate<Map<Integer, Long>> isConfirmation) {
    this.isConfirmation = isConfirmation;
    this.watcher = watcher;
    this.minUnansweredPollCount = minUnansweredPollCount;
    this.copyConsumer = copyConsumer;
    unansweredPollCount = minUnansweredPollCount;
  }

  /** Call it once per poll interval. {@code callNodes} sends a request to each node. */
  void pollNodesIfDue(Function<byte[], Map<Integer, CompletableFuture<byte[]>>> callNodes) {
    long readCount = watcher.getCompletedReadCount();
    unansweredPollCount = readCount == previousReadCount ? unansweredPollCount + 1 : 0;
    previousReadCount = readCount;
    if (unansweredPollCount >= minUnansweredPollCount) {
      Map<Integer, Long> versionsByNodeId = new ConcurrentHashMap<>();
      List<CompletableFuture<Boolean>> answers =
          callNodes
              .apply(Cbor.encode(new Request(watcher.getCurrent().version(), watcher.getName())))
              .entrySet()
              .stream()
              .map(
                  call ->
                      call.getValue()
                          .thenAccept(
                              response -> {
                                Document copy = Cbor.decode(response, Document.class);
                                copyConsumer.accept(copy);
                                versionsByNodeId.put(call.getKey(), copy.version());
                              })
                          .handle((unused, error) -> error == null))
              .toList();
      Futures.collectResults(answers)
          .thenAccept(
              results -> {
                if (results.contains(true) && isConfirmation.test(versionsByNodeId)) {
                  watcher.confirmOfferedCopies();
                }
              });
    }
  }
}
