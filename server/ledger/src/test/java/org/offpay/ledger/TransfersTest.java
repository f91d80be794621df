package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.protocol.WalletId;

/** The outbox of shard 0 while its destination, shard 1, is down. */
class TransfersTest {
  private static final int PAYEE_COUNT = 2 * Transfers.MAX_BATCH_PAYEES + 100;
  private static final int ROUND_COUNT = 20;

  private final ShardFormat format = new ShardFormat(new MemoryStore());
  private Transfers transfers = openTransfers(new Transfers.State(new long[2], 0, List.of()));

  @ParameterizedTest
  @CsvSource({"2, false, 40", "3, false, 3", "3, true, 3"})
  void addCredit_morePayeesThanABatchHolds_sealsBoundedBatchesFromFormat3(
      int formatVersion, boolean restarts, int expectedBatchCount) {
    format.advanceTo(formatVersion);

    for (int round = 0; round < ROUND_COUNT; round++) {
      creditEveryPayee();
      if (restarts) {
        transfers = openTransfers(transfers.getState());
      }
    }

    assertThat(transfers.listOutboxes().get(1).sealedSequence()).isEqualTo(expectedBatchCount);
  }

  @Test
  void addCredit_betweenSendAndAcknowledgement_isDeliveredInALaterBatch() {
    format.advanceTo(EntryFormat.V3);
    Map<Long, Long> deliveredAmounts = new HashMap<>();
    creditEveryPayee();

    for (int round = 1; transfers.getOldestSealed(1) != null; round++) {
      TransferBatch batch = transfers.getOldestSealed(1);
      for (int index = 0; index < batch.payees().length; index++) {
        deliveredAmounts.merge(batch.payees()[index], batch.amounts()[index], Long::sum);
      }
      if (round < ROUND_COUNT) {
        creditEveryPayee();
      }
      transfers.acknowledge(new AcknowledgeTransfer(1, batch.sequence(), 0));
      transfers.seal(1);
    }

    assertThat(deliveredAmounts.values()).hasSize(PAYEE_COUNT).containsOnly((long) ROUND_COUNT);
  }

  private void creditEveryPayee() {
    for (int index = 1; index <= PAYEE_COUNT; index++) {
      transfers.addCredit(WalletId.of(1, index).value(), 1);
    }
  }

  private Transfers openTransfers(Transfers.State state) {
    return new Transfers(
        0, format, new ShardClock(ShardRow.createEmpty(0, 1), new MemoryStore()), null, state);
  }
}
