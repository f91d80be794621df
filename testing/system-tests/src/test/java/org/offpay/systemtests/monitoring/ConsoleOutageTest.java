package org.offpay.systemtests.monitoring;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.ConsolePage;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** Uses the console in a browser while more and more of the cluster fails. */
class ConsoleOutageTest {
  private static final int NODE_COUNT = 4;
  private static final Pattern RAW_ERROR = Pattern.compile("\\(\\.\\.\\)|Exception|: /|to /");

  @RegisterExtension final TestBrowser browser = new TestBrowser();

  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(NODE_COUNT, 1));

  private ConsolePage console;
  private Page page;
  private Locator alert;

  @Test
  void console_nodesFailOneByOne_namesEachCauseOnce() throws IOException {
    Topology topology = test.getCluster().getAdmin().getLedger().getTopology();
    List<Integer> lostNodes = topology.getShard(0).replicas().subList(0, 2);
    int healthyShard =
        IntStream.range(1, NODE_COUNT)
            .filter(shard -> !topology.getShard(shard).replicas().containsAll(lostNodes))
            .findFirst()
            .orElseThrow();
    SampleWallet payee = test.createWallet(healthyShard);
    test.settlePayment(test.createPayer(healthyShard).createPayment(0, payee, 3_00));
    SampleWallet unreachable = test.createWallet(0);
    SampleWallet refunder = test.createWallet(healthyShard);
    SamplePayer stranded = test.createPayer(0);
    SamplePayment refunded = stranded.createPayment(0, refunder, 5_00);
    test.settlePayment(refunded);
    test.getBank()
        .createWalletClient(refunder)
        .execute(calls -> calls.refundPayment(RefundRequest.of(refunded.body(), 1_00), 1));

    try (ConsolePage started =
        ConsolePage.start(browser, test.getCluster().getDirectory().getPath())) {
      console = started;
      page = console.page();
      alert = page.getByRole(AriaRole.ALERT);
      page.navigate(console.link().toString());

      checkStalledPoll();
      checkOneNodeDown(ServerId.ofNode(lostNodes.get(0)));
      test.getCluster().killServer(ServerId.ofNode(lostNodes.get(1)));
      checkUploadWithoutVerdict(stranded.createPayment(1, payee, 1));
      checkShardDown(payee, unreachable);
      console.submitLookup(refunder.id().toString(), refunded.body().computeId().toString());
      assertThat(alert).containsText(Pattern.compile("cannot tell .* shard 0 is unreachable"));
      checkClusterDown(payee, lostNodes);
    }
    checkStartDuringOutage(stranded.createPayment(2, payee, 1));
  }

  /** The gateway settles its spool as soon as the shard returns, before the console can poll. */
  private void checkStartDuringOutage(SamplePayment payment) throws IOException {
    test.getCluster().startServer(ServerId.ofGateway(0));
    try (ConsolePage late =
        ConsolePage.start(browser, test.getCluster().getDirectory().getPath())) {
      late.page().navigate(late.link().toString());
      assertThat(late.getFigure("Settled payments")).hasText("–");
      assertThat(
              late.page()
                  .getByRole(AriaRole.ALERT)
                  .evaluate("alert => getComputedStyle(alert, '::first-letter').textTransform"))
          .isEqualTo("none");

      for (int node = 0; node < NODE_COUNT; node++) {
        test.getCluster().startServer(ServerId.ofNode(node));
      }
      test.settlePayment(payment);

      // Two payments had settled before the outage, and two after it.
      assertThat(late.getFigure("Settled payments")).hasText("4");
      assertThat(
              late.page()
                  .evaluate(
                      "async () => (await (await import('./api.js')).fetchData('overview', {}))"
                          + ".overview.samples.reduce((sum, sample) => sum + sample.payment_count, 0)"))
          .isEqualTo(2);
    }
  }

  /** The console's server keeps answering, with the result of a poll that ended a minute ago. */
  private void checkStalledPoll() {
    assertThat(page.getByRole(AriaRole.STATUS)).hasText("Healthy");
    page.route(
        "**/api/overview*",
        route ->
            route.fulfill(
                new Route.FulfillOptions()
                    .setBody(
                        route
                            .fetch()
                            .text()
                            .replaceAll("\"age_millis\":\\d+", "\"age_millis\":60000"))));

    assertThat(page.getByRole(AriaRole.STATUS)).hasText("Stale");
    assertThat(page.getByRole(AriaRole.NOTE)).containsText("present state is unknown");

    page.unrouteAll();
    assertThat(page.getByRole(AriaRole.STATUS)).hasText("Healthy");
  }

  private void checkOneNodeDown(ServerId node) throws IOException {
    test.getCluster().killServer(node);
    assertThat(alert.locator("li")).hasText(new Pattern[] {Pattern.compile("^" + node + ": ")});
    assertThat(page.getByRole(AriaRole.STATUS)).hasText("1 problem");
    assertThat(console.getCard("Redundancy")).containsText("replaces " + node + " once");

    String cause = "on node " + node.index() + " could not be compared";
    assertThat(test.tryCommand("audit", "--full").requireFailure())
        .contains("violations: 1", cause)
        .doesNotContainPattern(RAW_ERROR);
    assertThat(alert).containsText(cause);
  }

  private void checkUploadWithoutVerdict(SamplePayment payment) {
    test.getBank().uploadPackets(0, List.of(payment.packet()));
    assertThat(page.locator(".figures"))
        .containsText(Pattern.compile("p99\\s*–\\s*\\d+ requests got no verdict"));
    assertThat(page.locator("path.band")).hasAttribute("d", Pattern.compile("^M.*Z$"));
  }

  private void checkShardDown(SampleWallet payee, SampleWallet unreachable) {
    assertThat(alert).containsText("shard 0: no leader");
    assertThat(console.getCard("Shards")).containsText("2 of 4 have a leader");

    console.submitLookup(payee.id().toString(), "");
    assertThat(console.getFigure("Balance")).hasText("≥ 3.00 EUR");
    assertThat(console.getCard("Statement")).containsText("Payment received");
    assertThat(console.getCard("Statement")).containsText("unreachable shard 0");

    console.submitLookup(unreachable.id().toString(), "");
    assertThat(alert).containsText("shard 0 is unavailable");
    assertThat(alert).not().containsText(RAW_ERROR);
  }

  private void checkClusterDown(SampleWallet wallet, List<Integer> lostNodes) throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      if (!lostNodes.contains(node)) {
        test.getCluster().killServer(ServerId.ofNode(node));
      }
    }
    console.submitLookup(wallet.id().toString(), "");
    assertThat(alert).containsText("shard " + wallet.id().shard() + " is unavailable");
    assertThat(alert).not().containsText(RAW_ERROR);

    test.getCluster().killServer(ServerId.ofGateway(0));
    console.submitLookup(wallet.id().toString(), "");
    assertThat(alert).containsText("no gateway answers");
    assertThat(alert).not().containsText(RAW_ERROR);
  }
}
