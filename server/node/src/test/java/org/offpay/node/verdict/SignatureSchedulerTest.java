package org.offpay.node.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.Workers;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.node.warmup.SigningPayer;
import org.offpay.node.warmup.SigningPayer.HintedPayment;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;

class SignatureSchedulerTest implements Workers {
  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private final BatchVerifier verifier = BatchVerifier.startOnDemand(NativeCryptoProvider.INSTANCE);
  private final SignatureScheduler scheduler = new SignatureScheduler(this, verifier, 1);
  private final SigningKey key =
      NativeCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new Random(1)));
  private final SigningPayer payer =
      new SigningPayer(
          new SyntheticPayer(new WalletId(1)),
          OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE).getBankId(),
          key,
          key.getPublicKey());
  private final Shard first = new Shard();
  private final Shard second = new Shard();

  private final class Shard implements SignatureScheduler.Listener {
    final SignatureScheduler.ShardQueue queue = scheduler.createQueue(this);
    final List<PendingVerdict> valid = new ArrayList<>();
    final List<PendingVerdict> invalid = new ArrayList<>();
    final List<PendingVerdict> failed = new ArrayList<>();
    boolean isLeader = true;

    @Override
    public void requireDemand() {
      if (!isLeader) {
        throw new IllegalStateException("not the leader");
      }
    }

    @Override
    public void handleVerified(
        List<PendingVerdict> validPayments, List<PendingVerdict> invalidPayments) {
      valid.addAll(validPayments);
      invalid.addAll(invalidPayments);
    }

    @Override
    public void handleFailure(List<PendingVerdict> payments, Throwable error) {
      failed.addAll(payments);
    }

    /** The last {@code forgedCount} payments have an invalid signature. */
    List<PendingVerdict> addPayments(int count, int forgedCount) {
      List<HintedPayment> signed =
          IntStream.range(0, count)
              .mapToObj(serial -> payer.signPayment(serial, 1, false))
              .toList();
      signed
          .subList(count - forgedCount, count)
          .forEach(payment -> payment.signedPayment()[payment.signedPayment().length - 1] ^= 1);
      PendingVerdict.Call call = new PendingVerdict.Call(payer.createRequest(signed, 1));
      PaymentKey.Hasher hasher = new PaymentKey.Hasher();
      List<PendingVerdict> payments =
          IntStream.range(0, count)
              .mapToObj(
                  index ->
                      new PendingVerdict(
                          call,
                          index,
                          hasher.computeKey(
                              call.request().payments(), index * Decision.PAYMENT_LENGTH)))
              .toList();
      queue.addPayments(payments);
      return payments;
    }
  }

  @Override
  public int getThreadCount() {
    return 1;
  }

  @Override
  public void queueWork(long estimatedMicros, Runnable work) {
    jobs.add(work);
  }

  @AfterEach
  void closeVerifier() {
    verifier.close();
  }

  @Test
  void runJob_fewPaymentsOfTwoShards_verifiesThemTogetherAndReportsEachShardsOwn() {
    List<PendingVerdict> firstPayments = first.addPayments(3, 1);
    List<PendingVerdict> secondPayments = second.addPayments(5, 2);

    jobs.remove().run();

    assertThat(jobs).isEmpty();
    assertThat(first.valid).isEqualTo(firstPayments.subList(0, 2));
    assertThat(first.invalid).isEqualTo(firstPayments.subList(2, 3));
    assertThat(second.valid).isEqualTo(secondPayments.subList(0, 3));
    assertThat(second.invalid).isEqualTo(secondPayments.subList(3, 5));
  }

  @Test
  void runJob_backlogOfOneShard_letsTheOtherTakeTheNextTurn() {
    first.addPayments(1_000, 0);
    second.addPayments(1, 0);

    jobs.remove().run();
    jobs.remove().run();

    assertThat(second.valid).hasSize(1);
    assertThat(first.valid).hasSizeLessThan(200);
    while (!jobs.isEmpty()) {
      jobs.remove().run();
    }
    assertThat(first.valid).hasSize(1_000);
  }

  @Test
  void runJob_shardHasHadManyForgeries_sharesNoBatchAndIsNoSignOfSaturation() {
    first.addPayments(50, 50);
    jobs.remove().run();
    first.addPayments(1, 0);
    assertThat(scheduler.getWaitNanos()).isZero();
    second.addPayments(1, 0);
    assertThat(scheduler.getWaitNanos()).isPositive();

    jobs.remove().run();
    assertThat(first.valid).hasSize(1);
    assertThat(second.valid).isEmpty();

    jobs.remove().run();
    assertThat(second.valid).hasSize(1);
  }

  @Test
  void runJob_oneShardHasLostItsLeader_failsItsWholeBacklogAndVerifiesTheOther() {
    first.addPayments(500, 0);
    second.addPayments(2, 1);
    first.isLeader = false;

    jobs.remove().run();

    assertThat(first.failed).hasSize(500);
    assertThat(second.valid).hasSize(1);
    assertThat(second.invalid).hasSize(1);
    assertThat(verifier.getLibraryCount()).isEqualTo(2);
  }
}
