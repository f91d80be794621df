package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

class CoreBankingTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @TempDir Path directory;

  @Test
  void importWallets_runTwice_appliesEachRowOnce() throws IOException {
    Path file =
        writeFile(
            IntStream.range(0, 9_000)
                .mapToObj(index -> "customer-" + index + ";\"Müller; Söhne\";1.000,50\r\n")
                .collect(
                    Collectors.joining(
                        "",
                        "\ufeffCustomers\r\n\r\nExternal Reference;Name;Opening Balance\r\n",
                        ";;\r\n")));
    Snapshot before = cluster.test.getBank().takeSnapshot();

    assertThat(
            cluster.runOffpayJson("bank import-wallets --dry-run", file).get("file_total").asLong())
        .isEqualTo(9_000 * 100_050L);
    assertThat(cluster.test.getBank().takeSnapshot().walletCount()).isEqualTo(before.walletCount());
    cluster.runOffpay("bank import-wallets", file).requireSuccess();
    assertThat(cluster.runOffpayJson("bank import-wallets", file).get("new_deposit_count").asLong())
        .isZero();

    Snapshot after = cluster.test.getBank().takeSnapshot();
    assertThat(after.walletCount() - before.walletCount()).isEqualTo(9_000);
    assertThat(after.balanceTotal() - before.balanceTotal()).isEqualTo(9_000 * 100_050L);
    assertThat(
            cluster
                .callBank(BankCalls.findWallet("customer-8999", Consistency.STRONG))
                .displayName())
        .isEqualTo("Müller; Söhne");
  }

  @Test
  void importDeposits_badRows_areNamedByLine() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(1, 100);
    String validRows =
        "wallet_reference,amount,deposit_reference\n%s,2.50,may\n".formatted(wallet.name());

    Path ambiguous = writeFile(validRows + wallet.name() + ",\"1,000\",june\n");
    assertThat(cluster.runOffpay("bank import-deposits", ambiguous).requireFailure())
        .contains("line 3", "'1,000' is ambiguous");
    assertThat(
            cluster
                .runOffpay(
                    "bank import-deposits", writeFile(validRows + wallet.name() + ",2.50,may\n"))
                .requireFailure())
        .contains("line 3", "also on line 2");
    assertThat(cluster.readBalance(wallet)).isEqualTo(100);

    assertThat(
            cluster
                .runOffpay(
                    "bank import-deposits",
                    writeFile(validRows + "absent,1,april\n" + wallet.name() + ",7,funding\n"))
                .requireFailure())
        .contains("line 3: not_found", "line 4: reference_conflict");
    assertThat(cluster.readBalance(wallet)).isEqualTo(350);
    cluster.runOffpay("bank import-deposits --decimal-separator=.", ambiguous).requireSuccess();
    assertThat(cluster.readBalance(wallet)).isEqualTo(100_350);
  }

  @Test
  void withdraw_creditStillInTransit_isCovered() throws IOException {
    SampleWallet payee = cluster.test.createWallet(1);
    cluster.settlePayment(cluster.test.createPayer(2), 0, payee, 1_250);
    cluster.callBank(BankCalls.withdrawFunds(TransactionRequest.of(payee.id(), 1_250, "payout")));

    assertThat(
            cluster
                .runOffpay("bank withdraw --reference=payout", payee.name(), "12,50")
                .requireSuccess())
        .contains("already applied");
    assertThat(
            cluster
                .runOffpay("bank withdraw --reference=another", payee.name(), "0.01")
                .requireFailure())
        .contains("insufficient_funds");
    assertThat(cluster.runOffpay("bank transaction", payee.id(), "payout").requireSuccess())
        .contains("withdrawal of 12.50 EUR");
    assertThat(cluster.readBalance(payee)).isZero();
  }

  @Test
  void getStatement_pagedWhilePaymentsArrive_listsEachOnceAndSumsToBalance() throws IOException {
    SampleWallet payee = cluster.test.createWallet(0);
    cluster.runOffpay("bank deposit --reference==1+1", payee.name(), "5").requireSuccess();
    List<SamplePayer> payers =
        List.of(
            cluster.test.createPayer(0), cluster.test.createPayer(1), cluster.test.createPayer(2));
    List<String> expectedReferences = new ArrayList<>(List.of("=1+1"));
    List<StatementEntry> entries = new ArrayList<>();
    StatementPage page = null;
    for (int serial = 0; serial < 6 || page.hasMore(); serial++) {
      for (SamplePayer payer : serial < 6 ? payers : List.<SamplePayer>of()) {
        expectedReferences.add(
            cluster.settlePayment(payer, serial, payee, 100).computeId().toString());
      }
      Cursor cursor = page == null ? null : page.nextCursor();
      page = cluster.callWallet(payee, calls -> calls.getStatement(cursor, 2));
      entries.addAll(page.entries());
    }

    assertThat(entries)
        .extracting(StatementEntry::reference)
        .containsExactlyInAnyOrderElementsOf(expectedReferences);
    assertThat(entries.stream().mapToLong(StatementEntry::balanceChange).sum())
        .isEqualTo(cluster.readBalance(payee));
    CommandResult statement = cluster.runOffpay("bank statement --reconcile", payee.name());
    assertThat(statement.requireSuccess())
        .hasLineCount(20)
        .contains(",deposit,EUR,5.00,5.00,0.00,,\"'=1+1\",");
    assertThat(statement.errors()).contains("Reconciled with the ledger: balance 23.00 EUR");
    assertThat(
            cluster
                .runOffpay("bank statement --reconcile --json", payers.get(1).wallet().name())
                .errors())
        .contains("Reconciled with the ledger: balance 0.00 EUR, escrow 994.00 EUR");
  }

  @Test
  void getPayment_bySerialOrId_returnsTheUploadsReceipt() throws IOException {
    SamplePayment payment =
        cluster.test.createPayer(2).createPayment(5, cluster.test.createWallet(0), 1);
    String receipt = ByteText.encodeHex(cluster.test.settlePayment(payment).encode());
    for (Object key : List.of(5, payment.body().computeId())) {
      assertThat(
              cluster
                  .runOffpayJson("bank payment", payment.body().payer(), key)
                  .get("verdict")
                  .asText())
          .isEqualTo(receipt);
    }
    assertRefused(
        ErrorCode.NOT_FOUND,
        () -> cluster.callBank(BankCalls.getPayment(payment.body().payer(), 4)));
  }

  @Test
  void readFeed_consumer_resumesWhereExportEnds() throws IOException {
    SampleWallet payee = cluster.test.createWallet(0);
    cluster.settlePayment(cluster.test.createPayer(1), 0, payee, 42);
    Path export = directory.resolve("export");
    JsonNode snapshot = cluster.runOffpayJson("bank export", export);
    assertThat(Files.readAllLines(export.resolve("wallets.csv")))
        .hasSize(snapshot.get("wallet_count").asInt() + 1)
        .contains(payee.id() + ",\"" + payee.name() + "\",0.42,0.00");

    Cursor cursor = Cursor.parse(snapshot.get("feed_cursor").asText());
    cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(payee.id(), 7, "later")));
    assertThat(
            cluster
                .runOffpay("bank feed read --consumer=core --until", cursor)
                .requireSuccess()
                .lines()
                .distinct())
        .hasSize(cursor.positions().stream().mapToInt(Long::intValue).sum());
    assertThat(cluster.runOffpayJson("bank feed consumers").at("/consumers/0/lag").asLong())
        .isOne();
    assertThat(cluster.runOffpay("bank feed read --consumer=core").requireSuccess())
        .hasLineCount(1)
        .contains(payee.id().toString(), "later");
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        () -> cluster.callBank(BankCalls.commitCursor("core", Cursor.parse("0-999999"))));
  }

  @Test
  void fraud_doubleSpendAndOverspend_areProvedAndCompensatedWithinCaps() throws IOException {
    SampleWallet guarantee = cluster.createFundedWallet(0, 10_000);
    SampleWallet accomplice = cluster.test.createWallet(0);
    SampleWallet payee = cluster.test.createWallet(1);
    SamplePayer cloner = cluster.test.createPayer(0);
    SamplePayer overspender = cluster.test.createPayer(2);
    SignedPayment settled = cluster.uploadPayment(cloner, 0, accomplice, 300, Outcome.SETTLED);
    SignedPayment firstConflict =
        cluster.uploadPayment(cloner, 0, payee, 300, Outcome.SERIAL_CONFLICT);
    SignedPayment secondConflict =
        cluster.uploadPayment(cloner, 0, payee, 300, Outcome.SERIAL_CONFLICT);
    cluster.settlePayment(overspender, 0, accomplice, TestCluster.ESCROW_AMOUNT);
    SignedPayment overspend = cluster.uploadPayment(overspender, 1, payee, 300, Outcome.OVERSPEND);

    JsonNode proofs = cluster.runOffpayJson("bank fraud list");
    assertThat(proofs.findValuesAsText("outcome"))
        .containsExactly("serial_conflict", "serial_conflict", "overspend");
    assertThat(cluster.runOffpayJson("bank fraud list", cloner.wallet().name()).get("proofs"))
        .hasSize(2);
    verifyProofs(proofs.toString()).requireSuccess();
    assertThat(
            verifyProofs(
                proofs
                    .toString()
                    .replace(overspend.signature().toString(), settled.signature().toString())))
        .satisfies(CommandResult::requireFailure)
        .extracting(CommandResult::output)
        .asString()
        .contains("not signed by the payer");

    assertRefused(
        ErrorCode.POLICY_VIOLATION, () -> cluster.callBank(BankCalls.compensatePayee(overspend)));
    cluster
        .runOffpay(
            "bank policy --allowance-cap=5 --payee-cap=6 --guarantee-wallet", guarantee.name())
        .requireSuccess();
    assertRefused(
        ErrorCode.PAYMENT_NOT_ELIGIBLE, () -> cluster.callBank(BankCalls.compensatePayee(settled)));
    assertRefused(
        ErrorCode.PAYMENT_NOT_ELIGIBLE,
        () ->
            cluster.callBank(
                BankCalls.compensatePayee(
                    new SignedPayment(overspend.payment(), settled.signature()))));
    assertThat(
            cluster
                .runOffpay("bank fraud compensate", firstConflict.payment().computeId())
                .requireSuccess())
        .startsWith("Paid 3.00 EUR");
    assertThat(cluster.callBank(BankCalls.compensatePayee(secondConflict)).amount())
        .as("up to the allowance's cap")
        .isEqualTo(200);
    assertThat(cluster.callBank(BankCalls.compensatePayee(overspend, "second-claim")).amount())
        .as("up to the payee's cap")
        .isEqualTo(100);
    assertRefused(
        ErrorCode.POLICY_VIOLATION,
        () ->
            cluster.changePolicy(policy -> policy.withGuarantee(new Guarantee(payee.id(), 1, 1))));

    assertThat(cluster.readBalance(payee)).isEqualTo(600);
    assertThat(cluster.readBalance(guarantee)).isEqualTo(9_400);
    assertRefused(
        ErrorCode.WALLET_BLOCKED,
        () ->
            cluster.callWallet(
                cloner.wallet(), calls -> calls.issueAllowance(AllowanceRequest.of(1), 2)));
    assertThat(cluster.runOffpayJson("audit --full").at("/full/replica_count").asInt())
        .isEqualTo(9);
  }

  private CommandResult verifyProofs(String json) throws IOException {
    return CommandResult.runOffpay(
        "bank",
        "fraud",
        "verify",
        writeFile(json).toString(),
        "--bank-id=" + cluster.gateways.bankId());
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ""), content);
  }
}
