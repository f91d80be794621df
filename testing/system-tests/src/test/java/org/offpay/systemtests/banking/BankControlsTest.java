package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.ClosureRequest;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.client.BankCalls;
import org.offpay.cluster.tls.Role;
import org.offpay.ledger.api.command.AmendWallet;
import org.offpay.ledger.api.command.Amendment;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.CommandResult;

/** A second person, limits, and the life of an account, through the command line. */
class BankControlsTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @TempDir private Path directory;

  @Test
  void importDeposits_rowsAboveThreshold_waitForAnotherPerson() throws IOException {
    SampleWallet first = cluster.test.createWallet(0);
    SampleWallet second = cluster.test.createWallet(1);
    cluster.test.createClientDirectory("grace", Role.FUNDING, directory);
    runOffpay("bank policy --approval-threshold 5000 --max-deposit 9000");
    Path file =
        Files.writeString(
            directory.resolve("deposits.csv"),
            "wallet_reference,amount,deposit_reference\n%1$s,6000,a\n%2$s,7000,b\n%2$s,8000,c\n%1$s,5,d\n"
                .formatted(first.name(), second.name()));

    assertThat(failOffpay("bank import-deposits", file)).contains("3 of the rows are open");
    assertThat(failOffpay("bank deposit", first.name(), "9000.01", "--reference=typo"))
        .contains("max_deposit");
    assertThat(failOffpay("bank approvals approve", first.name(), "a")).contains("another person");
    runOffpay("bank approvals reject", second.name(), "c", "--reason=wrong customer");
    assertThat(runOffpay("bank approvals list")).contains("2 waiting, for 13");
    assertThat(
            runAsSecondPerson("--requested-by=operator", "--expected-total=21000").requireFailure())
        .contains("nothing was decided");
    assertThat(cluster.readBalance(second)).isZero();
    runAsSecondPerson("--requested-by=operator", "--expected-total=13000").requireSuccess();
    assertThat(failOffpay("bank transfer", second.name(), first.name(), "5500", "--reference=e"))
        .contains("approval_required");
    runAsSecondPerson(second.name(), "e").requireSuccess();

    assertThat(failOffpay("bank import-deposits", file))
        .contains(
            "operator has rejected this transaction: wrong customer", "refused 1 of the rows");
    assertThat(cluster.readBalance(first)).isEqualTo(11_505_00);
    assertThat(cluster.callBank(BankCalls.getStatement(second.id(), null, null, 10)).entries())
        .extracting("actor", "approver")
        .containsExactly(tuple("operator", "grace"), tuple("operator", "grace"));
    assertThat(failOffpay("bank close", first.name(), "--reference=sweep"))
        .contains("approval_required");
    runAsSecondPerson(first.name(), "sweep").requireSuccess();
    assertThat(runOffpay("bank close", first.name(), "--reference=sweep"))
        .contains("was already swept");
    runOffpay("audit --full");
  }

  @Test
  void importProfiles_tierWithLimits_appliesToTheNextLoadAndDeposit() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(1, 90_00);
    runOffpay("bank policy --profile Basic --profile-balance 100 --profile-payment 5");
    assertThat(runOffpay("bank policy --profile basic --profile-daily-load 30"))
        .contains("balance 100.00 EUR, escrow none, payment 5.00 EUR, daily load 30.00 EUR");
    // A program of release 0.7.0 sends no controls.
    cluster.changePolicy(policy -> policy.withControls(null));
    Path file = directory.resolve("tiers.csv");
    assertThat(
            failOffpay(
                "bank import-profiles",
                Files.writeString(
                    file, "wallet_reference,limit_profile\n" + wallet.name() + ",gold\n")))
        .contains("line 2", "[basic, default]");
    assertThat(failOffpay("bank set-profile", wallet.name(), "gold"))
        .contains("no limit profile named gold");

    runOffpay(
        "bank import-profiles",
        Files.writeString(file, "Profile;Reference\nBASIC;" + wallet.name() + "\n"));

    assertThat(
            cluster
                .callWallet(wallet, calls -> calls.issueAllowance(AllowanceRequest.of(30_00), 1))
                .signedAllowance()
                .allowance()
                .maxPaymentAmount())
        .isEqualTo(5_00);
    SharedCluster.assertRefused(
        ErrorCode.POLICY_VIOLATION,
        () -> cluster.callWallet(wallet, calls -> calls.issueAllowance(AllowanceRequest.of(1), 2)));
    assertThat(failOffpay("bank deposit", wallet.name(), "10.01", "--reference=over"))
        .contains("max_balance");
    runOffpay("bank set-profile", wallet.name(), "default");
    assertThat(failOffpay("bank deposit", wallet.name(), "10.01", "--reference=over"))
        .contains("max_balance");
    runOffpay("bank deposit", wallet.name(), "10.01", "--reference=again");
  }

  @Test
  void close_walletWithEscrowAndLateSale_sweepsEachAmountOnceAndIsErased() throws IOException {
    SamplePayer customer = cluster.createPayer(0, AllowanceRequest.of(10_00));
    SamplePayer other = cluster.createPayer(1, AllowanceRequest.of(10_00));
    SampleWallet wallet = customer.wallet();
    runOffpay("bank rename", wallet.name(), "Ada Lovelace");
    runOffpay("bank deposit", wallet.name(), "4", "--reference=cash", "--reason=Ada came in");
    assertThat(failOffpay("bank erase", wallet.name())).contains("not closed");

    assertThat(failOffpay("bank close", wallet.name(), "--reference=final"))
        .contains("10.00 EUR is still in escrow");
    assertThat(failOffpay("bank deposit", wallet.name(), "1", "--reference=late"))
        .contains("is closed");
    assertThat(
            failOffpay(
                "bank transfer",
                cluster.createFundedWallet(1, 1_00).name(),
                wallet.name(),
                "1",
                "--reference=late"))
        .contains("is closed");
    cluster.settlePayment(customer, 0, other.wallet(), 10_00);
    cluster.settlePayment(other, 0, wallet, 3_00);
    assertThat(runOffpay("bank close", wallet.name(), "--reference=final"))
        .contains("7.00 EUR is swept");
    cluster.settlePayment(other, 1, wallet, 2_00);
    assertThat(failOffpay("bank close", wallet.name(), "--reference=final"))
        .contains("2.00 EUR remains", "a new reference");
    assertThat(failOffpay("bank erase", wallet.name())).contains("still holds money");
    runOffpay("bank close", wallet.name(), "--reference=final-2");
    assertThat(runOffpay("bank show", wallet.name())).contains("Ada Lovelace");
    assertThat(runOffpay("bank erase", wallet.name())).contains("the feed still has");

    assertThat(runOffpay("bank show", wallet.id()))
        .contains("erased:")
        .doesNotContain("Ada", wallet.name());
    assertThat(runOffpay("bank statement", wallet.id())).contains("final-2").doesNotContain("Ada");
    assertThat(runOffpay("bank history", wallet.id()))
        .contains("name_change", "closure", "erasure");
    assertThat(runOffpay("bank deposit", wallet.name(), "4", "--reference=cash"))
        .contains("already applied");
    assertThat(failOffpay("bank register", wallet.name())).contains("erased");
    runOffpay("audit --full");
  }

  @Test
  void policy_higherThreshold_needsTheSameRequestFromAnotherOperator() throws IOException {
    cluster.test.createClientDirectory("alan", Role.OPERATOR, directory);
    runOffpay("bank policy --approval-threshold 4000");

    for (String threshold : List.of("none", "4000.01", "5000", "5000")) {
      assertThat(failOffpay("bank policy --approval-threshold", threshold))
          .contains("approval_required");
    }
    assertThat(setThresholdAsSecondPerson("none").requireFailure()).contains("other than alan");
    runOffpay("bank policy --max-escrow 8000");
    assertThat(failOffpay("bank policy --approval-threshold none")).contains("approval_required");
    assertThat(readApprovalThreshold()).isEqualTo(4_000_00);

    setThresholdAsSecondPerson("none").requireSuccess();
    assertThat(readApprovalThreshold()).isNull();
  }

  @Test
  void erase_restoreKeptOnlyTheStepOnTheHomeShard_erasesTheRegistration() throws IOException {
    LedgerClient ledger = cluster.test.getCluster().getAdmin().getLedger();
    RegisterWallet registration = new RegisterWallet("moved-customer", 1, "", null);
    WalletId wallet = ledger.callShard(0, registration).join().wallet();
    ledger.callHomeShard(wallet, new CreateWallet(wallet, registration)).join();
    Amendment closure = new Amendment("closure", null, null, null, true, 0);
    ledger.callHomeShard(wallet, new AmendWallet(wallet, closure)).join();
    ledger.callHomeShard(wallet, new EraseWallet(wallet, 0)).join();
    assertThat(ledger.callShard(0, registration).join().repeated()).isTrue();

    runOffpay("bank erase", wallet);

    assertThatThrownBy(() -> ledger.callShard(0, registration).join())
        .hasMessageContaining("belongs to an erased wallet");
  }

  private CommandResult setThresholdAsSecondPerson(String threshold) {
    return CommandResult.runInProcess(
        "bank", "policy", "--cluster=" + directory, "--approval-threshold=" + threshold);
  }

  private static @Nullable Long readApprovalThreshold() throws IOException {
    return cluster
        .callBank(BankCalls.getPolicy())
        .policy()
        .getEffectiveControls()
        .approvalThreshold();
  }

  private CommandResult runAsSecondPerson(String... arguments) {
    return CommandResult.runInProcess(
        Stream.concat(
                Stream.of("bank", "approvals", "approve", "--cluster=" + directory),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static String runOffpay(String command, Object... arguments) throws IOException {
    return cluster.runOffpay(command, arguments).requireSuccess();
  }

  private static String failOffpay(String command, Object... arguments) throws IOException {
    return cluster.runOffpay(command, arguments).requireFailure();
  }

  @Test
  void close_guaranteeWallet_isRefused() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(0, 5);
    cluster.changePolicy(policy -> policy.withGuarantee(new Guarantee(wallet.id(), 1, 1)));

    SharedCluster.assertRefused(
        ErrorCode.POLICY_VIOLATION,
        () ->
            cluster.callBank(
                BankCalls.closeWallet(wallet.id(), new ClosureRequest("final", null))));
    assertThat(cluster.callBank(BankCalls.getWalletSettings(wallet.id())).closedAtMillis())
        .isNull();
  }
}
