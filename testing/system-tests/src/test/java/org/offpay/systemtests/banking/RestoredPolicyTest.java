package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;

/** The backup predates the first policy update and the first deposit. */
class RestoredPolicyTest {
  private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(1, 1);

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static GatewayClients gateways;
  private static ApiClient bank;

  @BeforeAll
  static void restoreEmptyLedger() throws IOException {
    try (LocalCluster original = LocalCluster.start(OPTIONS)) {
      BackupWriter.writeBackup(original.getAdmin(), directory.resolve("backup"));
      original.getServers().stopAll();
      cluster = LocalCluster.start(OPTIONS, Restores.of(directory.resolve("backup"), original));
    }
    gateways = GatewayClients.load(cluster.getDirectory().configFile());
    bank = gateways.createBankClient().withRetryTimeout(TestCluster.TIMEOUT);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster closedCluster = cluster;
        ApiClient closedBank = bank) {
      cluster.getServers().checkNoCrash();
    }
  }

  @Test
  void updatePolicy_repeatedAndNew_appliesTheLatestRepetitionUntilANewUpdate() throws IOException {
    assertLostCurrencyReturnsAfterDeposits();
    Policy yen = bank.execute(BankCalls.getPolicy()).policy();
    assertUpdateConflicts(0, Policy.DEFAULT);

    runBankCommand("policy", "--retention=1s", "--former-version=2").requireSuccess();
    bank.execute(BankCalls.updatePolicy(2, yen));
    VersionedPolicy repeated = bank.execute(BankCalls.updatePolicy(4, yen.withRetentionMillis(4)));
    assertUpdateConflicts(3, yen);
    assertThat(bank.execute(BankCalls.updatePolicy(2, yen))).isEqualTo(repeated);
    assertThat(bank.execute(BankCalls.getPolicy())).isEqualTo(repeated);

    bank.execute(BankCalls.updatePolicy(repeated.version(), yen.withRetentionMillis(9)));

    assertUpdateConflicts(5, yen);
    assertUpdateConflicts(50, yen);
    assertThat(bank.execute(BankCalls.getPolicy()).policy().retentionMillis()).isEqualTo(9);
  }

  /** It shares the cluster, and must precede the repeated updates. */
  private static void assertLostCurrencyReturnsAfterDeposits() throws IOException {
    String file =
        Files.writeString(
                directory.resolve("wallets.csv"), "external_reference,opening_balance\nada,5000")
            .toString();
    runBankCommand("register", "bob").requireSuccess();
    bank.execute(BankCalls.depositFunds(new TransactionRequest(null, "bob", 700, "d-0")));
    assertThat(runBankCommand("import-wallets", file).requireFailure())
        .contains("currency may have been lost");
    assertThat(runBankCommand("deposit", "--reference=d-1", "bob", "5").requireFailure())
        .contains("currency may have been lost");
    try (ApiClient phone = gateways.createPublicClient().withRetryTimeout(Duration.ZERO)) {
      assertRefused(ErrorCode.UNAVAILABLE, () -> phone.execute(PublicCalls.getKeys()));
    }

    // The repetition of an earlier restore's confirmation acts like a new one.
    runBankCommand(
            "policy", "--currency=JPY", "--minor-unit-digits=0", "--former-version=3000000000")
        .requireSuccess();
    runBankCommand("import-wallets", file).requireSuccess();

    assertThat(bank.execute(BankCalls.findWallet("ada", Consistency.STRONG)).funds().balance())
        .isEqualTo(5_000);
    assertThat(runBankCommand("policy", "--currency=EUR", "--minor-unit-digits=2").requireFailure())
        .contains("the currency cannot change");
  }

  private static CommandResult runBankCommand(String... arguments) throws IOException {
    List<String> words = new ArrayList<>(List.of("bank"));
    words.addAll(List.of(arguments));
    words.add("--cluster=" + cluster.getDirectory().configFile());
    return CommandResult.runInProcess(words.toArray(String[]::new));
  }

  private static void assertUpdateConflicts(long lostVersion, Policy policy) {
    Policy lost = policy.withRetentionMillis(lostVersion);
    assertRefused(
        ErrorCode.VERSION_CONFLICT, () -> bank.execute(BankCalls.updatePolicy(lostVersion, lost)));
  }
}
