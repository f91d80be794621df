package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.query.ReadSnapshotDigest;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

class ResidentStateTest {
  private final TestShard shard = new TestShard(0, 1);

  /** The limits make none, one and all of the accounts resident. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, Long.MAX_VALUE})
  void apply_replicaWithLessMemoryAndRestarts_cutsTheSameRows(long limitBytes) {
    List<AllowanceTerms> allowances = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      WalletId wallet = shard.createWallet(1_000);
      for (int serialCount : new int[] {200, 1 + 137 * index}) {
        allowances.add(shard.call(shard.createIssue(wallet, 100, 100, serialCount, 4_000)));
      }
      shard.timeMillis += 10;
    }
    for (int index = 0; index < allowances.size(); index++) {
      AllowanceTerms terms = allowances.get(index);
      WalletId payee = allowances.get((index + 7) % allowances.size()).wallet();
      assertThat(
              shard.settle(TestPayment.create(terms, terms.serialCount() - 1, payee, 5)).outcome())
          .isEqualTo(Outcome.SETTLED);
    }
    shard.call(new SealOutbox(0));
    shard.advanceTo(allowances.get(30).uploadDeadlineMillis());
    shard.call(new CutSnapshot(1));

    LedgerMemory memory = new LedgerMemory(limitBytes, limitBytes);
    MemoryStore store = new MemoryStore();
    Ledger replica = Ledger.open(0, 1, store, store, memory);
    for (int index = 0; index < shard.log.size(); index++) {
      if (index % 50 == 0) {
        store = replica.flush(store::copy);
        replica.releaseMemory();
        replica = Ledger.open(0, 1, store, store, memory);
      }
      replica.apply(ByteBuffer.wrap(shard.log.get(index)));
    }

    ReadSnapshotDigest query = new ReadSnapshotDigest(1);
    assertThat(TestShard.unwrap(query, replica.query(query))).isEqualTo(shard.call(query));
    assertThat(replica.getState().liveAllowanceCount()).isEqualTo(30);
    replica.releaseMemory();
    assertThat(memory.allowances().getUsedBytes() + memory.accounts().getUsedBytes()).isZero();
  }

  @Test
  void screenPayments_otherIdKeyOrSerialOrReleased_doesNotMatch() {
    AllowanceTerms terms = shard.issueAllowance(shard.createWallet(100), 100);
    byte[] payment = TestPayment.create(terms, 0, terms.wallet(), 5).bytes();

    assertThat(isMatching(payment)).isTrue();
    for (int offset :
        new int[] {
          PaymentLayout.ALLOWANCE_ID_OFFSET + 15,
          PaymentLayout.PAYER_KEY_OFFSET,
          PaymentLayout.PAYER_KEY_OFFSET + 64,
          PaymentLayout.SERIAL_OFFSET + 6
        }) {
      byte[] changed = payment.clone();
      changed[offset] ^= 1;
      assertThat(isMatching(changed)).as("offset %d", offset).isFalse();
    }
    shard.advanceTo(terms.uploadDeadlineMillis() + 1);
    assertThat(isMatching(payment)).isFalse();
  }

  private boolean isMatching(byte[] payment) {
    return new TestPayment(payment).screenOn(shard.ledger).matchingIndexes().get(0);
  }
}
