package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.SetOrderedStatus;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.protocol.WalletId;

class StatusChangesTest {
  @Test
  void setOrderedStatus_randomHistoryInRandomOrder_endsWithItsLatestStatus() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      RestoredShard restored = new RestoredShard();
      TestShard shard = restored.shard;
      List<Runnable> repetitions = new ArrayList<>();
      WalletStatus expected = WalletStatus.ACTIVE;
      for (long timeMillis = 1; timeMillis <= 4; timeMillis++) {
        expected = List.of(WalletStatus.values()).get(random.nextInt(3));
        SetOrderedStatus command =
            new SetOrderedStatus(
                new SetWalletStatus(restored.payer, expected, "change-" + timeMillis), timeMillis);
        repetitions.add(() -> shard.call(command));
      }
      if (random.nextBoolean()) {
        repetitions.add(() -> shard.settle(restored.createPayment(restored.surviving, 0, 101)));
        expected = expected == WalletStatus.ACTIVE ? WalletStatus.BLOCKED : expected;
      }

      Collections.shuffle(repetitions, random);
      repetitions.forEach(Runnable::run);

      assertThat(shard.readWallet(restored.payer).profile().status())
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(restored.listOpenWrites()).isEmpty();
    }
  }

  @Test
  void setStatus_activationAfterFraud_staysHeldUntilItIsOrdered() {
    RestoredShard restored = new RestoredShard();
    TestShard shard = restored.shard;
    SetWalletStatus activation =
        new SetWalletStatus(restored.payer, WalletStatus.ACTIVE, "activation");
    shard.settle(restored.createPayment(restored.surviving, 0, 101));

    shard.assertRefused(activation, RefusalCode.WRITE_OPEN);
    shard.advanceTo(shard.timeMillis + Duration.ofDays(8).toMillis());
    shard.assertRefused(activation, RefusalCode.WRITE_OPEN);
    shard.assertRefused(
        new SetOrderedStatus(activation, shard.timeMillis + 60_000), RefusalCode.INVALID_ARGUMENT);
    shard.call(new SetOrderedStatus(activation, 0));

    assertThat(shard.readWallet(restored.payer).profile().status()).isEqualTo(WalletStatus.ACTIVE);
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void setStatus_freezeThatASecondRestoreHolds_isAppliedWhenItsSenderRepeatsIt() {
    TestShard shard = new RestoredShard().shard;
    RegisterWallet registration = new RegisterWallet("lost", 0, "", null);
    WalletId wallet = new TestShard(0, 1).call(registration).wallet();
    SetWalletStatus freeze = new SetWalletStatus(wallet, WalletStatus.FROZEN, "freeze");
    shard.assertRefused(
        new RecordRefusal.OfTransaction(
            wallet,
            "freeze",
            freeze.getKind(),
            0,
            new Reply.Refusal(RefusalCode.UNKNOWN_WALLET, "unknown")),
        RefusalCode.WRITE_OPEN);
    new RestoredLedger(shard.ledger)
        .setRestorePoint(1, RestorePoint.create(shard.timeMillis + 1, RestoredShard.GRACE_PERIOD));
    shard.restart();
    shard.call(registration);

    shard.call(freeze);

    assertThat(shard.readWallet(wallet).profile().status()).isEqualTo(WalletStatus.FROZEN);
  }

  @Test
  void setStatus_twiceAtOneShardTime_answersWithIncreasingTimes() {
    TestShard shard = new TestShard(0, 1);
    WalletId wallet = shard.createWallet(0);
    long freezeMillis =
        shard.call(new SetWalletStatus(wallet, WalletStatus.FROZEN, "freeze")).timeMillis();

    assertThat(
            shard.call(new SetWalletStatus(wallet, WalletStatus.ACTIVE, "activation")).timeMillis())
        .isGreaterThan(freezeMillis);
  }
}
