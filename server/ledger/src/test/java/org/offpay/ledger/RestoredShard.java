package org.offpay.ledger;

import java.time.Duration;
import java.util.List;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.query.ListOpenWrites;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/**
 * A shard that has lost its second allowance of 100 in a restore. Its payer has a balance of 900.
 */
final class RestoredShard {
  static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  final TestShard shard = new TestShard(0, 1);
  final WalletId payer = shard.createWallet(1_000);
  final WalletId payee = shard.createWallet(0);
  final AllowanceTerms surviving = shard.issueAllowance(payer, 100);
  final AllowanceTerms lost;

  RestoredShard() {
    MemoryStore backup = shard.ledger.flush(shard.store::copy);
    lost = shard.issueAllowance(payer, 100);
    shard.store = backup;
    shard.ledger = Ledger.open(0, 1, backup, backup);
    new RestoredLedger(shard.ledger)
        .setRestorePoint(1, RestorePoint.create(shard.timeMillis, GRACE_PERIOD));
    shard.restart();
  }

  TestPayment createPayment(AllowanceTerms allowance, int serialIndex, long amount) {
    TestPayment payment = TestPayment.create(allowance, serialIndex, payee, amount);
    payment.bytes()[PaymentLayout.VERSION_OFFSET] = Protocol.VERSION;
    return payment;
  }

  long readBalance(WalletId wallet) {
    return shard.readWallet(wallet).homeBalance();
  }

  List<OpenWrite> listOpenWrites() {
    return shard.call(new ListOpenWrites(new byte[OpenWrite.ID_LENGTH], 100)).entries().stream()
        .map(OpenWrite.Entry::write)
        .toList();
  }
}
