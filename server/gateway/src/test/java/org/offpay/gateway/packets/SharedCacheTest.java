package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.packets.PipelineFixture.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledgerclient.cache.CacheAnswer;
import org.offpay.ledgerclient.cache.CacheRequest;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.upload.UploadResult;

class SharedCacheTest {
  private FakeCluster cluster;
  private PipelineFixture first;
  private PipelineFixture second;

  @BeforeEach
  void startGateways(@TempDir Path directory) throws IOException {
    cluster = new FakeCluster(directory);
    cluster.isCacheUp = true;
    first = new PipelineFixture(cluster, directory.resolve("first"), 1 << 20);
    second = new PipelineFixture(cluster, directory.resolve("second"), 1 << 20);
  }

  @AfterEach
  void stopGateways() throws IOException {
    first.close();
    second.close();
  }

  @Test
  void uploadPackets_copyOnOtherGateway_reusesVerdict() {
    List<byte[]> packets = cluster.createPackets(0, 1);
    List<UploadResult> results = first.uploadPackets(packets);
    waitUntil(() -> cluster.answeredCacheCallCount.get() == 2);
    assertThat(second.uploadPackets(packets)).usingRecursiveComparison().isEqualTo(results);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @Test
  void uploadPackets_spooledAndReplayedByOtherGateway_reusesVerdict() {
    List<byte[]> packets = cluster.createPackets(1, 1);
    cluster.downShards.add(1);
    assertThat(first.uploadPackets(packets)).containsOnly(UploadResult.Undecided.PENDING);
    cluster.downShards.clear();
    waitUntil(first.spool::isEmpty);

    assertThat(second.uploadPackets(packets))
        .singleElement()
        .isInstanceOf(UploadResult.Decided.class);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void uploadPackets_overloadAfterReplayByOtherGateway_refusesOnlyTheNewPacket(
      boolean isShardSaturated) {
    List<byte[]> packets = cluster.createPackets(1, 2);
    first
        .spool
        .appendPackets(
            new Partition(1), packets.subList(0, 1), System.nanoTime(), Spool.Limit.CAPACITY)
        .join();
    waitUntil(first.spool::isEmpty);
    UploadResult receipt = first.uploadPackets(packets.subList(0, 1)).get(0);
    cluster.saturatedShards.addAll(isShardSaturated ? List.of(1) : List.of());
    CompletableFuture<Void> overload =
        isShardSaturated ? new CompletableFuture<>() : second.overloadWorkers();

    List<UploadResult> results = second.uploadPackets(packets);
    overload.complete(null);

    assertThat(receipt).isInstanceOf(UploadResult.Decided.class);
    assertThat(results)
        .usingRecursiveComparison()
        .isEqualTo(List.of(receipt, UploadResult.Undecided.RETRY));
  }

  @Test
  void uploadPackets_failedCacheNodeIsStillStarting_doesNotWaitForIt() {
    List<byte[]> packets = cluster.createPackets(0, 2);
    cluster.isCacheUp = false;
    first.uploadPackets(packets.subList(0, 1));
    cluster.isCacheStarting = true;
    waitUntil(() -> cluster.unansweredCacheCallCount.get() > 0);

    assertThat(first.uploadPackets(packets.subList(1, 2)))
        .singleElement()
        .isInstanceOf(UploadResult.Decided.class);
  }

  @Test
  void replay_cacheNodeReturnsAfterShard_storesVerdictLater() {
    List<byte[]> packets = cluster.createPackets(1, 1);
    cluster.isCacheUp = false;
    first
        .spool
        .appendPackets(new Partition(1), packets, System.nanoTime(), Spool.Limit.CAPACITY)
        .join();
    waitUntil(first.spool::isEmpty);

    cluster.isCacheUp = true;
    cluster.saturatedShards.add(1);

    waitUntil(() -> second.uploadPackets(packets).get(0) instanceof UploadResult.Decided);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @Test
  void replay_verdictInSharedCache_countsNoUpload() {
    List<byte[]> packets = cluster.createPackets(1, 2);
    first.uploadPackets(packets.subList(1, 2));
    waitUntil(() -> cluster.answeredCacheCallCount.get() == 2);

    assertThat(
            second
                .spool
                .appendPackets(new Partition(1), packets, System.nanoTime(), Spool.Limit.CAPACITY)
                .join())
        .isTrue();
    waitUntil(second.spool::isEmpty);

    assertThat(cluster.submittedPaymentCount).hasValue(2);
    assertThat(second.registry.get("offpay.gateway.uploads").counters())
        .allMatch(counter -> counter.count() == 0);
  }

  @Test
  void uploadPackets_claimantNeverFinishes_pollsThenComputesVerdict() {
    List<byte[]> packets = cluster.createPackets(0, 1);
    cluster.cacheService.answerRequest(
        new CacheRequest(0, List.of(), List.of(PacketDigest.compute(packets.get(0)))).encode());
    assertThat(second.uploadPackets(packets))
        .singleElement()
        .isInstanceOf(UploadResult.Decided.class);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @Test
  void uploadPackets_afterRevocation_ignoresSharedVerdictOfRevokedKey() {
    List<byte[]> packets = cluster.createPackets(0, 1);
    first.uploadPackets(packets);
    waitUntil(() -> cluster.answeredCacheCallCount.get() == 2);
    cluster.rotateKey(KeyKind.SIGNING);
    cluster.editRing(editor -> editor.revokeKey(KeyKind.SIGNING, 1));
    cluster.confirmDocuments(0);
    assertThat(
            ((UploadResult.Decided) second.uploadPackets(packets).get(0))
                .decodeVerdict()
                .signingKeyId())
        .isEqualTo(2);
  }

  @Test
  void uploadPackets_noCopiesThenCopies_stopsAndResumesSharing() {
    first.uploadPackets(createGarbage(0, true));
    assertThat(isLookedUp(createGarbage(1, false))).isFalse();

    List<byte[]> copies = createGarbage(2, true);
    second.uploadPackets(copies);
    first.uploadPackets(copies);
    AtomicInteger series = new AtomicInteger(3);
    waitUntil(() -> isLookedUp(createGarbage(series.getAndIncrement(), false)));
  }

  /** Uploads new packets to the first gateway, and returns whether the cache then knows them. */
  private boolean isLookedUp(List<byte[]> packets) {
    first.uploadPackets(packets);
    byte[] lookup =
        new CacheRequest(0, List.of(), List.of(PacketDigest.compute(packets.get(0)))).encode();
    return CacheRequest.decodeAnswers(cluster.cacheService.answerRequest(lookup).join(), 1).get(0)
        != CacheAnswer.Miss.CLAIMED;
  }

  @Test
  void uploadPackets_sharingStopsAfterClaim_stillStoresVerdict() {
    List<byte[]> claimed = createGarbage(0, false);
    first.uploadPackets(Stream.concat(claimed.stream(), createGarbage(0, true).stream()).toList());
    waitUntil(() -> areVerdictsShared(claimed));
  }

  private boolean areVerdictsShared(List<byte[]> packets) {
    List<PacketDigest> digests = packets.stream().map(PacketDigest::compute).toList();
    byte[] lookups = new CacheRequest(/* claimsMisses= */ false, 0, List.of(), digests).encode();
    return CacheRequest.decodeAnswers(
            cluster.cacheService.answerRequest(lookups).join(), packets.size())
        .stream()
        .allMatch(CacheAnswer.Hit.class::isInstance);
  }

  private static List<byte[]> createGarbage(int series, boolean isSampled) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(
            number -> Protocol.startMessage(0).writeInt32(series).writeInt32(number).toBytes())
        .filter(packet -> SharedCache.isSampled(PacketDigest.compute(packet)) == isSampled)
        .limit(50)
        .toList();
  }
}
