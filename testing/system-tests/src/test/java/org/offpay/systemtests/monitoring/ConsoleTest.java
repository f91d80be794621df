package org.offpay.systemtests.monitoring;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.ColorScheme;
import com.microsoft.playwright.options.MouseButton;
import com.microsoft.playwright.options.RequestOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.api.ApiException;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.day.DayClosing;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.ConsolePage;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** Runs {@code offpay console} with only an auditor's credentials, and uses it in a browser. */
class ConsoleTest {
  private static final String PAYEE_NAME = "<img src=x> Rosa's & Co #1";
  private static final int PAYMENT_COUNT = 60;

  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(2, 1));
  private ConsolePage console;
  private URI link;
  private Page page;

  @BeforeEach
  void startConsole(@TempDir Path auditorDirectory) throws IOException {
    test.createAuditorDirectory("auditor", auditorDirectory);
    console = ConsolePage.start(browser, auditorDirectory);
    link = console.link();
    page = console.page();
  }

  @AfterEach
  void stopConsole() {
    if (console != null) {
      console.close();
    }
  }

  @Test
  void console_auditorSession_showsTheClusterAndItsLedger() throws IOException {
    checkAccessToken();
    SamplePayer payer = test.createPayer(0);
    SampleWallet payee = test.getBank().createWallet(PAYEE_NAME);
    List<SamplePayment> payments =
        IntStream.range(0, PAYMENT_COUNT)
            .mapToObj(index -> payer.createPayment(index, payee, 12_50))
            .toList();
    SamplePayment doubleSpend = payer.createPayment(0, payee, 1);
    checkTraffic(payments, doubleSpend);
    checkAges(payee);
    checkAudits();
    checkLookups(payments.get(7).body());
    checkRefund(payee, payments.get(7).body());
    checkChargebackAndTransfer(payments.get(8).body());
    checkBusinessDay();
    checkDoubleSpend(payer, doubleSpend.body(), payments.get(0).body());
    checkWrongInput(payments.get(7).body());

    checkControls();
    checkChartAcrossOutage(payer.createPayment(PAYMENT_COUNT, payee, 1));
    checkFailures();
  }

  @Test
  void console_manyLoadsThenARevokedCertificate_showsTheLiveAllowanceAndNoFalseOutage()
      throws IOException {
    SamplePayer payer = test.createPayer(0);
    test.settlePayment(payer.createPayment(0, payer.wallet(), payer.allowance().ceiling()));
    for (int index = 0; index < 100; index++) {
      SamplePayer next = test.getBank().createPayer(payer.wallet(), 1, AllowanceRequest.of(1));
      test.settlePayment(next.createPayment(0, payer.wallet(), 1));
    }
    test.getBank().createPayer(payer.wallet(), 1, AllowanceRequest.of(103));

    page.navigate(link.toString());
    console.submitLookup(payer.wallet().name(), "");
    Locator rows = console.getCard("Allowances").locator("tbody tr");
    assertThat(rows.first())
        .containsText(Pattern.compile("Holds escrow.*1.03 EUR", Pattern.DOTALL));
    assertThat(rows.last()).containsText("Spent");

    page.getByText("Overview").click();
    test.runCommand("tls", "revoke", "auditor");
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("shard 0: leader unknown");
    assertThat(console.getCard("Shards")).containsText("The leader of 2 of 2 is unknown");
  }

  private void checkControls() throws IOException {
    SampleWallet wallet = test.getBank().createWallet("controlled");
    test.runCommand(
        "bank",
        "policy",
        "--approval-threshold=5000",
        "--profile=basic",
        "--profile-daily-load=50");
    test.getBank()
        .getBankApi()
        .execute(
            BankCalls.changeSalesBlock(wallet.id(), new SalesBlockChange(true, "block", null)));
    test.tryCommand(
            "bank", "deposit", wallet.name(), "6000", "--reference=large", "--reason=<b>salary")
        .requireFailure();

    page.getByText("Controls").click();
    assertThat(console.getCard("Waiting for a second person"))
        .containsText(
            Pattern.compile("operator.*Deposit.*large.*<b>salary.*6,?000.00 EUR", Pattern.DOTALL));
    assertThat(console.getCard("Limit profiles")).containsText("50.00 EUR");
    console.getCard("Waiting for a second person").getByRole(AriaRole.LINK).click();
    assertThat(page.locator("h1")).containsText("Sales blocked");
    page.getByText("Overview").click();
  }

  private void checkAccessToken() {
    for (String name : List.of("overview", "wallet", "statement", "payment", "days", "controls")) {
      String url = link.resolve("/api/" + name).toString();
      assertThat(page.request().get(url).status()).as(name).isEqualTo(401);
      RequestOptions authorized =
          RequestOptions.create()
              .setHeader("Authorization", link.getFragment().replace("token=", "Bearer "));
      assertThat(page.request().post(url, authorized).status()).as(name).isEqualTo(405);
    }
    assertThat(page.navigate(link + "0").headerValue("Content-Security-Policy"))
        .startsWith("default-src 'none'")
        .doesNotContain("unsafe");
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("access token");

    page.navigate(link.toString());
    assertThat(page.getByRole(AriaRole.STATUS)).hasText("Healthy");
    assertThat(page.url()).doesNotContain("token");
    page.reload();
    assertThat(console.getCard("Shards")).containsText("2 of 2 have a leader");
  }

  private void checkTraffic(List<SamplePayment> payments, SamplePayment doubleSpend)
      throws IOException {
    assertThat(console.getFigure("New payments")).hasText("0/s");
    for (SamplePayment payment : payments) {
      test.getBank().uploadUntilDecided(0, Collections.nCopies(5, payment.packet()));
    }
    for (String label : List.of("Uploads", "New payments")) {
      assertThat(console.getFigure(label)).hasText(Pattern.compile("[1-9].*/s"));
    }
    assertThat(console.getFigure("Latency, p99")).containsText("ms");

    test.getBank().uploadUntilDecided(0, List.of(doubleSpend.packet(), new byte[1], new byte[2]));
    assertThat(console.getFigure("Settled payments")).hasText(String.valueOf(PAYMENT_COUNT));
    Map.of("Serial conflict", "1", "Tampered", "2", "Forged", "0")
        .forEach(
            (cause, count) ->
                assertThat(
                        console
                            .getCard("Rejections")
                            .locator("tr:has-text('" + cause + "') .number"))
                    .hasText(new String[] {count, count}));
  }

  private void checkAudits() throws IOException {
    assertThat(console.getCard("Last audit")).containsText("No audit is recorded");
    test.runCommand("audit");
    assertThat(console.getCard("Last audit").locator("dd"))
        .containsText(
            new String[] {
              "Passed", "1,000.00 EUR", "0.00 EUR", "750.00 EUR", "250.00 EUR", "0.00 EUR"
            });
    TestBrowser.saveScreenshot(page, "console-overview");

    long inexactAsDouble = (1L << 53) + 1;
    test.getBank()
        .getBankApi()
        .execute(
            BankCalls.recordAudit(
                new AuditResult(
                    AuditResult.Scope.FULL,
                    1,
                    2,
                    System.currentTimeMillis(),
                    2,
                    inexactAsDouble,
                    0,
                    0,
                    0,
                    null)));
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("the last full audit failed");
    assertThat(console.getCard("Last audit")).containsText("90,071,992,547,409.93 EUR");
  }

  private void checkReturnToStatement() {
    Locator rows = console.getCard("Statement").locator("tbody tr");
    Locator paymentLink = rows.last().getByRole(AriaRole.LINK).last();
    paymentLink.scrollIntoViewIfNeeded();
    int scrollY = (Integer) page.evaluate("Math.round(scrollY)");
    assertThat(scrollY).isPositive();
    paymentLink.click();
    assertThat(page.locator("h1")).containsText("Payment of");

    page.goBack();

    assertThat(rows).hasCount(PAYMENT_COUNT);
    assertThat(page.evaluate("Math.round(scrollY)")).isEqualTo(scrollY);
  }

  private void checkLookups(Payment payment) {
    console.submitLookup(" " + PAYEE_NAME + " ", "");
    assertThat(page.locator("h1")).containsText(PAYEE_NAME);
    assertThat(page.locator("img")).hasCount(0);
    assertThat(console.getFigure("Balance")).hasText("750.00 EUR");
    page.route("**/api/statement*", Route::abort, new Page.RouteOptions().setTimes(1));
    page.getByText("Load more").click();
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("Cannot load more");
    assertThat(console.getCard("Statement").locator("tbody tr")).hasCount(50);
    page.getByRole(AriaRole.BUTTON).getByText("Load more").click();
    assertThat(page.getByRole(AriaRole.ALERT)).hasCount(0);
    assertThat(console.getCard("Statement").locator("tbody tr")).hasCount(PAYMENT_COUNT);
    checkReturnToStatement();

    String paymentId = payment.computeId().toString();
    page.getByText(paymentId.substring(0, 16)).click();
    assertThat(console.getCard("Payment")).containsText(paymentId);
    page.getByText(payment.payer().toString()).click();
    assertThat(page.locator("h1")).containsText("Blocked");
    assertThat(console.getFigure("Escrow")).hasText("250.00 EUR");
    TestBrowser.saveScreenshot(page, "console-wallet");

    console.submitLookup(payment.payer().toString(), paymentId.toUpperCase(Locale.ROOT));
    assertThat(page.locator("h1")).hasText("Payment of 12.50 EUR Settled");
    TestBrowser.saveScreenshot(page, "console-payment");

    console.submitLookup("unregistered", "");
    assertThat(page.getByRole(AriaRole.ALERT))
        .containsText("no wallet has the id or external reference 'unregistered'");
    console.submitLookup(PAYEE_NAME, "seven");
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("seven");
  }

  private void checkRefund(SampleWallet payee, Payment payment) throws IOException {
    test.getBank()
        .createWalletClient(payee)
        .execute(calls -> calls.refundPayment(RefundRequest.of(payment, 2_00), 1));

    console.submitLookup(PAYEE_NAME, formatShortId(payment) + "…");
    assertThat(page.locator("h1")).hasText("Payment of 12.50 EUR Settled Refunded 2.00 EUR");
    assertThat(console.getCard("Payment")).containsText(PAYEE_NAME);
    assertThat(console.getCard("Refunds and compensations")).containsText("Refund to the payer");
    TestBrowser.saveScreenshot(page, "console-refund");

    try (Page newTab =
        page.context()
            .waitForPage(
                () ->
                    page.getByText(PAYEE_NAME)
                        .click(new Locator.ClickOptions().setButton(MouseButton.MIDDLE)))) {
      assertThat(newTab.locator("[aria-label=Statement] tbody tr").first())
          .containsText(Pattern.compile("Refund sent\\s*wallet-"));
    }
  }

  private void checkChargebackAndTransfer(Payment payment) throws IOException {
    ApiClient bank = test.getBank().getBankApi();
    bank.execute(
        BankCalls.chargeBack(ChargebackRequest.of(payment, 1_00, "dispute-1"))
            .withReason("<b>not delivered"));
    bank.execute(
        BankCalls.transferFunds(
            TransferRequest.of(payment.payer(), payment.payee().wallet(), 1_00, "goodwill")
                .withNarrative("Sorry")));

    console.submitLookup(PAYEE_NAME, formatShortId(payment));
    assertThat(console.getCard("Refunds and compensations"))
        .containsText(
            Pattern.compile("Chargeback dispute-1.*By operator: <b>not delivered", Pattern.DOTALL));
    console.submitLookup(PAYEE_NAME, "");
    assertThat(console.getCard("Statement"))
        .containsText(
            Pattern.compile("Transfer received.*goodwill.*Sorry.*Chargeback sent", Pattern.DOTALL));
    assertThat(console.getCard("History"))
        .containsText(Pattern.compile("Registration.*operator", Pattern.DOTALL));
  }

  private void checkBusinessDay() throws IOException {
    OffsetDateTime cutOff = OffsetDateTime.now(ZoneOffset.UTC).plusSeconds(1).withNano(0);
    DayClosing closing =
        new DayClosing(
            cutOff.toLocalDate().toString(),
            "UTC",
            cutOff.toLocalTime().toString().replaceFirst("^00:00$", "00:00:01"),
            null);
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(ApiException.class)
        .until(() -> test.getBank().getBankApi().execute(BankCalls.closeDay(closing)) != null);

    page.getByText("By day").click();

    assertThat(console.getCard("Takings").locator("tbody td"))
        .hasText(
            new String[] {
              closing.date(),
              "60",
              "750.00 EUR",
              "0.00 EUR",
              "2.00 EUR",
              "1.00 EUR",
              "0.00 EUR",
              "747.00 EUR"
            });
    assertThat(console.getCard("Closed days")).containsText("operator");
    TestBrowser.saveScreenshot(page, "console-days");
  }

  private void checkDoubleSpend(SamplePayer payer, Payment rejected, Payment settled)
      throws IOException {
    ApiClient bank = test.getBank().getBankApi();
    WalletId fund = test.createWallet(0).id();
    bank.execute(BankCalls.depositFunds(TransactionRequest.of(fund, 100, "funding")));
    VersionedPolicy policy = bank.execute(BankCalls.getPolicy());
    bank.execute(
        BankCalls.updatePolicy(
            policy.version(), policy.policy().withGuarantee(new Guarantee(fund, 100, 100))));
    bank.execute(BankCalls.compensatePayee(rejected.sign(payer.bankId(), payer.wallet().key())));

    for (String wallet : List.of(fund.toString(), PAYEE_NAME, payer.wallet().name())) {
      console.submitLookup(wallet, formatShortId(rejected));
      assertThat(page.locator("h1"))
          .hasText("Payment of 0.01 EUR Double spend Compensated 0.01 EUR");
      assertThat(console.getCard("Other payments with this serial"))
          .containsText(formatShortId(settled));
    }
    TestBrowser.saveScreenshot(page, "console-double-spend");

    console.submitLookup(PAYEE_NAME, "");
    assertThat(console.getCard("Rejected payments")).containsText(formatShortId(rejected));
    assertThat(console.getCard("Rejected payments")).containsText(payer.wallet().name());

    console.submitLookup(payer.wallet().name(), "");
    assertThat(console.getCard("Reason for the status"))
        .containsText("automatically, after a double spend");
    assertThat(console.getCard("Rejected payments")).containsText(formatShortId(rejected));
    assertThat(console.getCard("Rejected payments")).containsText(PAYEE_NAME);
    bank.execute(
        BankCalls.changeStatus(
            payer.wallet().id(), new StatusChange(AccountStatus.FROZEN, "ticket 81")));
    page.getByText("Refresh").click();
    assertThat(console.getCard("Reason for the status"))
        .containsText("by the bank, under the reference “ticket 81”");
  }

  private void checkWrongInput(Payment payment) {
    for (String wallet :
        List.of("", formatShortId(payment), payment.computeId().toString(), "x".repeat(200))) {
      console.submitLookup(wallet, "");
      assertThat(page.getByRole(AriaRole.ALERT))
          .containsText("enter its payer or payee under Wallet");
    }
    Map.of(
            "7",
            "If this wallet is the payee, enter the payment id",
            "abc",
            "at least the first 8 characters",
            "abcdef012345",
            "has no recorded payment abcdef012345 as payer or payee")
        .forEach(
            (text, advice) -> {
              console.submitLookup(PAYEE_NAME, text);
              assertThat(page.getByRole(AriaRole.ALERT)).containsText(advice);
            });
  }

  /** Advances the page's clock while the console's answers are withheld. */
  private void checkAges(SampleWallet payee) {
    try (Page tab = browser.createContext(new NewContextOptions()).newPage()) {
      tab.clock().setFixedTime("2030-01-01T00:00:00Z");
      tab.navigate(link.toString());
      assertThat(tab.getByRole(AriaRole.STATUS)).hasText("Healthy");
      tab.navigate(link.resolve("/#wallet=" + payee.id()).toString());
      assertThat(tab.locator("main")).containsText("Read 0 s ago");

      tab.evaluate(
          "() => new Promise((resolve) => { window.fetch = () => new Promise(() => resolve()); })");
      tab.clock().setFixedTime("2030-01-01T00:01:01Z");

      assertThat(tab.getByRole(AriaRole.STATUS)).hasText("Stale");
      assertThat(tab.locator("main")).containsText("Read 61 s ago, at 2030-01-01 00:00:00 UTC");
      assertThat(tab.locator("body")).not().containsText("updated");
    }
  }

  private void checkChartAcrossOutage(SamplePayment payment) throws IOException {
    page.getByText("Overview").click();
    List<ServerId> nodes = List.of(ServerId.ofNode(0), ServerId.ofNode(1));
    for (ServerId node : nodes) {
      test.getCluster().pauseServer(node);
    }
    assertThat(console.getCard("Shards")).containsText("0 of 2 have a leader");
    assertThat(console.getCard("Last audit")).containsText("There may be a newer one");
    for (ServerId node : nodes) {
      test.getCluster().resumeServer(node);
    }
    test.settlePayment(payment);

    assertThat(console.getFigure("Settled payments")).hasText(String.valueOf(PAYMENT_COUNT + 1));
    String sumChartedPayments =
        """
    async () => {
      const { overview } = await (await import("/api.js")).fetchData("overview");
      return overview.samples.reduce((sum, sample) => sum + sample.payment_count, 0);
    }
    """;
    TestCluster.waitUntilAsserted(
        () -> assertThat(page.evaluate(sumChartedPayments)).isEqualTo(PAYMENT_COUNT + 1));
  }

  private static String formatShortId(Payment payment) {
    return payment.computeId().toString().substring(0, 16);
  }

  private void checkFailures() throws IOException {
    page.getByText("Overview").click();
    page.emulateMedia(new Page.EmulateMediaOptions().setColorScheme(ColorScheme.DARK));
    test.getCluster().killServer(ServerId.ofNode(1));
    test.getCluster().killServer(ServerId.ofGateway(0));
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("shard 0: no leader");
    assertThat(console.getCard("Servers")).containsText("0 of 3 are ready");
    assertThat(console.getFigure("Uploads")).hasText("–");
    assertThat(console.getFigure("New payments")).hasText("–");
    TestBrowser.saveScreenshot(page, "console-outage");

    console.submitLookup(PAYEE_NAME, "");
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("no gateway answers");
    console.process().destroy();
    assertThat(page.getByRole(AriaRole.STATUS)).hasText("Disconnected");
  }
}
