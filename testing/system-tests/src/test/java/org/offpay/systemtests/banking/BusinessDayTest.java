package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.LongSummaryStatistics;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.DayClosing;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.wallet.Balance;
import org.offpay.client.BankCalls;
import org.offpay.io.FileIo;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Two business days of a merchant, from their close to her payouts and statements. */
class BusinessDayTest {
  /** Its date is always before that of {@link #EAST}, so two days can end within seconds. */
  static final ZoneId WEST = ZoneId.of("Pacific/Pago_Pago");

  static final ZoneId EAST = ZoneId.of("Pacific/Kiritimati");

  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @TempDir private Path directory;
  private SampleWallet merchant;
  private SampleWallet fees;
  private SamplePayer payer;

  @Test
  void closeDay_twoDays_reportsAndPaysEachEventOnce() throws Exception {
    merchant = cluster.createNamedWallet("+254 <Chai> & Co");
    fees = cluster.test.createWallet(2);
    payer = cluster.test.createPayer(0);
    SampleWallet frozen = cluster.test.createWallet(1);
    Path merchantFile =
        Files.writeString(
            directory.resolve("merchants.csv"), "wallet_reference\n" + merchant.name() + "\n");
    cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(merchant.id(), 5, "float")));
    Payment first = cluster.settlePayment(payer, 0, merchant, 1_000);
    Payment second = cluster.settlePayment(cluster.test.createPayer(1), 0, merchant, 700);
    cluster.settlePayment(payer, 1, frozen, 90);
    cluster.settlePayment(payer, 2, payer.wallet(), 11);
    cluster.refundPayment(merchant, SharedCluster.createRefund(first, 100));
    cluster.callBank(BankCalls.chargeBack(ChargebackRequest.of(second, 200, "dispute")));
    cluster.callBank(
        BankCalls.transferFunds(
            TransferRequest.of(merchant.id(), fees.id(), 30, "fee").withNarrative("Gebühr <2%>")));
    ZonedDateTime firstCutOff = waitUntilNextCutOff(cluster.test, WEST);
    cluster.settlePayment(payer, 3, merchant, 40);
    cluster.refundPayment(merchant, SharedCluster.createRefund(first, 300));
    ZonedDateTime secondCutOff = waitUntilNextCutOff(cluster.test, EAST);
    cluster.runOffpay("bank freeze", frozen.name()).requireSuccess();

    assertThat(cluster.runOffpay("bank day close", firstCutOff.toLocalDate()).requireFailure())
        .contains("zone is required");
    BusinessDay firstDay = closeDay(firstCutOff, fees.id());
    BusinessDay secondDay = closeDay(secondCutOff, null);

    checkRepeatedCloses(firstDay, secondDay);
    assertThat(
            cluster
                .runOffpay("bank day report", firstDay.date(), "--camt053", directory)
                .requireSuccess()
                .lines()
                .skip(1))
        .containsExactlyInAnyOrder(
            merchant.id() + ",\"'+254 <Chai> & Co\",EUR,2,17.00,0.00,1.00,2.00,0.30,13.70,13.75",
            frozen.id() + ",\"" + frozen.name() + "\",EUR,1,0.90,0.00,0.00,0.00,0.00,0.90,0.90");
    assertThat(
            cluster
                .runOffpay("bank day report", secondDay.date(), "--merchants", merchantFile)
                .requireSuccess())
        .contains(",EUR,1,0.40,0.00,3.00,0.00,0.00,-2.60,11.15");
    Files.writeString(merchantFile, "wallet_reference\n");
    assertThat(
            cluster
                .runOffpay("bank day pay", firstDay.date(), "--merchants", merchantFile)
                .requireFailure())
        .contains("no rows");
    checkStatement(firstDay);
    checkPayouts(firstDay, frozen);
    checkCalendarStatement();
    cluster.runOffpay("audit --full").requireSuccess();
  }

  private void checkRepeatedCloses(BusinessDay firstDay, BusinessDay secondDay) throws IOException {
    assertThat(secondDay.startCursor()).isEqualTo(firstDay.endCursor());
    assertThat(
            cluster.callBank(BankCalls.closeDay(new DayClosing(firstDay.date(), null, null, null))))
        .isEqualTo(firstDay);
    for (DayClosing other :
        List.of(
            new DayClosing(firstDay.date(), "UTC", null, null),
            new DayClosing("2020-01-01", null, null, null))) {
      assertRefused(
          ErrorCode.REFERENCE_CONFLICT, () -> cluster.callBank(BankCalls.closeDay(other)));
    }
    assertThat(
            cluster
                .runOffpay("bank day close", LocalDate.parse(secondDay.date()).plusDays(1))
                .requireFailure())
        .contains("the day ends at");
    assertThat(cluster.callBank(BankCalls.listDays()).days()).containsExactly(secondDay, firstDay);
  }

  private void checkStatement(BusinessDay day) throws Exception {
    String date = day.date().replace("-", "");
    Path file = directory.resolve(String.join("-", merchant.id().toString(), date, "1.xml"));
    assertThat(
            evaluateXpath(
                file,
                "concat(//Bal[Tp//Cd='OPBD']/Amt, ' ', //Bal[Tp//Cd='CLBD']/Amt, ' ', count(//Ntry))"))
        .isEqualTo("0.00 13.75 6");
    assertThat(evaluateXpath(file, "round(100 * sum(//Ntry[CdtDbtInd='DBIT']/Amt))"))
        .isEqualTo("330");
    assertThat(
            evaluateXpath(
                file,
                "concat(//Ownr/Nm, '|', //Ustrd, '|', //Ntry[.//Cd='chargeback']//EndToEndId)"))
        .isEqualTo("+254 <Chai> & Co|Gebühr <2%>|dispute");
  }

  private void checkPayouts(BusinessDay day, SampleWallet frozen) throws IOException {
    CommandResult dryRun = cluster.runOffpay("bank day pay --all --dry-run", day.date());
    dryRun.requireFailure();
    assertThat(dryRun.output())
        .contains(
            "11.15,payout-" + day.date() + ",due,\"the balance does not cover 13.70 EUR",
            "not_paid,\"the wallet is frozen");
    assertThat(cluster.readBalance(merchant)).isEqualTo(11_15);

    assertThat(cluster.runOffpay("bank day pay --all", day.date()).output())
        .isEqualTo(dryRun.output().replace(",due,", ",paid,"));
    cluster.runOffpay("bank activate", frozen.name()).requireSuccess();
    cluster.settlePayment(payer, 4, merchant, 5_000);

    assertThat(cluster.runOffpay("bank day pay --all", day.date()).requireSuccess())
        .contains(
            "11.15,payout-" + day.date() + ",already_paid", "0.90,payout-" + day.date() + ",paid");
    assertThat(
            List.of(
                cluster.readBalance(merchant),
                cluster.readBalance(frozen),
                cluster.readBalance(fees)))
        .containsExactly(5_000L, 0L, 30L);
  }

  /** The payer's load and unload change no funds, and so are no entries. */
  private void checkCalendarStatement() throws Exception {
    Path output = directory.resolve("payer");
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    cluster
        .runOffpay(
            "bank camt053",
            payer.wallet().name(),
            output,
            "--from",
            today.minusDays(1),
            "--to",
            today.plusDays(1))
        .requireSuccess();
    Balance funds = cluster.test.getBank().readBalance(payer.wallet());

    assertThat(
            evaluateXpath(
                FileIo.listDirectory(output).get(0),
                "concat(round(100 * //Bal[Tp//Cd='CLBD']/Amt), ' ', count(//Ntry), ' ', //Cdtr//Nm)"))
        .isEqualTo((funds.balance() + funds.escrow()) + " 7 +254 <Chai> & Co");
  }

  private static BusinessDay closeDay(ZonedDateTime cutOff, WalletId feeWallet) throws IOException {
    return cluster.callBank(
        BankCalls.closeDay(
            new DayClosing(
                cutOff.toLocalDate().toString(),
                cutOff.getZone().getId(),
                cutOff.toLocalTime().toString(),
                feeWallet)));
  }

  /** Returns a time that follows every event so far, once all shards have passed it. */
  static ZonedDateTime waitUntilNextCutOff(TestCluster test, ZoneId zone) throws IOException {
    ZonedDateTime next =
        Instant.ofEpochMilli(readShardTimes(test).getMax())
            .truncatedTo(ChronoUnit.SECONDS)
            .plusSeconds(1)
            .atZone(zone);
    ZonedDateTime cutOff = next.toLocalTime().toSecondOfDay() == 0 ? next.plusSeconds(1) : next;
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(readShardTimes(test).getMin())
                .isGreaterThanOrEqualTo(cutOff.toInstant().toEpochMilli()));
    return cutOff;
  }

  private static LongSummaryStatistics readShardTimes(TestCluster test) throws IOException {
    return test.getBank().takeSnapshot().shards().stream()
        .mapToLong(Snapshot.ShardCut::timeMillis)
        .summaryStatistics();
  }

  private static String evaluateXpath(Path file, String expression) throws Exception {
    return XPathFactory.newInstance()
        .newXPath()
        .evaluate(
            expression,
            DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(file.toFile()));
  }
}
