package org.offpay.systemtests.phones;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

/**
 * Runs random histories of both wallets against a cluster, with lost answers, late requests and
 * retries, unscanned and cancelled payments, restored stores, and a restore of the bank. {@code
 * -Doffpay.phoneSeeds=FIRST-LAST} runs other seeds, and {@code -Doffpay.phoneHistories=COUNT} more
 * histories for each.
 */
class RandomPhonesTest {
  private static final int HISTORY_COUNT = Integer.getInteger("offpay.phoneHistories", 2);
  private static final int PHASE_STEP_COUNT = 50;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 2));
  @TempDir private Path root;
  private final List<PhoneHistory> histories = new ArrayList<>();

  private interface Phase {
    void runOn(PhoneHistory history) throws IOException;
  }

  @BeforeAll
  static void requireNodeModules() {
    TestBrowser.assumeProgram("node");
    assumeTrue(
        Boolean.parseBoolean(System.getenv("OFFPAY_REQUIRE_BROWSER"))
            || Files.exists(Path.of("../../node_modules")),
        "run npm ci first");
  }

  static LongStream listSeeds() {
    String[] range = System.getProperty("offpay.phoneSeeds", "1-1").split("-", 2);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @AfterEach
  void closeHistories() {
    histories.forEach(PhoneHistory::close);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void synchronize_afterRandomFaultsAndRestores_everyPhoneEqualsTheBank(long seed)
      throws Exception {
    Random random = new Random(seed);
    for (int index = 0; index < HISTORY_COUNT; index++) {
      histories.add(new PhoneHistory(test, "h" + index + "-", random.nextLong()));
    }
    runPhase(history -> history.runSteps(PHASE_STEP_COUNT));
    Path backup = root.resolve("backup");
    BackupWriter.writeBackup(test.getCluster().getAdmin(), backup);
    histories.forEach(PhoneHistory::recordBackup);
    runPhase(history -> history.runSteps(PHASE_STEP_COUNT));
    runPhase(PhoneHistory::assertLoadCounts);

    test.restoreCluster(backup);
    runPhase(PhoneHistory::connectToRestoredBank);
    runPhase(history -> history.runSteps(PHASE_STEP_COUNT));

    // The rounds upload, file claims, refund what those paid, and read those refunds.
    runPhase(PhoneHistory::depositToAll);
    for (int round = 0; round < 4; round++) {
      runPhase(PhoneHistory::synchronizeAll);
      if (round < 2) {
        // It exits with 1 while a repeated refund awaits a payment that no phone has uploaded yet.
        tryCommand("bank", "claims", "pay", "--all", "--override-hold");
      }
    }
    runPhase(PhoneHistory::assertPhonesEqualBank);
    tryCommand("audit", "--full").requireSuccess();
  }

  private CommandResult tryCommand(String... words) {
    String cluster = "--cluster=" + test.getCluster().getDirectory().getPath();
    return CommandResult.runInProcess(
        Stream.concat(Stream.of(words), Stream.of(cluster)).toArray(String[]::new));
  }

  private void runPhase(Phase phase) throws Exception {
    Threads.callConcurrently(
        histories.size(),
        index -> {
          try {
            phase.runOn(histories.get(index));
          } catch (AssertionError e) {
            throw new AssertionError(
                e.getMessage() + "\nafter these steps:\n" + histories.get(index).formatSteps(), e);
          }
          return null;
        });
  }
}
