package org.offpay.systemtests.monitoring;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.ColorScheme;
import com.microsoft.playwright.options.RequestOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.process.Distribution;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Payment;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** Runs {@code offpay console} with only an auditor's credentials, and uses it in a browser. */
class ConsoleTest {
  private static final String PAYEE_NAME = "<img src=x> Rosa's & Co #1";
  private static final int PAYMENT_COUNT = 60;

  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(2, 1));
  private Process console;
  private URI link;
  private Page page;

  @BeforeEach
  void startConsole(@TempDir Path auditorDirectory) throws IOException {
    test.createAuditorDirectory("auditor", auditorDirectory);
    console =
        Distribution.createProcessBuilder(List.of("console", "--cluster=" + auditorDirectory))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    link = URI.create(console.inputReader(UTF_8).readLine());
    page = browser.createContext(new NewContextOptions().setViewportSize(1360, 800)).newPage();
  }

  @AfterEach
  void stopConsole() {
    if (console != null) {
      console.destroyForcibly();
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
    checkTraffic(payments, payer.createPayment(0, payee, 1));
    checkAudits();
    checkLookups(payments.get(7).body());
    checkFailures();
  }

  private void checkAccessToken() {
    for (String name : List.of("overview", "wallet", "statement", "payment")) {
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
    assertThat(getCard("Shards")).containsText("2 of 2 have a leader");
  }

  private void checkTraffic(List<SamplePayment> payments, SamplePayment doubleSpend)
      throws IOException {
    assertThat(getFigure("New payments")).hasText("0/s");
    for (SamplePayment payment : payments) {
      test.getBank().uploadUntilDecided(0, Collections.nCopies(5, payment.packet()));
    }
    for (String label : List.of("Uploads", "New payments")) {
      assertThat(getFigure(label)).hasText(Pattern.compile("[1-9].*/s"));
    }
    assertThat(getFigure("Latency, p99")).containsText("ms");

    test.getBank().uploadUntilDecided(0, List.of(doubleSpend.packet(), new byte[1], new byte[2]));
    assertThat(getFigure("Settled payments")).hasText(String.valueOf(PAYMENT_COUNT));
    Map.of("Serial conflict", "1", "Tampered", "2", "Forged", "0")
        .forEach(
            (cause, count) ->
                assertThat(getCard("Rejections").locator("tr:has-text('" + cause + "') .number"))
                    .hasText(new String[] {count, count}));
  }

  private void checkAudits() throws IOException {
    assertThat(getCard("Last audit")).containsText("No audit is recorded");
    test.runCommand("audit");
    assertThat(getCard("Last audit").locator("dd"))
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
                    0)));
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("the last full audit failed");
    assertThat(getCard("Last audit")).containsText("90,071,992,547,409.93 EUR");
  }

  private void checkLookups(Payment payment) {
    submitLookup(" " + PAYEE_NAME + " ", "");
    assertThat(page.locator("h1")).containsText(PAYEE_NAME);
    assertThat(page.locator("img")).hasCount(0);
    assertThat(getFigure("Balance")).hasText("750.00 EUR");
    page.getByText("Load more").click();
    assertThat(getCard("Statement").locator("tbody tr")).hasCount(PAYMENT_COUNT);

    String paymentId = payment.computeId().toString();
    page.getByText(paymentId.substring(0, 16)).click();
    assertThat(getCard("Payment")).containsText(paymentId);
    page.getByText(payment.payer().toString()).click();
    assertThat(page.locator("h1")).containsText("Blocked");
    assertThat(getFigure("Escrow")).hasText("250.00 EUR");
    TestBrowser.saveScreenshot(page, "console-wallet");

    submitLookup(payment.payer().toString(), paymentId.toUpperCase(Locale.ROOT));
    assertThat(page.locator("h1")).hasText("Payment of 12.50 EUR Settled");
    TestBrowser.saveScreenshot(page, "console-payment");

    submitLookup("unregistered", "");
    assertThat(page.getByRole(AriaRole.ALERT))
        .containsText("no wallet has the id or external reference 'unregistered'");
    submitLookup(PAYEE_NAME, "seven");
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("seven");
  }

  private void checkFailures() throws IOException {
    page.getByText("Overview").click();
    page.emulateMedia(new Page.EmulateMediaOptions().setColorScheme(ColorScheme.DARK));
    test.getCluster().killServer(ServerId.ofNode(1));
    test.getCluster().killServer(ServerId.ofGateway(0));
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("shard 0: no leader");
    assertThat(getCard("Servers")).containsText("0 of 3 are ready");
    TestBrowser.saveScreenshot(page, "console-outage");

    submitLookup(PAYEE_NAME, "");
    assertThat(page.getByRole(AriaRole.ALERT)).containsText("cannot read from the cluster");
    console.destroy();
    assertThat(page.getByRole(AriaRole.STATUS)).hasText("Disconnected");
  }

  private void submitLookup(String wallet, String payment) {
    page.locator("[name=wallet]").fill(wallet);
    page.locator("[name=payment]").fill(payment);
    page.getByText("Look up").click();
  }

  private Locator getCard(String title) {
    return page.getByRole(
        AriaRole.REGION, new Page.GetByRoleOptions().setName(title).setExact(true));
  }

  private Locator getFigure(String label) {
    return getCard(label).locator("strong");
  }
}
