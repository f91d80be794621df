package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.packets.IntakeFixture.waitUntil;
import static org.offpay.protocol.upload.UploadResult.Undecided.PENDING;
import static org.offpay.protocol.upload.UploadResult.Undecided.RETRY;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.transport.RpcException;
import org.offpay.transport.Scheduler;

class IntakeTest {
  private static final long MAX_PARTITION_BYTES = 256L * PacketHeader.PACKET_LENGTH;
  private static final int RECORD_BYTES =
      Integer.BYTES + Short.BYTES + Long.BYTES + PacketHeader.PACKET_LENGTH;
  private static final UploadAnswer IN_PROGRESS = new UploadAnswer(List.of(RETRY), 0, null);

  @TempDir Path directory;
  private FakeCluster cluster;
  private IntakeFixture gateway;

  @BeforeEach
  void startGateway() throws IOException {
    cluster = new FakeCluster(directory);
    gateway = new IntakeFixture(cluster, directory, MAX_PARTITION_BYTES);
  }

  @AfterEach
  void stopGateway() throws IOException {
    gateway.close();
  }

  @Test
  void uploadPackets_concurrentAndLaterCopies_shareOneComputation() {
    List<byte[]> packets = cluster.createPackets(1, 100);
    cluster.commitGate = new CompletableFuture<>();
    var uploads = Stream.generate(() -> gateway.startUpload(packets)).limit(40).toList();
    assertThat(uploads).noneMatch(CompletableFuture::isDone);
    cluster.commitGate.complete(null);

    List<Verdict> receipts = decodeVerdicts(uploads.get(0).join());
    assertThat(receipts)
        .allMatch(Verdict::isReceipt)
        .map(Verdict::subject)
        .isEqualTo(
            packets.stream().map(packet -> PacketHeader.tryParse(packet).paymentId()).toList());
    assertThat(decodeVerdicts(uploads.get(39).join())).isEqualTo(receipts);
    assertThat(getVerdicts(packets)).isEqualTo(receipts);
    assertThat(cluster.submittedPaymentCount).hasValue(100);
  }

  @Test
  void uploadPackets_shardDefersALookupDuringOverload_delaysItsRepetition() {
    List<byte[]> packets = cluster.createPackets(1, 1);
    cluster.deferredPayments.add(PacketHeader.tryParse(packets.get(0)).paymentId());
    saturateShard(1);
    cluster.saturatedShards.clear();
    waitUntil(() -> cluster.decisions.size() == 1 && gateway.spool.isEmpty());

    assertThat(gateway.startUpload(packets, 60_000).join())
        .isEqualTo(new UploadAnswer(List.of(RETRY), 20, RefusalScope.SHARD));
  }

  @Test
  void uploadPackets_shardClientIsBlocked_refusesForTheGatewayUntilItResumes() throws IOException {
    AtomicLong skippedNanos = new AtomicLong();
    restartGatewayWithClock(
        () -> System.nanoTime() + skippedNanos.get(), Executors.newSingleThreadScheduledExecutor());
    cluster.commitGate = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    cluster.getShardClient().getScheduler().execute(resumption::join);
    try {
      gateway.startUpload(cluster.createPackets(1, 1));
      waitUntil(() -> gateway.getSpoolBytes("shard-1") > 0);
      waitUntil(gateway.intake::isRefusingForItself);
      // A shard admits nothing behind a payment of this age.
      skippedNanos.set(TimeUnit.SECONDS.toNanos(8));

      assertThat(gateway.startUpload(cluster.createPackets(1, 1), 60_000).join().refusalScope())
          .isEqualTo(RefusalScope.GATEWAY);
      // The shard's admission has refused it, and the workers have not.
      waitUntil(() -> gateway.getSpoolBytes("refused-1") > 0);
      assertThat(gateway.getSpoolBytes("refused")).isZero();
    } finally {
      resumption.complete(null);
    }

    waitUntil(() -> !gateway.intake.isRefusingForItself());
    assertThat(gateway.startUpload(cluster.createPackets(1, 1), 60_000).join().refusalScope())
        .isEqualTo(RefusalScope.SHARD);
    cluster.commitGate.complete(null);
  }

  @Test
  void refuseUpload_noLease_refusesForTheGatewayButSettlesWithSpareCapacity() {
    assertThat(gateway.intake.refuseUpload(cluster.createPackets(1, 2)))
        .isEqualTo(new UploadAnswer(List.of(RETRY, RETRY), 1, RefusalScope.GATEWAY));

    waitUntil(() -> cluster.decisions.size() == 2);
  }

  @Test
  void uploadPackets_refusedAgain_isNeitherOpenedNorSpooledAgain() {
    List<byte[]> packets = cluster.createPackets(1, 50);
    saturateShard(1);
    gateway.uploadPackets(packets);
    waitUntil(() -> gateway.getSpoolBytes("refused-1") > 0);
    double openedCount = gateway.getUploadCount("processed");
    double spooledBytes = gateway.getSpoolBytes("refused-1");

    UploadAnswer answer = gateway.startUpload(packets, 60_000).join();

    assertThat(answer.refusalScope()).isEqualTo(RefusalScope.SHARD);
    assertThat(gateway.getUploadCount("processed")).isEqualTo(openedCount);
    assertThat(gateway.getSpoolBytes("refused-1")).isEqualTo(spooledBytes);
  }

  @Test
  void uploadPackets_manyForgeriesWhileShardIsDown_rejectsMostWithoutTheShard() throws IOException {
    gateway.close();
    PacketCrypto rejectingCrypto =
        new PacketCrypto() {
          @Override
          public boolean verifySignature(OnlineKeys keys, PacketOpening.Opened payment) {
            return false;
          }
        };
    gateway = new IntakeFixture(cluster, directory, 1 << 20, rejectingCrypto);
    cluster.downShards.add(1);
    waitUntil(() -> gateway.uploadPackets(cluster.createPackets(1, 1)).contains(PENDING));

    List<UploadResult> results = gateway.uploadPackets(cluster.createPackets(1, 1_000));

    assertThat(decodeVerdicts(results.stream().filter(result -> result != PENDING).toList()))
        .hasSizeGreaterThan(100)
        .allMatch(verdict -> verdict.outcome() == Outcome.FORGED);
  }

  @Test
  void uploadPackets_shardDefersALookup_answersTheOthersAndKeepsNothing() {
    List<byte[]> packets = cluster.createPackets(0, 2);
    cluster.deferredPayments.add(PacketHeader.tryParse(packets.get(0)).paymentId());

    List<UploadResult> results = gateway.uploadPackets(packets);

    assertThat(results.get(0)).isEqualTo(RETRY);
    assertThat(decodeVerdicts(results.subList(1, 2))).allMatch(Verdict::isReceipt);
    assertThat(gateway.spool.isEmpty()).isTrue();
    assertThat(gateway.replayCopies(packets.subList(0, 1)))
        .as("whether a node may delete its copy")
        .isTrue();
    cluster.deferredPayments.clear();
    assertThat(getVerdicts(packets)).allMatch(Verdict::isReceipt);
  }

  @Test
  void uploadPackets_nodeSignsOrHasNoKeys_givesTheSameReceipts() throws IOException {
    List<byte[]> packets = cluster.createPackets(0, 3);
    List<Verdict> receipts = getVerdicts(packets);
    assertThat(gateway.registry.counter("offpay.gateway.verdicts.signed").count()).isZero();
    gateway.close();
    gateway = new IntakeFixture(cluster, directory, MAX_PARTITION_BYTES);
    cluster.nodeKeySource = () -> null;

    assertThat(getVerdicts(packets)).isEqualTo(receipts);
    assertThat(gateway.registry.counter("offpay.gateway.verdicts.signed").count()).isEqualTo(3);
  }

  @Test
  void uploadPackets_nodeSignsWithARevokedKey_reissuesTheReceipt() {
    List<byte[]> packets = cluster.createPackets(0, 1);
    OnlineKeys outdatedKeys = cluster.getKeys();
    cluster.nodeKeySource = () -> outdatedKeys;
    Verdict receipt = getVerdicts(packets).get(0);
    cluster.rotateKey(KeyKind.SIGNING);
    cluster.editRing(editor -> editor.revokeKey(KeyKind.SIGNING, 1));
    cluster.deliverKeys();

    assertThat(getVerdicts(packets))
        .containsExactly(
            cluster
                .getKeys()
                .getSigner()
                .signVerdict(receipt.subject(), Outcome.SETTLED, receipt.decidedAtMillis()));
  }

  @Test
  void uploadPackets_shardRefusesToVerifyOne_answersTheOthersAndSettlesItLater() {
    List<byte[]> packets = cluster.createPackets(0, 2);
    cluster.refusedPayments.add(PacketHeader.tryParse(packets.get(0)).paymentId());

    UploadAnswer answer = gateway.startUpload(packets, 60_000).join();

    assertThat(answer.results().get(0)).isEqualTo(RETRY);
    assertThat(answer.retryAfterSeconds()).isPositive();
    assertThat(decodeVerdicts(answer.results().subList(1, 2))).allMatch(Verdict::isReceipt);
    assertThat(gateway.replayCopies(packets.subList(0, 1)))
        .as("whether a node may delete its copy")
        .isFalse();
    cluster.refusedPayments.clear();
    waitUntil(() -> cluster.decisions.size() == 2);
  }

  @Test
  void uploadPackets_damagedCopyAndGarbage_rejectsOnlyThoseByDigest() {
    byte[] packet = cluster.createPackets(0, 1).get(0);
    byte[] damagedCopy = packet.clone();
    damagedCopy[100] ^= 1;
    List<Verdict> verdicts =
        getVerdicts(List.of(damagedCopy, new byte[0], new byte[] {99}, packet));
    assertThat(verdicts)
        .map(Verdict::outcome)
        .containsExactly(Outcome.TAMPERED, Outcome.TAMPERED, Outcome.TAMPERED, Outcome.SETTLED);
    assertThat(verdicts.get(0).subject()).isEqualTo(PacketDigest.compute(damagedCopy));
  }

  @ParameterizedTest
  @EnumSource(names = {"SEALING", "ADDRESS"})
  void uploadPackets_keyNewerThanKnownRing_settlesNewAndOldPackets(KeyKind kind) {
    List<byte[]> oldPackets = cluster.createPackets(1, 1);
    cluster.rotateKey(kind);
    assertThat(getVerdicts(cluster.createPackets(1, 1))).allMatch(Verdict::isReceipt);
    assertThat(getVerdicts(oldPackets)).allMatch(Verdict::isReceipt);
  }

  @Test
  void uploadPackets_unknownKeyWhileShard0IsDown_isPendingThenSettles() {
    cluster.rotateKey(KeyKind.SEALING);
    cluster.downShards.add(0);
    byte[] laterVersion = new byte[PacketHeader.PACKET_LENGTH];
    laterVersion[0] = 99;
    assertThat(gateway.uploadPackets(List.of(cluster.createPackets(1, 1).get(0), laterVersion)))
        .containsOnly(PENDING);
    cluster.downShards.clear();
    waitUntil(gateway.spool::isEmpty);
    assertThat(cluster.decisions).hasSize(1);
  }

  @Test
  void uploadPackets_keysNotConfirmedSinceTheStart_signsNoReceiptUntilTheyAre() {
    cluster.hasConfirmedKeys = false;
    List<byte[]> packets = cluster.createPackets(1, 1);
    assertThat(gateway.uploadPackets(packets)).containsOnly(PENDING);

    cluster.hasConfirmedKeys = true;
    waitUntil(gateway.spool::isEmpty);
    assertThat(getVerdicts(packets)).map(Verdict::outcome).containsExactly(Outcome.SETTLED);
  }

  @Test
  void uploadPackets_shardMissingFromKnownTopology_isForgedOnlyIfItDoesNotExist() {
    cluster.shardCount = 3;
    assertThat(getVerdicts(cluster.createPackets(2, 1)))
        .map(Verdict::outcome)
        .containsExactly(Outcome.SETTLED);
    assertThat(getVerdicts(cluster.createPackets(3, 1)))
        .map(Verdict::outcome)
        .containsExactly(Outcome.FORGED);
  }

  @Test
  void uploadPackets_afterSigningKeyRotationAndRestart_returnsIdenticalReceipt()
      throws IOException {
    List<byte[]> packets = cluster.createPackets(0, 1);
    List<Verdict> receipts = getVerdicts(packets);
    cluster.rotateKey(KeyKind.SIGNING);
    cluster.confirmDocuments(0);
    restartGateway();
    assertThat(getVerdicts(packets)).isEqualTo(receipts);
    assertThat(getVerdicts(cluster.createPackets(0, 1)))
        .map(Verdict::signingKeyId)
        .containsExactly(2);
  }

  @Test
  void uploadPackets_decisionUnderUnknownSigningKey_signsWithThatKey() {
    List<byte[]> packets = cluster.createPackets(1, 1);
    cluster.rotateKey(KeyKind.SIGNING);
    cluster.decisions.put(
        PacketHeader.tryParse(packets.get(0)).paymentId(), Decision.pack(Outcome.SETTLED, 2, 77));
    Verdict receipt = getVerdicts(packets).get(0);
    assertThat(receipt.signingKeyId()).isEqualTo(2);
    assertThat(receipt.decidedAtMillis()).isEqualTo(77);
  }

  @Test
  void uploadPackets_cachedReceiptOfRevokedKey_isReissuedOtherwiseUnchanged() {
    List<byte[]> packets = cluster.createPackets(0, 1);
    Verdict original = getVerdicts(packets).get(0);
    cluster.rotateKey(KeyKind.SIGNING);
    cluster.editRing(editor -> editor.revokeKey(KeyKind.SIGNING, 1));
    cluster.confirmDocuments(0);
    assertThat(getVerdicts(packets))
        .containsExactly(
            cluster
                .getKeys()
                .findSigner(2)
                .signVerdict(original.subject(), Outcome.SETTLED, original.decidedAtMillis()));
  }

  @Test
  void uploadPackets_shardDown_spoolsOnceAndSettlesAfterRestart() throws IOException {
    cluster.downShards.add(1);
    List<byte[]> packets = cluster.createPackets(1, 60);
    assertThat(gateway.uploadPackets(packets)).containsOnly(PENDING);
    for (int copy = 0; copy < 20; copy++) {
      assertThat(gateway.uploadPackets(packets)).containsOnly(PENDING);
    }
    assertThat(gateway.registry.get("offpay.gateway.spool.size").gauge().value())
        .isLessThan(2 * 60 * PacketHeader.PACKET_LENGTH);

    restartGateway();
    assertThat(cluster.decisions).isEmpty();
    cluster.downShards.clear();
    waitUntil(gateway.spool::isEmpty);
    assertThat(cluster.decisions).hasSize(60);
    assertThat(cluster.submittedPaymentCount).hasValue(60);
  }

  @Test
  void replay_packetWaitsForShard0AcrossRestart_settles() throws IOException {
    cluster.rotateKey(KeyKind.SEALING);
    cluster.downShards.add(0);
    assertThat(gateway.uploadPackets(cluster.createPackets(1, 1))).containsOnly(PENDING);
    restartGateway();
    cluster.downShards.clear();

    waitUntil(() -> cluster.decisions.size() == 1);
  }

  @Test
  void probes_slowRequestsUseAllTheirCredit_continueAndShardStaysAvailable() {
    for (int index = 0; index < 2_000; index++) {
      cluster.getShardClient().call(1, new ReadShard(), 600_000);
    }

    for (int count = 0; count < 5; count++) {
      waitForProbe(1);
    }

    assertThat(getVerdicts(cluster.createPackets(1, 1))).allMatch(Verdict::isReceipt);
    cluster.getShardClient().close();
  }

  @Test
  void replay_checkOfOnePacketThrows_decidesRestOfItsFile() throws IOException {
    List<byte[]> packets = cluster.createPackets(1, 20);
    gateway.close();
    gateway =
        new IntakeFixture(
            cluster,
            directory,
            MAX_PARTITION_BYTES,
            new FailingCrypto(ByteBuffer.wrap(packets.get(7))));

    gateway
        .spool
        .getOwner()
        .execute(
            () -> gateway.spool.appendPackets(new Partition(1), KeyedPacket.computeKeys(packets)));

    waitUntil(() -> cluster.decisions.size() == 19);
    assertThat(gateway.uploadPackets(packets)).containsOnlyOnce(RETRY);
  }

  private record FailingCrypto(ByteBuffer failingPacket) implements PacketCrypto {
    @Override
    public PacketOpening openPacket(OnlineKeys keys, int shardCount, byte[] packet) {
      if (failingPacket.equals(ByteBuffer.wrap(packet))) {
        throw new IllegalStateException("injected defect");
      }
      return PacketCrypto.REAL.openPacket(keys, shardCount, packet);
    }
  }

  @Test
  void uploadPackets_shardSaturated_refusesOnlyItsPacketsAndSettlesThemWithSpareCapacity() {
    List<byte[]> packets =
        Stream.of(0, 1).flatMap(shard -> cluster.createPackets(shard, 5).stream()).toList();
    saturateShard(1);

    UploadAnswer answer = gateway.startUpload(packets, 60_000).join();

    assertThat(decodeVerdicts(answer.results().subList(0, 5))).allMatch(Verdict::isReceipt);
    assertThat(answer.results().subList(5, 10)).containsOnly(RETRY);
    assertThat(answer.refusalScope()).isEqualTo(RefusalScope.SHARD);
    assertThat(gateway.intake.isRefusingForItself()).isFalse();
    assertOnlyOnePacketIsJournaled(/* refusedCount= */ 5);
    cluster.saturatedShards.clear();
    waitUntil(() -> cluster.decisions.size() == 11);
  }

  @Test
  void submitUpload_shardFailsAfterAnswerInProgress_settles() {
    cluster.commitGate = new CompletableFuture<>();
    assertThat(startAdmittedUpload().join()).isEqualTo(IN_PROGRESS);

    waitUntil(() -> cluster.decisions.size() == 1);

    cluster.downShards.add(1);
    cluster.decisions.clear();
    cluster.commitGate.completeExceptionally(
        new RpcException(RpcException.Reason.FAILED, "the entry was discarded"));
    cluster.commitGate = CompletableFuture.completedFuture(null);
    waitUntil(() -> gateway.getSpoolBytes("shard-1") > 0 && gateway.getActiveCount() == 0);
    cluster.downShards.clear();

    waitUntil(() -> cluster.decisions.size() == 1);
  }

  @Test
  void submitUpload_answeredInProgress_isJournaledForItsShardBeforeTheCallEnds() {
    cluster.commitGate = new CompletableFuture<>();

    UploadAnswer answer = startAdmittedUpload().join();
    double spooledBytes = gateway.getSpoolBytes("shard-1");
    cluster.commitGate.complete(null);

    assertThat(answer).isEqualTo(IN_PROGRESS);
    assertThat(spooledBytes).isPositive();
    waitUntil(gateway.spool::isEmpty);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @Test
  void submitUpload_ownsPacketsAfterAnswer_keepsNoReferenceToSender() {
    cluster.commitGate = new CompletableFuture<>();
    WeakReference<Object> answer = new WeakReference<>(startAdmittedUpload());

    waitUntil(
        () -> {
          System.gc();
          return answer.get() == null;
        });

    assertThat(cluster.submittedPaymentCount).hasValue(1);
    cluster.commitGate.complete(null);
  }

  @Test
  void replay_refusedPacketWhileAnotherShardIsDown_settles() {
    cluster.downShards.add(0);
    assertThat(gateway.uploadPackets(cluster.createPackets(0, 1))).containsOnly(PENDING);
    cluster.saturatedShards.add(1);
    assertThat(gateway.uploadPackets(cluster.createPackets(1, 5))).containsOnly(RETRY);

    cluster.saturatedShards.clear();

    waitUntil(() -> cluster.decisions.size() == 5);
  }

  @Test
  void uploadPackets_shardDownAndNoSecondCopy_answersRetryButSettles() {
    gateway.canStoreCopies = false;
    cluster.downShards.add(1);
    assertThat(gateway.uploadPackets(cluster.createPackets(1, 3))).containsOnly(RETRY);

    cluster.downShards.clear();

    waitUntil(() -> cluster.decisions.size() == 3);
  }

  @Test
  void close_packetsOfConnectedSenderInProgress_settleAfterRestart() throws IOException {
    cluster.downShards.add(1);
    gateway.startUpload(cluster.createPackets(1, 3), 100);

    restartGateway();
    cluster.downShards.clear();

    waitUntil(gateway.spool::isEmpty);
    assertThat(cluster.decisions).hasSize(3);
  }

  @Test
  void close_packetsAreBeingOpened_settleAfterRestart() throws IOException {
    CompletableFuture<Void> opening = new CompletableFuture<>();
    gateway.close();
    gateway =
        new IntakeFixture(cluster, directory, MAX_PARTITION_BYTES, new BlockingCrypto(opening));
    try {
      assertThat(gateway.startUpload(cluster.createPackets(1, 3), 1).join())
          .isEqualTo(new UploadAnswer(List.of(RETRY, RETRY, RETRY), 1, RefusalScope.GATEWAY));
      restartGateway();
    } finally {
      opening.complete(null);
    }

    waitUntil(() -> cluster.decisions.size() == 3);
  }

  private record BlockingCrypto(CompletableFuture<Void> gate) implements PacketCrypto {
    @Override
    public PacketOpening openPacket(OnlineKeys keys, int shardCount, byte[] packet) {
      gate.join();
      return PacketCrypto.REAL.openPacket(keys, shardCount, packet);
    }
  }

  @Test
  void submitUpload_keyIsUnconfirmedAndSpoolCannotWrite_settlesFromMemory() throws IOException {
    Files.move(directory.resolve("spool"), directory.resolve("moved"));
    Files.createFile(directory.resolve("spool"));
    cluster.rotateKey(KeyKind.SEALING);
    cluster.downShards.add(0);
    assertThat(gateway.startUpload(cluster.createPackets(1, 5), 4_500).join().results())
        .containsOnly(RETRY);

    cluster.downShards.clear();

    waitUntil(() -> cluster.decisions.size() == 5 && gateway.getActiveCount() == 0);
  }

  @Test
  void submitUpload_spoolWriteBlocks_answersInProgressAtTimeout() throws IOException {
    ScheduledExecutorService spoolThread = Executors.newSingleThreadScheduledExecutor();
    CompletableFuture<Void> write = new CompletableFuture<>();
    spoolThread.execute(write::join);
    long startNanos = System.nanoTime();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(500);
    AtomicReference<LongSupplier> clock = new AtomicReference<>(() -> startNanos);
    restartGatewayWithClock(() -> clock.get().getAsLong(), spoolThread);
    cluster.rotateKey(KeyKind.SEALING);
    cluster.downShards.add(0);
    CompletableFuture<UploadAnswer> upload = gateway.startUpload(cluster.createPackets(1, 1), 500);
    waitUntil(() -> gateway.getSpoolBytes("unconfirmed") > 0);
    assertThat(upload).isNotDone();

    clock.set(() -> startNanos + timeoutNanos);
    UploadAnswer answer = upload.join();
    clock.set(() -> System.nanoTime() + timeoutNanos);
    write.complete(null);
    cluster.downShards.clear();

    assertThat(answer).isEqualTo(IN_PROGRESS);
    waitUntil(() -> cluster.decisions.size() == 1 && gateway.spool.isEmpty());
  }

  @Test
  void uploadPackets_saturatedShardFails_promisesNothing() {
    saturateShard(1);
    cluster.downShards.add(1);
    cluster.saturatedShards.clear();

    assertThat(uploadRequests(3, 10)).containsOnly(RETRY);
    assertOnlyOnePacketIsJournaled(/* refusedCount= */ 30);
  }

  @Test
  void uploadPackets_copyOfPacketInSlowReplay_timesOutThenSettles() throws IOException {
    cluster.downShards.add(1);
    List<byte[]> packets = cluster.createPackets(1, 1);
    assertThat(gateway.uploadPackets(packets)).containsOnly(PENDING);
    gateway.close();
    cluster.restartClient();
    cluster.commitGate = new CompletableFuture<>();
    cluster.downShards.clear();
    gateway = new IntakeFixture(cluster, directory, MAX_PARTITION_BYTES);
    waitUntil(() -> gateway.registry.get("offpay.gateway.packets.active").gauge().value() == 1);

    assertThat(gateway.uploadPackets(packets)).containsOnly(RETRY);

    cluster.commitGate.complete(null);
    waitUntil(gateway.spool::isEmpty);
    assertThat(getVerdicts(packets)).allMatch(Verdict::isReceipt);
  }

  @Test
  void uploadPackets_onePartitionFull_refusesOnlyThatShard() {
    cluster.downShards.add(1);
    List<UploadResult> results = uploadRequests(8, 50);
    assertThat(results).containsOnly(PENDING, RETRY);
    assertThat(getVerdicts(cluster.createPackets(0, 10))).allMatch(Verdict::isReceipt);
    cluster.downShards.clear();
    waitUntil(gateway.spool::isEmpty);
    assertThat(cluster.decisions).hasSize(10 + results.size());
  }

  @Test
  void uploadPackets_spoolCannotWrite_answersRetryAndSettlesFromMemory() throws IOException {
    Files.move(directory.resolve("spool"), directory.resolve("moved"));
    Files.createFile(directory.resolve("spool"));
    cluster.downShards.add(1);
    // The shard client resends the first upload by itself, but not the second.
    assertThat(uploadRequests(2, 5)).containsOnly(RETRY);

    cluster.downShards.clear();

    waitUntil(() -> cluster.decisions.size() == 10);
  }

  @Test
  void uploadPackets_spoolCannotWriteForFiveMinutes_settles() throws IOException {
    gateway.close();
    Scheduler realTime = cluster.getShardClient().getScheduler();
    AtomicLong skippedNanos = new AtomicLong();
    Path home = Files.createDirectory(directory.resolve("second"));
    cluster =
        new FakeCluster(
            home, replaceClock(realTime, () -> realTime.getNowNanos() + skippedNanos.get()));
    Scheduler thread = cluster.getShardClient().getScheduler();
    Path spoolDirectory = Files.createDirectory(home.resolve("spool"));
    Spool.Threads threads = new Spool.Threads(thread, thread, thread, () -> {});
    gateway =
        new IntakeFixture(
            cluster,
            PacketCrypto.REAL,
            registry -> new Spool(spoolDirectory, MAX_PARTITION_BYTES, registry, threads));
    Files.move(home.resolve("spool"), home.resolve("moved"));
    Files.createFile(home.resolve("spool"));
    List<byte[]> packets = cluster.createPackets(1, 1);
    cluster.downShards.add(1);
    assertThat(gateway.startUpload(packets, 60_000).join().results()).containsOnly(RETRY);

    skippedNanos.set(TimeUnit.MINUTES.toNanos(5));
    for (int count = 0; count < 3; count++) {
      waitForProbe(0);
    }

    cluster.saturatedShards.add(1);
    cluster.downShards.clear();
    waitForProbe(1);
    waitForProbe(1);

    cluster.saturatedShards.clear();
    waitUntil(() -> cluster.decisions.size() == 1);
    assertThat(gateway.registry.counter("offpay.gateway.packets.discarded").count()).isZero();
  }

  @Test
  void uploadPackets_overloaded_refusesNewPacketsButAnswersCopies() {
    List<byte[]> packets = cluster.createPackets(0, 2);
    List<Verdict> receipts = getVerdicts(packets.subList(0, 1));
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    List<UploadResult> results = gateway.uploadPackets(packets);
    assertThat(decodeVerdicts(results.subList(0, 1))).isEqualTo(receipts);
    assertThat(results.get(1)).isEqualTo(RETRY);
    overload.complete(null);
    waitUntil(() -> !gateway.uploadPackets(packets).contains(RETRY));
    assertThat(cluster.submittedPaymentCount).hasValue(2);
  }

  @Test
  void uploadPackets_manyQueuedCopiesOfOnePacket_answersEachAndDecidesOnce() {
    List<byte[]> copies = Collections.nCopies(1_024, cluster.createPackets(1, 1).get(0));
    cluster.commitGate = new CompletableFuture<>();
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    var uploads = Stream.generate(() -> gateway.startUpload(copies)).limit(64).toList();
    overload.complete(null);
    waitUntil(() -> gateway.registry.get("offpay.gateway.crypto.backlog").gauge().value() == 0);
    cluster.commitGate.complete(null);

    List<UploadResult> results =
        uploads.stream().flatMap(upload -> upload.join().stream()).toList();
    assertThat(results).hasSize(uploads.size() * copies.size());
    assertThat(
            results.stream()
                .filter(result -> result != RETRY)
                .map(result -> ((UploadResult.Decided) result).decodeVerdict())
                .distinct())
        .containsExactlyElementsOf(getVerdicts(copies.subList(0, 1)))
        .allMatch(Verdict::isReceipt);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @Test
  void uploadPackets_manyCopiesOfOnePacketTimeOutInQueue_refusesEachAndDecidesOnceLater() {
    List<byte[]> copies = Collections.nCopies(1_024, cluster.createPackets(1, 1).get(0));
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    var uploads = Stream.generate(() -> gateway.startUpload(copies)).limit(64).toList();

    assertThat(uploads.stream().map(CompletableFuture::join))
        .containsOnly(Collections.nCopies(copies.size(), RETRY));

    overload.complete(null);
    waitUntil(() -> !gateway.uploadPackets(copies).contains(RETRY));
    assertThat(getVerdicts(copies).stream().distinct()).singleElement().matches(Verdict::isReceipt);
    assertThat(cluster.submittedPaymentCount).hasValue(1);
  }

  @Test
  void submitUpload_shortPacketIsRefused_spoolsOnlyWholePackets() {
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    byte[] packet = cluster.createPackets(0, 1).get(0);

    gateway.startUpload(List.of(new byte[4], packet), 60_000).join();
    waitUntil(() -> gateway.getSpoolBytes("refused") > 0);
    double spooledBytes = gateway.getSpoolBytes("refused");
    overload.complete(null);

    assertThat(spooledBytes).isEqualTo(Integer.BYTES + Short.BYTES + Long.BYTES + packet.length);
  }

  @Test
  void replay_newKeyArrivesWhileShard0StaysDown_settles() {
    cluster.rotateKey(KeyKind.SEALING);
    cluster.downShards.add(0);
    assertThat(gateway.uploadPackets(cluster.createPackets(1, 1))).containsOnly(PENDING);

    cluster.deliverKeys();

    waitUntil(gateway.spool::isEmpty);
    assertThat(cluster.decisions).hasSize(1);
  }

  /** Returns once the shard has rejected one admitted payment as overloaded until its timeout. */
  private void saturateShard(int shard) {
    List<byte[]> packets = cluster.createPackets(shard, 1);
    cluster.saturatedShards.add(shard);
    assertThat(gateway.startUpload(packets, 60_000).join()).isEqualTo(IN_PROGRESS);
  }

  /** The journal may hold only the packet that saturated shard 1. */
  private void assertOnlyOnePacketIsJournaled(int refusedCount) {
    // An answer precedes the append to the overflow log, in the same task.
    CompletableFuture.runAsync(
            () -> {
              assertThat(sumSpoolBytes("shard-1", "unopened")).isLessThanOrEqualTo(RECORD_BYTES);
              assertThat(sumSpoolBytes("refused-1", "refused"))
                  .isGreaterThanOrEqualTo(refusedCount * RECORD_BYTES);
            },
            gateway.spool.getOwner())
        .join();
  }

  private double sumSpoolBytes(String... partitions) {
    return Stream.of(partitions).mapToDouble(gateway::getSpoolBytes).sum();
  }

  /** Repeats a packet that its shard has received, with a timeout that has passed. */
  private CompletableFuture<UploadAnswer> startAdmittedUpload() {
    List<byte[]> packets = cluster.createPackets(1, 1);
    gateway.startUpload(packets, 1);
    waitUntil(() -> cluster.submittedPaymentCount.get() == 1);
    return gateway.startUpload(packets, 1);
  }

  private List<UploadResult> uploadRequests(int requestCount, int packetCount) {
    return Stream.generate(() -> gateway.uploadPackets(cluster.createPackets(1, packetCount)))
        .limit(requestCount)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns a scheduler whose tasks run in real time, and read the time from {@code clock}. */
  private static Scheduler replaceClock(Scheduler delegate, LongSupplier clock) {
    return new Scheduler() {
      @Override
      public long getNowNanos() {
        return clock.getAsLong();
      }

      @Override
      public Instant getWallClockTime() {
        return delegate.getWallClockTime().plusNanos(getNowNanos() - delegate.getNowNanos());
      }

      @Override
      public void scheduleTask(Runnable task, long delayNanos) {
        delegate.scheduleTask(task, delayNanos);
      }
    };
  }

  /** Only the intake uses {@code clock}. Closing the gateway stops {@code diskThread}. */
  private void restartGatewayWithClock(LongSupplier clock, ScheduledExecutorService diskThread)
      throws IOException {
    gateway.close();
    ScheduledExecutorService ownerThread = Executors.newSingleThreadScheduledExecutor();
    Spool.Threads threads =
        new Spool.Threads(
            replaceClock(Scheduler.of(ownerThread), clock),
            Scheduler.of(diskThread),
            Scheduler.of(diskThread),
            () -> List.of(ownerThread, diskThread).forEach(ScheduledExecutorService::shutdownNow));
    gateway =
        new IntakeFixture(
            cluster,
            PacketCrypto.REAL,
            registry ->
                new Spool(directory.resolve("spool"), MAX_PARTITION_BYTES, registry, threads));
  }

  private void waitForProbe(int shard) {
    cluster.probedShards.remove(shard);
    waitUntil(() -> cluster.probedShards.contains(shard));
  }

  private void restartGateway() throws IOException {
    gateway.close();
    cluster.restartClient();
    gateway = new IntakeFixture(cluster, directory, MAX_PARTITION_BYTES);
  }

  private List<Verdict> getVerdicts(List<byte[]> packets) {
    return decodeVerdicts(gateway.uploadPackets(packets));
  }

  private List<Verdict> decodeVerdicts(List<UploadResult> results) {
    List<Verdict> verdicts =
        results.stream().map(result -> ((UploadResult.Decided) result).decodeVerdict()).toList();
    assertThat(verdicts)
        .isNotEmpty()
        .allMatch(
            verdict ->
                cluster
                    .getKeys()
                    .getPublicKeys()
                    .verifySignature(NativeCryptoProvider.INSTANCE, verdict));
    return verdicts;
  }
}
