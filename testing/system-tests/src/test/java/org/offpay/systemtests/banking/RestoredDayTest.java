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
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Payouts of business days around a restore. */
class RestoredDayTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @TempDir private Path directory;

  @Test
  void payDay_restoreLostItsPayouts_withdrawsNothingUntilTheyAreImported() throws IOException {
    SampleWallet merchant = test.createWallet(0);
    SamplePayer payer = test.createPayer(0);
    test.settlePayment(payer.createPayment(0, merchant, 10_00));
    Path backup = directory.resolve("backup");
    BackupWriter.writeBackup(test.getCluster().getAdmin(), backup);
    test.settlePayment(payer.createPayment(1, merchant, 7_00));
    DayClosing day = closeDayNow(BusinessDayTest.WEST);
    String payouts = test.runCommand("bank", "day", "pay", day.date(), "--all");
    assertThat(payouts).contains("17.00,payout-" + day.date() + ",paid");

    test.restoreCluster(backup);
    test.getBank().getBankApi().execute(BankCalls.closeDay(day));

    for (String option : new String[] {"--dry-run", "--sweep"}) {
      CommandResult refused = test.tryCommand("bank", "day", "pay", day.date(), "--all", option);
      refused.requireFailure();
      assertThat(refused.output()).contains(",not_paid,", "import-payouts");
    }
    assertThat(test.getBank().readBalance(merchant).balance()).isEqualTo(10_00);

    test.getBank()
        .getBankApi()
        .execute(BankCalls.depositFunds(TransactionRequest.of(merchant.id(), 9_00, "cash")));
    Path file = Files.writeString(directory.resolve("payouts.csv"), payouts);
    test.runCommand(
        "bank",
        "import-payouts",
        file.toString(),
        "--shared-references",
        "--ignore-unknown-columns");
    assertThat(test.runCommand("bank", "day", "pay", day.date(), "--all"))
        .contains("17.00,payout-" + day.date() + ",already_paid");

    Path merchants =
        Files.writeString(
            directory.resolve("merchants.csv"), "wallet_reference\n" + merchant.name() + "\n");
    DayClosing nextDay = closeDayNow(BusinessDayTest.EAST);
    assertThat(
            test.runCommand(
                "bank", "day", "pay", nextDay.date(), "--sweep", "--merchants=" + merchants))
        .contains(",2.00,payout-" + nextDay.date() + ",paid");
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
