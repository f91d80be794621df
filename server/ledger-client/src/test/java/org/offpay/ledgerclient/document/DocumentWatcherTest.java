package org.offpay.ledgerclient.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.transport.TestNetwork.awaitFailure;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledgerclient.ScriptedCluster;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Futures;
import org.offpay.transport.Service;
import org.offpay.transport.TestNetwork;

class DocumentWatcherTest {
  private static final DocumentType<String> TYPE =
      new DocumentType<>("text", bytes -> new String(bytes, UTF_8), text -> text.getBytes(UTF_8));

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private ScriptedCluster cluster;
  private ShardClient client;
  private volatile Document stored = new Document(0, null);

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ScriptedCluster(network);
    cluster.responder =
        (shard, request) -> request instanceof PutDocument put ? putDocument(put) : stored;
    client =
        network.closeAfterTest(
            new ShardClient(
                network.createTransport(Identity.ofGateway(0)),
                cluster.createTopology(1),
                Map.of()));
  }

  @Test
  void poll_newVersion_notifiesListenerAndSurvivesRestart() {
    List<String> seen = new CopyOnWriteArrayList<>();
    DocumentWatcher<String> watcher =
        network
            .closeAfterTest(new ClusterDocuments(client, directory))
            .watchDocument(TYPE, "initial");
    watcher.addListener(seen::add);
    awaitResult(watcher.refresh());
    storeDocument(3, "third");
    waitUntil(() -> seen.size() == 2);
    assertThat(seen).containsExactly("initial", "third");
    assertThat(createWatcher().getCurrent()).isEqualTo(new Versioned<>(3, "third"));
  }

  @Test
  void refresh_duringEarlierRead_sharesOneLaterRead() {
    AtomicInteger readCount = new AtomicInteger();
    CompletableFuture<Document> firstAnswer = new CompletableFuture<>();
    cluster.responder = (shard, request) -> readCount.incrementAndGet() == 1 ? firstAnswer : stored;
    DocumentWatcher<String> watcher = createWatcher();
    watcher.refresh();
    waitUntil(() -> readCount.get() == 1);
    storeDocument(1, "new");
    List<CompletableFuture<Versioned<String>>> refreshes =
        Stream.generate(watcher::refresh).limit(50).toList();
    firstAnswer.complete(new Document(0, null));
    assertThat(awaitResult(Futures.collectResults(refreshes)))
        .containsOnly(new Versioned<>(1, "new"));
    assertThat(readCount).hasValue(2);
  }

  @Test
  void update_concurrentWriter_keepsBothChanges() {
    CompletableFuture<Versioned<String>> result =
        createWatcher()
            .update(
                text -> {
                  if (stored.version() == 0) {
                    storeDocument(1, "other");
                  }
                  return text + " own";
                });
    assertThat(awaitResult(result)).isEqualTo(new Versioned<>(2, "other own"));
  }

  @Test
  void refresh_shardHasOlderVersion_failsAndKeepsCache() {
    storeDocument(2, "second");
    DocumentWatcher<String> watcher = createWatcher();
    awaitResult(watcher.refresh());
    storeDocument(1, "first");
    assertThat(awaitFailure(watcher.refresh(), IllegalStateException.class))
        .hasMessageContaining("older than version 2");
    assertThat(createWatcher().getValue()).isEqualTo("second");
  }

  @Test
  void start_anyBitOfTheCacheFlipped_neverUsesDamagedContent() throws IOException {
    storeDocument(2, "second");
    awaitResult(createWatcher().refresh());
    byte[] intact = Files.readAllBytes(getCacheFile());

    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      byte[] damaged = intact.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(getCacheFile(), damaged);

      assertThat(createWatcher().getCurrent())
          .isIn(new Versioned<>(0, "initial"), new Versioned<>(2, "second"));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, second", "7, third", "3, third"})
  void refresh_cacheWithoutChecksum_isReplacedByTheShardsDocument(long version, String text)
      throws IOException {
    Files.writeString(
        getCacheFile(),
        "{\"format_version\": 1, \"version\": %d, \"content\": \"%s\"}"
            .formatted(version, Base64.getEncoder().encodeToString(text.getBytes(UTF_8))));
    storeDocument(3, "third");
    cluster.responder =
        (shard, request) ->
            ((GetDocument) request).knownVersion() == 3 ? new Document(3, null) : stored;
    DocumentWatcher<String> watcher = createWatcher();
    assertThat(watcher.getCurrent()).isEqualTo(new Versioned<>(version, text));

    assertThat(awaitResult(watcher.refresh())).isEqualTo(new Versioned<>(3, "third"));
    assertThat(getCacheFile()).content(UTF_8).contains("checksum");
  }

  @Test
  void scrubFile_cacheDamaged_rewritesIt() throws IOException {
    storeDocument(2, "second");
    DocumentWatcher<String> watcher = createWatcher();
    awaitResult(watcher.refresh());
    Files.writeString(getCacheFile(), Files.readString(getCacheFile()).replace(": 2,", ": 3,"));

    watcher.getCache().scrubFile();

    assertThat(watcher.getCache().getRepairCount()).isEqualTo(1);
    assertThat(createWatcher().getCurrent()).isEqualTo(new Versioned<>(2, "second"));
  }

  /** The decoder stands for the key ring's, which verifies the root's signature. */
  @Test
  void watchSignedDocument_shardDown_adoptsOnlyValidCopiesAndNotTheirVersion() {
    DocumentType<String> signedType =
        new DocumentType<>(
            TYPE.name(),
            TYPE.decoder()
                .andThen(
                    text ->
                        Optional.of(text)
                            .filter(candidate -> candidate.startsWith("signed"))
                            .orElseThrow()),
            TYPE.encoder());
    List<String> copies = List.of("forged", "signed second");
    for (int nodeId = 0; nodeId < copies.size(); nodeId++) {
      byte[] response = Cbor.encode(new Document(1_000, copies.get(nodeId).getBytes(UTF_8)));
      cluster
          .nodes
          .get(nodeId)
          .server
          .register(
              Service.TOPOLOGY, (caller, request) -> CompletableFuture.completedFuture(response));
    }
    cluster.leaders.set(0, -1);
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    documents.startDiscovery(
        new DocumentWatcher<>(
            client,
            DocumentType.TOPOLOGY,
            client.getTopology(),
            directory,
            Runnable::run,
            Runnable::run),
        cluster.nodes.get(0).transport,
        Map.of());
    DocumentWatcher<String> watcher = documents.watchSignedDocument(signedType, "signed first");
    List<String> seen = new CopyOnWriteArrayList<>();
    watcher.addListener(seen::add);

    waitUntil(() -> seen.size() == 2);
    assertThat(seen).containsExactly("signed first", "signed second");
    assertThat(createWatcher().getCurrent()).isEqualTo(new Versioned<>(0, "signed second"));

    storeDocument(3, "signed third");
    cluster.leaders.set(0, 0);
    waitUntil(() -> watcher.getCurrent().version() == 3);
  }

  @Test
  void createService_requestOfRelease050_answersForTheTopology() {
    record OldRequest(long knownVersion) {}
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    cluster.leaders.set(0, -1);
    DocumentWatcher<?> watcher =
        documents.watchDocument(DocumentType.TOPOLOGY, client.getTopology());
    cluster
        .nodes
        .get(0)
        .server
        .register(Service.TOPOLOGY, documents.createService(query -> Optional.empty()));
    byte[] request = Cbor.encode(new OldRequest(-1));

    // Without a cache or a poll, the node cannot know that its topology has every revocation.
    assertThat(
            awaitFailure(
                client.callNode(0, Service.TOPOLOGY, request, TestNetwork.TIMEOUT_MILLIS),
                RuntimeException.class))
        .hasMessageContaining("cannot tell");

    cluster.leaders.set(0, 0);
    waitUntil(watcher::wasEverConfirmed);
    byte[] response =
        awaitResult(client.callNode(0, Service.TOPOLOGY, request, TestNetwork.TIMEOUT_MILLIS));

    assertThat(
            DocumentType.TOPOLOGY.decoder().apply(Cbor.decode(response, Document.class).content()))
        .isEqualTo(client.getTopology());
  }

  @Test
  void findConfirmed_restartWhileShardIsDown_needsTheNodesAndThenPrefersTheShard() {
    storeDocument(1, "cached");
    awaitResult(createWatcher().refresh());
    cluster.leaders.set(0, -1);
    DocumentWatcher<String> watcher = createWatcher();
    DocumentDiscovery discovery = new DocumentDiscovery(watcher, 1, watcher::offerProvisionalCopy);

    discovery.pollNodesIfDue(
        request -> Map.of(0, CompletableFuture.failedFuture(new IOException("unreachable"))));
    assertThat(watcher.findConfirmed()).isEmpty();

    CompletableFuture<byte[]> slowNode = new CompletableFuture<>();
    discovery.pollNodesIfDue(
        request ->
            Map.of(
                0,
                CompletableFuture.completedFuture(Cbor.encode(new Document(1, null))),
                1,
                slowNode));
    assertThat(watcher.findConfirmed()).isEmpty();
    slowNode.complete(Cbor.encode(new Document(9, "copy".getBytes(UTF_8))));
    assertThat(watcher.findConfirmed()).contains(new Versioned<>(9, "copy"));

    storeDocument(2, "committed");
    cluster.leaders.set(0, 0);
    awaitResult(watcher.refresh());
    assertThat(watcher.findConfirmed()).contains(new Versioned<>(2, "committed"));
  }

  @Test
  void refresh_cacheWriteNeverFinishes_publishesTheVersion() {
    storeDocument(1, "revoked");
    DocumentWatcher<String> watcher =
        new DocumentWatcher<>(client, TYPE, "initial", directory, Runnable::run, write -> {});

    assertThat(awaitResult(watcher.refresh())).isEqualTo(new Versioned<>(1, "revoked"));
    assertThat(getCacheFile()).doesNotExist();
  }

  @Test
  void createService_replicaAheadOfTheLastPoll_answersFromTheReplica() {
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    awaitResult(documents.watchDocument(TYPE, "initial").refresh());
    Document applied = new Document(1, new byte[] {7});
    cluster
        .nodes
        .get(0)
        .server
        .register(
            Service.TOPOLOGY,
            documents.createService(
                query -> Optional.of(CompletableFuture.completedFuture(applied))));

    assertThat(awaitResult(requestCopy(0, TYPE.name()))).isEqualTo(Cbor.encode(applied));
  }

  @Test
  void createService_restartWhileShardIsDown_confirmsVersion0OnlyWithItsCache() throws IOException {
    startDocumentService(0);
    waitUntil(() -> Files.exists(getCacheFile()));
    cluster.leaders.set(0, -1);

    assertThat(startDocumentService(1).getValue()).isEqualTo("initial");
    assertThat(awaitResult(requestCopy(1, TYPE.name())))
        .isEqualTo(Cbor.encode(new Document(0, null)));

    Files.delete(getCacheFile());
    startDocumentService(2);
    assertThat(awaitFailure(requestCopy(2, TYPE.name()), RuntimeException.class))
        .hasMessageContaining("cannot tell");
  }

  @Test
  void createService_restartWithTheDefaultPolicyCached_refusesToConfirmIt() {
    String name = DocumentType.OPAQUE_POLICY.name();
    startDocumentService(0, DocumentType.OPAQUE_POLICY, new byte[0]);
    waitUntil(() -> Files.exists(FileNames.getDocumentCacheFile(directory, name)));
    cluster.leaders.set(0, -1);
    startDocumentService(1, DocumentType.OPAQUE_POLICY, new byte[0]);

    assertThat(awaitResult(requestCopy(0, name))).isEqualTo(Cbor.encode(new Document(0, null)));
    assertThat(awaitFailure(requestCopy(1, name), RuntimeException.class))
        .hasMessageContaining("cannot tell");
  }

  @Test
  void announceVersion_nodeWithTheDefaultPolicyIsCutOffFromShard0_getsNoAnswer() {
    DocumentWatcher<byte[]> policy =
        startDocumentService(0, DocumentType.OPAQUE_POLICY, new byte[0]);
    awaitResult(policy.refresh());
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    waitUntil(() -> awaitResult(documents.announceVersion(policy, 1)).equals(Map.of(0, false)));

    cluster.leaders.set(0, -1);

    assertThat(awaitResult(documents.announceVersion(policy, 1))).isEmpty();
  }

  @Test
  void findConfirmed_defaultPolicyFromNodes_needsTheMajorityOfAShard() {
    cluster.leaders.set(0, -1);
    AtomicInteger requestCount = new AtomicInteger();
    CompletableFuture<byte[]> initial =
        CompletableFuture.completedFuture(Cbor.encode(new Document(0, null)));
    cluster
        .nodes
        .get(0)
        .server
        .register(
            Service.TOPOLOGY,
            (caller, request) -> {
              requestCount.incrementAndGet();
              return initial;
            });
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    documents.startDiscovery(
        new DocumentWatcher<>(
            client,
            DocumentType.TOPOLOGY,
            client.getTopology(),
            directory,
            Runnable::run,
            Runnable::run),
        cluster.nodes.get(0).transport,
        Map.of());
    DocumentWatcher<byte[]> policy =
        documents.watchDocument(DocumentType.OPAQUE_POLICY, new byte[0]);
    documents.acceptProvisionalCopies(policy);

    // Each round asks for the topology and the policy, so the first has ended by the third request.
    waitUntil(() -> requestCount.get() > 2);
    assertThat(policy.findConfirmed()).isEmpty();

    cluster.nodes.get(1).server.register(Service.TOPOLOGY, (caller, request) -> initial);
    waitUntil(() -> policy.findConfirmed().isPresent());
  }

  @Test
  void announceVersion_nodeHasNotPolledIt_reportsTheAdoption() {
    DocumentWatcher<String> nodeWatcher = startDocumentService(0);
    awaitResult(nodeWatcher.refresh());
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    assertThat(awaitResult(documents.announceVersion(nodeWatcher, 1))).isEqualTo(Map.of(0, false));

    storeDocument(1, "first");
    waitUntil(() -> awaitResult(documents.announceVersion(nodeWatcher, 1)).equals(Map.of(0, true)));

    assertThat(nodeWatcher.getValue()).isEqualTo("first");
  }

  private DocumentWatcher<String> startDocumentService(int nodeId) {
    return startDocumentService(nodeId, TYPE, "initial");
  }

  private <T> DocumentWatcher<T> startDocumentService(
      int nodeId, DocumentType<T> type, T initialValue) {
    ClusterDocuments documents = network.closeAfterTest(new ClusterDocuments(client, directory));
    DocumentWatcher<T> watcher = documents.watchDocument(type, initialValue);
    cluster
        .nodes
        .get(nodeId)
        .server
        .register(Service.TOPOLOGY, documents.createService(query -> Optional.empty()));
    return watcher;
  }

  private CompletableFuture<byte[]> requestCopy(int nodeId, String name) {
    return client.callNode(
        nodeId,
        Service.TOPOLOGY,
        Cbor.encode(new DocumentDiscovery.Request(0, name)),
        TestNetwork.TIMEOUT_MILLIS);
  }

  private Path getCacheFile() {
    return FileNames.getDocumentCacheFile(directory, TYPE.name());
  }

  private DocumentWatcher<String> createWatcher() {
    return new DocumentWatcher<>(client, TYPE, "initial", directory, Runnable::run, Runnable::run);
  }

  private void storeDocument(long version, String text) {
    stored = new Document(version, text.getBytes(UTF_8));
  }

  private Done putDocument(PutDocument put) {
    if (put.expectedVersion() != stored.version()) {
      throw new RefusalException(RefusalCode.VERSION_CONFLICT, "version is " + stored.version());
    }
    stored = new Document(put.expectedVersion() + 1, put.content());
    return new Done();
  }
}
