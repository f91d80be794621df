package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.systemtests.support.CommandResult;

/** Files that would create money if they were read naively. */
class CsvImportTest {
  private static final String WALLET_HEADER = "external_reference,display_name,opening_balance";
  private static final String DEPOSIT_HEADER = "wallet_reference,amount,deposit_reference";

  private static final String PAYOUT_HEADER = "wallet_reference,amount,payout_reference";

  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @TempDir Path directory;
  private long initialTotal;

  @BeforeEach
  void recordTotal() throws IOException {
    initialTotal = cluster.test.getBank().takeSnapshot().balanceTotal();
  }

  @Test
  void importWallets_rowIsSumOfOthers_needsMatchingControlTotal() throws IOException {
    Path file = writeFile(WALLET_HEADER, "T-1,Ann,100.00", "T-2,Ben,50.00", "Z9,2,150.00");

    assertThat(cluster.runOffpay("bank import-wallets", file).requireFailure())
        .contains("line 4: the amount is the sum", "--expected-total");
    assertThat(cluster.runOffpay("bank import-wallets --expected-total=150", file).requireFailure())
        .contains("add up to 300.00 EUR");
    assertCredited(0);

    cluster.runOffpay("bank import-wallets --expected-total=300", file).requireSuccess();
    assertCredited(30_000);
  }

  @Test
  void importDeposits_subtotalLooksLikeARealRow_creditsNothing() throws IOException {
    registerWallet("round");
    Path file =
        writeFile(DEPOSIT_HEADER, "round,10,d-0", "round,20,d-1", "round,30,d-2", "round,70,d-3");

    assertThat(cluster.runOffpay("bank import-deposits", file).requireFailure())
        .contains("line 4: the amount is the sum", "add up to 130.00 EUR");
    assertCredited(0);
  }

  @Test
  void import_oneReferenceForTwoWallets_needsSharedReferences() throws IOException {
    registerWallet("first");
    registerWallet("second");
    Path deposits = writeFile(DEPOSIT_HEADER, "first,10,UTR-1", "second,11,UTR-1");
    Path payouts = writeFile(PAYOUT_HEADER, "first,1,UTR-2", "second,2,UTR-2");

    assertThat(
            cluster
                .runOffpay("bank import-deposits --expected-total=21", deposits)
                .requireFailure())
        .contains("line 3: reference 'UTR-1' is also on line 2");
    assertCredited(0);
    cluster.runOffpay("bank import-deposits --shared-references", deposits).requireSuccess();
    assertThat(cluster.runOffpay("bank import-payouts", payouts).requireFailure())
        .contains("line 3: reference 'UTR-2' is also on line 2");
    assertCredited(2_100);
  }

  @Test
  void importDeposits_foreignCurrency_isRefusedDespiteOptions() throws IOException {
    registerWallet("fx");
    Path file =
        writeFile(
            DEPOSIT_HEADER + ",Currency", "fx,100,a,USD", "fx,5000,b,JPY", "fx,7,c,eur", "fx,8,d,");

    assertThat(
            cluster
                .runOffpay("bank import-deposits --ignore-unknown-columns", file)
                .requireFailure())
        .contains("line 2: currency must be EUR", "line 3: currency", "line 5: currency")
        .doesNotContain("line 4");
    assertCredited(0);
  }

  @Test
  void importDeposits_unreadColumns_mustEachBeNamed() throws IOException {
    registerWallet("dc");
    Path file =
        writeFile(DEPOSIT_HEADER + ",,status,unused", "dc,1,a,CR,BOOKED,", "dc,2,b,DR,REVERSED,");

    assertThat(cluster.runOffpay("bank import-deposits", file).requireFailure())
        .contains("--ignore-column '#4'", "--ignore-column 'status'")
        .doesNotContain("unused");
    cluster.runOffpay("bank import-deposits --ignore-column=status", file).requireFailure();
    assertCredited(0);

    cluster
        .runOffpay("bank import-deposits --ignore-column=Status --ignore-column=#4", file)
        .requireSuccess();
    assertCredited(300);
  }

  @Test
  void importWallets_balanceOfWalletInUse_isNotCreditedAgain() throws IOException {
    cluster.callBank(
        BankCalls.depositFunds(TransactionRequest.of(registerWallet("bob"), 18_150, "salary")));
    registerWallet("interrupted");

    Path export = writeFile("external_reference,name,balance", "bob,bob,181.50");
    assertThat(cluster.runOffpay("bank import-wallets", export).requireFailure())
        .contains("would ignore the column 'balance'");
    Path renamed = writeFile(WALLET_HEADER, "bob,bob,181.50", "interrupted,interrupted,1");
    assertThat(cluster.runOffpay("bank import-wallets", renamed).requireFailure())
        .contains("line 2", "already in use")
        .doesNotContain("line 3");
    assertCredited(18_150 + 100);
  }

  @Test
  void importDeposits_walletRegisteredAfterFirstRun_isCreditedBySecond() throws IOException {
    Path file = writeFile(DEPOSIT_HEADER, "late,4,a");
    assertThat(cluster.runOffpay("bank import-deposits", file).requireFailure())
        .contains("line 2: not_found");

    registerWallet("late");
    cluster.runOffpay("bank import-deposits", file).requireSuccess();
    assertCredited(400);
  }

  @Test
  void dryRun_severalKindsOfBadRow_reportsAllInOneRun() throws IOException {
    cluster.callBank(
        BankCalls.depositFunds(TransactionRequest.of(registerWallet("dry"), 500, "used")));
    Path file =
        writeFile(
            DEPOSIT_HEADER,
            "absent,10,a",
            "dry,99,used",
            "dry,-1,b",
            "dry,1,c,surplus",
            "#REF!,3,d",
            "dry,4,e",
            "dry,4,e");

    assertThat(cluster.runOffpay("bank import-deposits --dry-run", file).requireFailure())
        .contains(
            "line 2: not_found",
            "line 3: reference_conflict",
            "line 4: amount '-1'",
            "line 5: the row has more cells",
            "line 6: wallet_reference '#REF!'",
            "line 8: deposit 'e' to 'dry' is also on line 7");
    Path renamed = writeFile(WALLET_HEADER, "dry,Another name,");
    assertThat(cluster.runOffpay("bank import-wallets --dry-run", renamed).requireFailure())
        .contains("line 2: reference_conflict", "would refuse 1 of the rows");
    assertCredited(500);
  }

  @Test
  void dryRun_partlyImportedFile_predictsTheSummary() throws IOException {
    cluster.runOffpay("bank import-wallets", writeFile(WALLET_HEADER, "p1,p1,5")).requireSuccess();
    registerWallet("p2");
    Path file = writeFile(WALLET_HEADER, "p1,p1,5", "p2,p2,7", "Total,Fuel station,11", "p4,p4,");

    var predicted = (ObjectNode) cluster.runOffpayJson("bank import-wallets --dry-run", file);
    assertCredited(500);
    var actual = cluster.runOffpayJson("bank import-wallets", file);

    assertThat(actual).isEqualTo(predicted.put("dry_run", false));
    assertThat(actual.get("new_wallet_count").asLong()).isEqualTo(2);
    assertCredited(2_300);
  }

  @Test
  void importPayouts_unsafeFiles_withdrawNothing() throws IOException {
    String name = cluster.createFundedWallet(0, 10_000).name();
    Path payouts =
        writeFile(
            PAYOUT_HEADER + ",currency,status",
            name + ",1,a,EUR,",
            name + ",2,b,USD,CANCELLED",
            name + ",2,c,EUR,",
            name + ",3,total,EUR,");

    assertThat(cluster.runOffpay("bank import-payouts", payouts).requireFailure())
        .contains(
            "line 3: currency must be EUR",
            "line 5: the amount is the sum",
            "--ignore-column 'status'");
    assertThat(
            cluster
                .runOffpay("bank import-payouts", writeFile(DEPOSIT_HEADER, name + ",1,a"))
                .requireFailure())
        .contains("payout_reference");
    assertThat(
            cluster
                .runOffpay("bank import-deposits", writeFile(PAYOUT_HEADER, name + ",1,a"))
                .requireFailure())
        .contains("deposit_reference");
    assertCredited(10_000);
  }

  @Test
  void importPayouts_runAgainAfterFunding_paysEachRowOnceAndKeepsRefusals() throws IOException {
    SampleWallet stall = cluster.createFundedWallet(1, 1_000);
    SampleWallet frozen = cluster.createFundedWallet(2, 1_000);
    cluster.callBank(
        BankCalls.changeStatus(frozen.id(), new StatusChange(AccountStatus.FROZEN, "theft")));
    String name = stall.name();
    Path file =
        writeFile(
            PAYOUT_HEADER,
            name + ",6,a",
            name + ",6,b",
            frozen.name() + ",1,c",
            "unregistered,2,d",
            name + ",10,funding");

    CommandResult predicted = cluster.runOffpay("bank import-payouts --json --dry-run", file);
    assertCredited(2_000);
    CommandResult actual = cluster.runOffpay("bank import-payouts --json", file);

    for (CommandResult result : List.of(predicted, actual)) {
      assertThat(result.requireFailure())
          .containsOnlyOnce("insufficient_funds")
          .contains("line 4: wallet_frozen", "line 5: not_found", "line 6: reference_conflict");
    }
    assertThat(actual.output())
        .contains("\"new_payout_total\" : 600")
        .isEqualTo(predicted.output().replace("true", "false"));
    cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(stall.id(), 5_000, "more")));
    assertThat(cluster.runOffpay("bank import-payouts", file).output())
        .containsPattern("New payouts +0 ")
        .containsPattern("Refused rows +4");
    assertCredited(2_000 - 600 + 5_000);
  }

  @Test
  void enrolmentCodes_fileOfImportedWallets_writesAWorkingCodeForEach() throws IOException {
    List<String> lines = new ArrayList<>(List.of("external_reference;display_name"));
    IntStream.range(0, 4_100).forEach(index -> lines.add("visitor-" + index + ";Visitor " + index));
    cluster
        .runOffpay("bank import-wallets", writeFile(lines.toArray(String[]::new)))
        .requireSuccess();
    lines.addAll(
        1, List.of(cluster.test.createWallet(0).name() + ";Enrolled", "no-visitor;Unknown"));
    Path input = writeFile(lines.toArray(String[]::new));
    Path output = directory.resolve("codes.csv");

    assertThat(
            cluster
                .runOffpay("bank enrolment-codes --lifetime=14d --output", output, input)
                .requireFailure())
        .contains("line 2: already_enrolled", "line 3: not_found");

    List<String> rows = Files.readAllLines(output);
    assertThat(rows).hasSize(4_101).last().asString().startsWith("\"visitor-4099\",");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output)))
        .isEqualTo("rw-------");
    assertThat(
            cluster
                .publicApi
                .execute(
                    PublicCalls.enrolWallet(
                        rows.get(4_100).split(",", -1)[2],
                        WalletKey.of(SharedCluster.generateKey())))
                .displayName())
        .isEqualTo("Visitor 4099");
    assertThat(cluster.runOffpay("bank enrolment-codes --output", output, input).requireFailure())
        .contains("already exists");
  }

  @Test
  void importDeposits_rowAboveHeaderOrForeignSymbolInIt_appliesNothing() throws IOException {
    registerWallet("sorted");
    assertThat(
            cluster
                .runOffpay(
                    "bank import-deposits",
                    writeFile("sorted,1,a", "sorted,$1.250,c", DEPOSIT_HEADER, "sorted,2,b"))
                .requireFailure())
        .contains("line 1: the row has an amount", "line 2: the row has an amount");
    assertThat(
            cluster
                .runOffpay(
                    "bank import-deposits",
                    writeFile("wallet_reference,Amount ($),deposit_reference", "sorted,2,b"))
                .requireFailure())
        .contains("currency must be EUR");
    assertCredited(0);
    cluster
        .runOffpay(
            "bank import-deposits",
            writeFile(
                "Deposits,2027", "wallet_reference,Amount (€),deposit_reference", "sorted,2,b"))
        .requireSuccess();
    assertCredited(200);
  }

  @Test
  void import_referencesThatWereAppliedInAnySpelling_appliesNothingAgain() throws IOException {
    String name = "Mu\u0308ller";
    WalletId wallet =
        cluster.callBank(BankCalls.registerWallet(new Registration(name, "", null))).wallet();
    for (String reference : List.of("TX-1  ", "U\u0308-2", "Ü-3")) {
      cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(wallet, 100, reference)));
    }
    Path file =
        writeFile(DEPOSIT_HEADER, name + ",1,TX-1  ", name + ",1,U\u0308-2", name + ",1,U\u0308-3");

    assertThat(
            cluster
                .runOffpayJson("bank import-wallets", writeFile("external_reference", name))
                .get("new_wallet_count")
                .asLong())
        .isZero();
    assertThat(cluster.runOffpay("bank import-deposits", file).requireFailure())
        .contains("line 2", "--padded-references");
    cluster.runOffpay("bank import-deposits --padded-references=keep", file).requireSuccess();
    assertCredited(300);
  }

  @Test
  void importDeposits_walletsEqualInNfcAndSpacedSeparators_creditsEachRowOnce() throws IOException {
    for (String name : List.of("神", "\ufa19")) {
      cluster.callBank(BankCalls.registerWallet(new Registration(name, "", null)));
    }
    cluster.callBank(BankCalls.depositFunds(new TransactionRequest(null, "神", 100, "may  ")));
    Path file = writeFile(DEPOSIT_HEADER.replace(",", ", "), "神, 1, may  ", "\ufa19, 1, may  ");

    cluster
        .runOffpay(
            "bank import-deposits --padded-references=keep --expected-total=2 --shared-references",
            file)
        .requireSuccess();

    assertCredited(200);
  }

  private void assertCredited(long expectedAmount) throws IOException {
    assertThat(cluster.test.getBank().takeSnapshot().balanceTotal() - initialTotal)
        .isEqualTo(expectedAmount);
  }

  private static WalletId registerWallet(String reference) throws IOException {
    return cluster
        .callBank(BankCalls.registerWallet(new Registration(reference, reference, null)))
        .wallet();
  }

  private Path writeFile(String... lines) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "import", ".csv"), String.join("\n", lines));
  }
}
