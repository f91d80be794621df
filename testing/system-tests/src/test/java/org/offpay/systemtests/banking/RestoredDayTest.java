package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.day.DayClosing;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Payouts of business days around a restore. */
class RestoredDayTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @TempDir private Path directory;

  @Test
  void payDay_restoreLostItsPayouts_withdrawsNothingUntilTheyAreRepeated() throws IOException {
    SampleWallet merchant = test.createWallet(0);
    SamplePayer payer = test.createPayer(0);
    test.settlePayment(payer.createPayment(0, merchant, 10_00));
    Path backup = directory.resolve("backup");
    BackupWriter.writeBackup(test.getCluster().getAdmin(), backup);
    SamplePayment lostSale = payer.createPayment(1, merchant, 7_00);
    test.settlePayment(lostSale);
    DayClosing day = closeDayNow(BusinessDayTest.WEST);
    String payouts = test.runCommand("bank", "day", "pay", day.date(), "--all");
    assertThat(payouts).contains("17.00,payout-" + day.date() + ",paid");

    test.restoreCluster(backup);
    test.getBank().getBankApi().execute(BankCalls.closeDay(day));

    for (String option : new String[] {"--dry-run", "--sweep"}) {
      CommandResult refused = test.tryCommand("bank", "day", "pay", day.date(), "--all", option);
      refused.requireFailure();
      assertThat(refused.output()).contains(",not_paid,", "repeat-payouts");
    }
    assertThat(test.getBank().readBalance(merchant).balance()).isEqualTo(10_00);

    Path merchants =
        Files.writeString(
            directory.resolve("merchants.csv"), "wallet_reference\n" + merchant.name() + "\n");
    depositCash(merchant, 2_00);
    String nextDate = closeDayNow(BusinessDayTest.EAST).date();
    String[] sweep = {"bank", "day", "pay", nextDate, "--sweep", "--merchants=" + merchants};
    assertNotPaid(test.tryCommand(sweep), "repeat-payouts");

    String file = Files.writeString(directory.resolve("payouts.csv"), payouts).toString();
    assertThat(test.tryCommand("bank", "day", "repeat-payouts", file).requireFailure())
        .contains("1 payouts are open");
    assertNotPaid(test.tryCommand(sweep), "withdrawal payout-" + day.date() + " is open");
    assertThat(test.getBank().readBalance(merchant).balance()).isEqualTo(12_00);

    test.settlePayment(lostSale);
    test.runCommand("bank", "day", "repeat-payouts", file, file);
    assertThat(test.runCommand("bank", "day", "pay", day.date(), "--all"))
        .contains("17.00,payout-" + day.date() + ",already_paid");
    assertThat(test.runCommand(sweep)).contains(",2.00,payout-" + nextDate + ",paid");
    assertThat(test.getBank().readBalance(merchant).balance()).isZero();
  }

  @Test
  void payDay_netIncludesSaleThatWasPaidBeforeTheRestore_isNotPaid() throws IOException {
    SampleWallet merchant = test.createWallet(0);
    depositCash(merchant, 50_00);
    SamplePayment sale = test.createPayer(0).createPayment(0, merchant, 7_00);
    Path backup = directory.resolve("backup");
    BackupWriter.writeBackup(test.getCluster().getAdmin(), backup);
    test.settlePayment(sale);
    String payouts =
        test.runCommand("bank", "day", "pay", closeDayNow(BusinessDayTest.WEST).date(), "--all");

    test.restoreCluster(backup);
    test.runCommand(
        "bank",
        "day",
        "repeat-payouts",
        Files.writeString(directory.resolve("payouts.csv"), payouts).toString());
    test.settlePayment(sale);

    assertNotPaid(
        test.tryCommand("bank", "day", "pay", closeDayNow(BusinessDayTest.EAST).date(), "--all"),
        "--sweep");
    assertThat(test.getBank().readBalance(merchant).balance()).isEqualTo(50_00);
  }

  private static void assertNotPaid(CommandResult result, String expectedCause) {
    result.requireFailure();
    assertThat(result.output()).contains(",not_paid,", expectedCause);
  }

  private void depositCash(SampleWallet wallet, long amount) throws IOException {
    test.getBank()
        .getBankApi()
        .execute(BankCalls.depositFunds(TransactionRequest.of(wallet.id(), amount, "cash")));
  }

  private DayClosing closeDayNow(ZoneId zone) throws IOException {
    ZonedDateTime cutOff = BusinessDayTest.waitUntilNextCutOff(test, zone);
    DayClosing closing =
        new DayClosing(
            cutOff.toLocalDate().toString(), zone.getId(), cutOff.toLocalTime().toString(), null);
    test.getBank().getBankApi().execute(BankCalls.closeDay(closing));
    return closing;
  }
}
