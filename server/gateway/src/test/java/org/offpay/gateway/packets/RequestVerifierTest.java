package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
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

  private final RequestVerifier verifier =
      new RequestVerifier(batchVerifier, leadNanos -> batchingDelay.toNanos(), () -> 0, executor);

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
  void verifySignature_behindCheckWithLaterDeadline_keepsItsOwnDeadline() {
    verifyRequest(1, ParityHint.ODD);
    batchingDelay = Duration.ofMillis(20);

    assertVerdicts(verifyRequests(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void queueSignature_anyDispatchDelay_isAnswered(int delayMillis) {
    batchingDelay = Duration.ofMillis(delayMillis);
    byte[] message = {1};

    assertThat(verifier.queueSignature(KEY.getPublicKey(), message, KEY.signWithHint(message)))
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(true);
  }

  @Test
  void queueSignature_floodWithoutHints_neverRunsOnCallerAndRefusesExcess() {
    batchingDelay = Duration.ZERO;
    CompletableFuture<Void> resume = new CompletableFuture<>();
    executor.execute(resume::join);
    var signed = new SignatureWithHint(KEY.sign(new byte[1]), ParityHint.UNKNOWN);
    List<CompletableFuture<Boolean>> results =
        IntStream.rangeClosed(0, RequestVerifier.MAX_QUEUED_COUNT)
            .mapToObj(unused -> verifier.queueSignature(KEY.getPublicKey(), new byte[0], signed))
            .toList();
    List<CompletableFuture<Boolean>> queued = results.subList(0, RequestVerifier.MAX_QUEUED_COUNT);

    assertThat(queued).noneMatch(CompletableFuture::isDone);
    assertThat(results.get(RequestVerifier.MAX_QUEUED_COUNT)).isCompletedExceptionally();
    resume.complete(null);
    queued.forEach(
        result -> assertThat(result).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false));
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
