package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.crypto.SigningKey;

class RequestVerifierTest {
  private static final CryptoProvider LIBRARY = NativeCryptoProvider.INSTANCE;
  private static final SigningKey KEY = LIBRARY.importP256Key(SecretBytes.generate(new Random(1)));
  private static final int FORGERY_INTERVAL = 5;

  private final BatchVerifier batchVerifier = BatchVerifier.start(LIBRARY);
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private Duration batchingDelay = Duration.ofDays(1);
  private Duration packetBatchDelay = Duration.ofDays(1);
  private long nowNanos;
  private final RequestVerifier verifier =
      new RequestVerifier(
          batchVerifier,
          leadNanos -> (leadNanos == 0 ? batchingDelay : packetBatchDelay).toNanos(),
          () -> nowNanos,
          executor);

  @AfterEach
  void stopThreads() {
    executor.shutdownNow();
    batchVerifier.close();
  }

  @Test
  void verifySignature_quietGateway_answersAtOnce() {
    batchingDelay = Duration.ZERO;

    assertThat(verifyRequest(0, ParityHint.ODD)).isCompletedWithValue(false);
    assertThat(verifyRequest(1, ParityHint.ODD)).isCompletedWithValue(true);
  }

  @Test
  void verifySignature_noHint_answersAtOnce() {
    assertThat(verifyRequest(0, ParityHint.UNKNOWN)).isCompletedWithValue(false);
    assertThat(verifyRequest(1, ParityHint.UNKNOWN)).isCompletedWithValue(true);
  }

  @Test
  void verifySignature_partialBatches_answersEachBeforeItsDispatch() {
    batchingDelay = Duration.ofMillis(20);

    assertVerdicts(verifyRequests(7));
    assertVerdicts(verifyRequests(11));

    assertThat(batchVerifier.getBatchedCount() + batchVerifier.getLibraryCount()).isEqualTo(18);
  }

  @Test
  void verifySignature_fullBatch_doesNotWaitForDispatch() {
    assertVerdicts(verifyRequests(RequestVerifier.FULL_BATCH_SIZE));
  }

  @Test
  void verifySignature_fullQueue_verifiesOnCallingThread() {
    CompletableFuture<Void> resume = new CompletableFuture<>();
    executor.execute(resume::join);
    List<CompletableFuture<Boolean>> queued = verifyRequests(RequestVerifier.MAX_QUEUED_COUNT);

    assertThat(queued).noneMatch(CompletableFuture::isDone);
    assertThat(verifyRequest(0, ParityHint.ODD)).isCompletedWithValue(false);
    assertThat(verifyRequest(1, ParityHint.ODD)).isCompletedWithValue(true);
    resume.complete(null);
    assertVerdicts(queued);
  }

  @Test
  void verifyPacketBatch_queuedChecks_joinItAndKeepAllVerdicts() {
    List<CompletableFuture<Boolean>> queued = verifyRequests(7);

    assertThat(countJoinedChecks(RequestVerifier.MIN_JOINED_BATCH_SIZE - 8)).isZero();
    assertThat(countJoinedChecks(RequestVerifier.MIN_JOINED_BATCH_SIZE - 7)).isEqualTo(7);

    assertVerdicts(queued);
  }

  @Test
  void verifyPacketBatch_afterBadRequest_takesNoneUntilSuspensionEnds() {
    verifyRequests(1);
    assertThat(countJoinedChecks(20)).isEqualTo(1);
    List<CompletableFuture<Boolean>> queued = verifyRequests(3);

    nowNanos += RequestVerifier.SUSPENSION_NANOS - 1;
    assertThat(countJoinedChecks(20)).isZero();
    nowNanos++;
    assertThat(countJoinedChecks(20)).isEqualTo(3);

    assertVerdicts(queued);
  }

  @Test
  void verifyPacketBatch_floodOfRequests_takesNone() {
    CompletableFuture<Void> resume = new CompletableFuture<>();
    executor.execute(resume::join);
    List<CompletableFuture<Boolean>> queued = verifyRequests(RequestVerifier.FULL_BATCH_SIZE + 1);

    assertThat(countJoinedChecks(20)).isZero();
    resume.complete(null);
    assertVerdicts(queued);
  }

  /** The first check's timer fires after its batch, and must not take the second check. */
  @Test
  void queueSignature_afterPacketBatch_waitsForNextOne() throws Exception {
    CompletableFuture<Void> resume = new CompletableFuture<>();
    executor.execute(resume::join);
    batchingDelay = Duration.ofMillis(4);
    verifyRequests(1);
    assertThat(countJoinedChecks(20)).isEqualTo(1);
    nowNanos += RequestVerifier.SUSPENSION_NANOS;

    CompletableFuture<Boolean> result = verifyWithPackets();
    resume.complete(null);
    executor.schedule(() -> {}, 5, TimeUnit.MILLISECONDS).get();

    assertThat(countJoinedChecks(20)).isEqualTo(1);
    assertThat(result).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
  }

  @Test
  void verifySignature_behindCheckWithLaterDeadline_keepsItsOwnDeadline() {
    batchingDelay = Duration.ofMillis(20);
    verifyWithPackets();

    assertVerdicts(verifyRequests(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void queueSignature_noPacketBatchFollows_isAnswered(int delayMillis) {
    packetBatchDelay = Duration.ofMillis(delayMillis);

    assertThat(verifyWithPackets()).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
  }

  @Test
  void queueSignature_floodWithoutHints_neverRunsOnCallerAndRefusesExcess() {
    batchingDelay = Duration.ZERO;
    CompletableFuture<Void> resume = new CompletableFuture<>();
    executor.execute(resume::join);
    var signed = new SignatureWithHint(KEY.sign(new byte[1]), ParityHint.UNKNOWN);
    List<CompletableFuture<Boolean>> results =
        IntStream.rangeClosed(0, RequestVerifier.MAX_QUEUED_COUNT)
            .mapToObj(
                unused -> verifier.queueSignature(KEY.getPublicKey(), new byte[0], signed, false))
            .toList();
    List<CompletableFuture<Boolean>> queued = results.subList(0, RequestVerifier.MAX_QUEUED_COUNT);

    assertThat(queued).noneMatch(CompletableFuture::isDone);
    assertThat(results.get(RequestVerifier.MAX_QUEUED_COUNT)).isCompletedExceptionally();
    resume.complete(null);
    queued.forEach(
        result -> assertThat(result).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false));
  }

  private CompletableFuture<Boolean> verifyWithPackets() {
    byte[] message = {1};
    return verifier.queueSignature(KEY.getPublicKey(), message, KEY.signWithHint(message), true);
  }

  /** Verifies a batch of packets, of which the second is forged. */
  private int countJoinedChecks(int packetCount) {
    SignatureBatch batch = batchVerifier.createBatch();
    SignatureWithHint signed = KEY.signWithHint(new byte[0]);
    for (int index = 0; index < packetCount; index++) {
      byte[] message = new byte[index == 1 ? 1 : 0];
      batch.add(KEY.getPublicKey(), message, signed.signature(), signed.hint());
    }
    verifier.verifyPacketBatch(batch);
    assertThat(IntStream.range(0, packetCount).filter(index -> !batch.isValid(index)))
        .containsExactly(1);
    return batch.size() - packetCount;
  }

  /** About half of the hints are wrong. */
  private List<CompletableFuture<Boolean>> verifyRequests(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> verifyRequest(index, ParityHint.ODD))
        .toList();
  }

  private CompletableFuture<Boolean> verifyRequest(int index, ParityHint hint) {
    byte[] signature = KEY.sign(new byte[index % FORGERY_INTERVAL == 0 ? index + 1 : index]);
    return verifier.verifySignature(
        KEY.getPublicKey(), new byte[index], new SignatureWithHint(signature, hint));
  }

  private static void assertVerdicts(List<CompletableFuture<Boolean>> results) {
    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(index % FORGERY_INTERVAL != 0);
    }
  }
}
