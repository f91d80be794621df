package org.offpay.node.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledgerclient.shard.NotLeaderException;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.node.replica.MemoryBudget;
import org.offpay.node.replica.ReplicaResources;
import org.offpay.node.replica.ShardReplica;
import org.offpay.node.warmup.LoopbackShard;
import org.offpay.node.warmup.SigningPayer;
import org.offpay.node.warmup.SigningPayer.HintedPayment;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.testsupport.TestAuthority;

/** A leader whose only crypto thread the tests can block. */
class VerdictServiceTest {
  private static final int SERIAL_COUNT = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final OnlineKeys keys = OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);
  private final BatchVerifier verifier = BatchVerifier.start(NativeCryptoProvider.INSTANCE);
  private final CryptoWorkers workers = new CryptoWorkers(1);
  private final ReplicaResources replicaResources = new ReplicaResources(MemoryBudget.detect());
  private final VerdictResources resources =
      new VerdictResources(() -> keys, verifier, workers, 64 << 20);
  private final LoopbackShard shard = new LoopbackShard();
  private final CompletableFuture<Void> gate = new CompletableFuture<>();
  private ShardReplica leader;
  private SigningPayer payer;

  @BeforeEach
  void startShard(@TempDir Path directory) throws IOException {
    new TestAuthority().writeCredentials(directory, Identity.ofNode(0).toSubject());
    shard.startReplicas(
        TlsCredentials.load(directory), Identity.ofNode(0), replicaResources, resources, directory);
    leader = await().atMost(TIMEOUT).until(shard::findLeader, Optional::isPresent).orElseThrow();
    SigningKey key =
        NativeCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new Random(1)));
    SyntheticPayer wallet =
        new SyntheticPayer(
            ((RegisterWallet.Result) executeRequest(SyntheticPayer.createRegistration("payer", 0)))
                .wallet());
    payer = new SigningPayer(wallet, keys.getBankId(), key, key.getPublicKey());
    executeRequest(wallet.createDeposit());
    executeRequest(
        wallet.createAllowanceRequest(
            payer.publicKey(), SERIAL_COUNT, Limits.MAX_DURATION_MILLIS, 0));
  }

  @AfterEach
  void stopShard() throws IOException {
    gate.complete(null);
    shard.close();
    resources.close();
    replicaResources.close();
    workers.close();
    verifier.close();
  }

  @Test
  void answerPayments_backlogWithoutAllowances_refusesFurtherJunkAndLetsNewPaymentsOvertake() {
    List<HintedPayment> junk = signPayments(SERIAL_COUNT, 4_000);
    List<HintedPayment> moreJunk = signPayments(5_000, 1);
    workers.execute(gate::join);
    CompletableFuture<SignedDecisions> backlog = requestVerdicts(junk);
    await()
        .atMost(TIMEOUT)
        .until(() -> resources.getUploadCount(VerdictResources.Handling.PROCESSED) == junk.size());

    SignedDecisions refusal = requestVerdicts(moreJunk).join();
    CompletableFuture<SignedDecisions> valid = requestVerdicts(signPayments(0, 1));
    await()
        .atMost(TIMEOUT)
        .until(() -> resources.getUploadCount(VerdictResources.Handling.PROCESSED) > junk.size());
    // Runs after one batch of junk and the valid payment's batch.
    CompletableFuture<Long> verifiedCount =
        CompletableFuture.supplyAsync(verifier::getLibraryCount, workers);
    gate.complete(null);

    assertThat(refusal.getDecision(0)).isEqualTo(SignedDecisions.REFUSED);
    assertThat(verifiedCount.join()).isBetween(2L, 100L);
    assertThat(Decision.unpack(valid.join().getDecision(0)).outcome()).isEqualTo(Outcome.SETTLED);
    assertThat(IntStream.range(0, junk.size()).mapToLong(backlog.join()::getDecision))
        .containsOnly(Decision.pack(Outcome.FORGED));
    assertThat(requestVerdicts(moreJunk).join().getDecision(0))
        .isEqualTo(Decision.pack(Outcome.FORGED));
  }

  @Test
  void answerPayments_copiesWhileTheCryptoThreadIsBusy_areAnsweredFromTheTable() {
    List<HintedPayment> payments = signPayments(0, SERIAL_COUNT);
    SignedDecisions first = requestVerdicts(payments).join();
    workers.execute(gate::join);

    assertThat(requestVerdicts(payments).join().bytes()).isEqualTo(first.bytes());
  }

  @Test
  void answerPayments_leaderStopsBeforeTheVerification_failsEveryJoinedCall() throws IOException {
    List<HintedPayment> payments = signPayments(0, 1);
    workers.execute(gate::join);
    List<CompletableFuture<SignedDecisions>> calls =
        List.of(requestVerdicts(payments), requestVerdicts(payments));
    await()
        .atMost(TIMEOUT)
        .until(() -> resources.getUploadCount(VerdictResources.Handling.JOINED) == 1);

    leader.getGroup().close();
    gate.complete(null);

    for (CompletableFuture<SignedDecisions> call : calls) {
      assertThat(call)
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(NotLeaderException.class);
    }
  }

  @Test
  void answerPayments_leaderStopsWithABacklog_failsItWithoutVerifying() {
    List<HintedPayment> payments = signPayments(0, SERIAL_COUNT);
    workers.execute(gate::join);
    CompletableFuture<SignedDecisions> call = requestVerdicts(payments);
    await()
        .atMost(TIMEOUT)
        .until(() -> resources.getUploadCount(VerdictResources.Handling.PROCESSED) == SERIAL_COUNT);

    leader.getGroup().close();
    gate.complete(null);

    assertThat(call)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(NotLeaderException.class);
    assertThat(verifier.getLibraryCount() + verifier.getBatchedCount()).isZero();
  }

  private List<HintedPayment> signPayments(long firstSerial, int count) {
    return LongStream.range(firstSerial, firstSerial + count)
        .mapToObj(serial -> payer.signPayment(serial, 1, false))
        .toList();
  }

  private CompletableFuture<SignedDecisions> requestVerdicts(List<HintedPayment> payments) {
    return leader
        .answerPayments(payer.createRequest(payments, keys.getSigner().keyId()))
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private Object executeRequest(ShardRequest<?> request) {
    return ((Reply.Success)
            leader.executeRequest(request, ShardCodec.encodeRequest(request)).join())
        .result();
  }
}
