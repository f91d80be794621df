package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.ErrorCode;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.TestCluster;

/** The backup predates the first policy update and the first deposit. */
class RestoredPolicyTest {
  @RegisterExtension
  static final SharedCluster cluster =
      new SharedCluster(new TestCluster(new LocalClusterOptions(1, 1)));

  @TempDir private static Path directory;

  @BeforeAll
  static void restoreEmptyLedger() throws IOException {
    cluster.runOffpay("backup create", directory.resolve("backup")).requireSuccess();
    cluster.restoreCluster(directory.resolve("backup"));
  }

  @Test
  void updatePolicy_repeatedAndNew_appliesTheLatestRepetitionUntilANewUpdate() throws IOException {
    cluster.callBank(BankCalls.updatePolicy(2, Policy.DEFAULT.withRetentionMillis(2)));
    assertUpdateConflicts(1);
    VersionedPolicy current = cluster.callBank(BankCalls.getPolicy());
    assertThat(current.policy().retentionMillis()).isEqualTo(2);

    cluster.callBank(
        BankCalls.updatePolicy(current.version(), current.policy().withRetentionMillis(9)));

    assertUpdateConflicts(3);
    assertUpdateConflicts(50);
    assertThat(cluster.callBank(BankCalls.getPolicy()).policy().retentionMillis()).isEqualTo(9);
    assertLostCurrencyReturnsAfterDeposits();
  }

  /** It shares the cluster, and must follow the repeated updates. */
  private static void assertLostCurrencyReturnsAfterDeposits() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("wallets.csv"), "external_reference,opening_balance\nada,5000");
    String name = cluster.createFundedWallet(0, 700).name();
    assertThat(cluster.runOffpay("bank import-wallets", file).requireFailure())
        .contains("currency may have been lost");
    assertThat(cluster.runOffpay("bank deposit --reference=d-1", name, 5).requireFailure())
        .contains("currency may have been lost");

    cluster.runOffpay("bank policy --currency=JPY --minor-unit-digits=0").requireSuccess();
    cluster.runOffpay("bank import-wallets", file).requireSuccess();

    assertThat(cluster.runOffpayJson("bank show ada").at("/details/funds/balance").asLong())
        .isEqualTo(5_000);
    assertThat(
            cluster.runOffpay("bank policy --currency=EUR --minor-unit-digits=2").requireFailure())
        .contains("the currency cannot change");
    cluster.runOffpay("bank register bob").requireSuccess();
  }

  private static void assertUpdateConflicts(long lostVersion) {
    Policy lost = Policy.DEFAULT.withRetentionMillis(lostVersion);
    assertRefused(
        ErrorCode.VERSION_CONFLICT,
        () -> cluster.callBank(BankCalls.updatePolicy(lostVersion, lost)));
  }
}
