package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.ledger.LedgerMemory;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.node.proposal.EntryPacer;
import org.offpay.node.proposal.Proposer;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;

class LedgerStateMachineTest {
  @Test
  void hasCurrentTime_newLeaderHasAppliedOnlyAnEarlierEntry_isFalse(@TempDir Path directory)
      throws IOException {
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        LedgerStateMachine stateMachine =
            new LedgerStateMachine(
                0,
                1,
                environment,
                new LedgerMemory(1 << 20, 1 << 20),
                directory.resolve("store"),
                new Proposer(Runnable::run, new StageTimers(), new EntryPacer(System.nanoTime())),
                new TimeLowerBound(),
                StoreLimits.DEFAULT)) {
      LogEntryEncoder entry =
          new LogEntryEncoder(LogEntryEncoder.LATEST_FORMAT, 1_000, true, List.of(), 0);

      stateMachine.applyEntry(1, entry.finishEntry(), null);
      stateMachine.onLeaderStart(2);

      assertThat(stateMachine.hasCurrentTime(Long.MAX_VALUE)).isFalse();
    }
  }
}
