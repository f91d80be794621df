package org.offpay.systemtests.banking;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.systemtests.support.ConsolePage;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

/** Serves wallets on a healthy shard while shard 0, which holds the policy, has no majority. */
class PolicyShardOutageTest {
  @RegisterExtension
  static final SharedCluster cluster =
      new SharedCluster(new TestCluster(new LocalClusterOptions(4, 2)));

  private static SampleWallet customer;
  private static SampleWallet payee;
  private static SampleWallet cardHolder;
  private static WalletId remoteWallet;
  private static Payment readablePayment;
  private static Payment paymentOnShard0;

  @BeforeAll
  static void stopShard0() throws IOException {
    TestCluster test = cluster.test;
    Topology topology = test.getCluster().getAdmin().getLedger().getTopology();
    List<Integer> killedNodes = topology.getShard(0).replicas().subList(0, 2);
    int healthyShard =
        IntStream.range(1, 4)
            .filter(shard -> !topology.getShard(shard).replicas().containsAll(killedNodes))
            .findFirst()
            .orElseThrow();
    cluster.runOffpay("bank policy --currency=JPY --minor-unit-digits=0").requireSuccess();
    customer = createWallet(healthyShard);
    payee = createWallet(healthyShard);
    long cardNumber = 4_111_111_111_111_000L;
    do {
      cardHolder = test.getBank().createWallet(Long.toString(cardNumber++));
    } while (cardHolder.id().shard() != healthyShard);
    remoteWallet = registerThroughShard0(healthyShard);
    readablePayment = cluster.settlePayment(test.createPayer(healthyShard), 0, payee, 30);
    paymentOnShard0 = cluster.settlePayment(test.createPayer(0), 0, payee, 40);
    cluster.waitForPolicy();
    for (int node : killedNodes) {
      test.getCluster().killServer(ServerId.ofNode(node));
    }
  }

  @Test
  void bankCommands_shard0Down_serveAWalletOnAHealthyShard() throws Exception {
    // Each command first waits for shard 0, so they run side by side.
    List<String> commands =
        List.of("bank deposit %s 500 --reference=cash", "bank freeze %s", "bank replace-key %s");
    List<String> outputs =
        Threads.callConcurrently(
            commands.size(),
            index ->
                cluster.runOffpay(commands.get(index).formatted(customer.name())).requireSuccess());

    assertThat(outputs.get(2)).contains("Enrolment code");
    assertThat(cluster.runOffpay("bank show", customer.id()).requireSuccess())
        .contains("frozen", " 500 JPY or more")
        .containsPattern("Key +none");
  }

  @Test
  void getKeys_gatewayStartsWithAnEmptyDisk_publishesTheBanksCurrency() throws IOException {
    LocalCluster servers = cluster.test.getCluster();
    ServerId gateway = ServerId.ofGateway(1);
    servers.killServer(gateway);
    servers.wipeDisk(gateway);
    servers.startServer(gateway);

    try (ApiClient client =
        cluster
            .gateways
            .selectGateway(1)
            .createPublicClient()
            .withRetryTimeout(TestCluster.TIMEOUT)) {
      assertThat(client.execute(PublicCalls.getKeys()).currency().code()).isEqualTo("JPY");
    }
  }

  @Test
  void deposit_byIdWhileTheDirectoryShardIsDown_isApplied() throws IOException {
    TransactionRequest deposit = new TransactionRequest(remoteWallet, null, 70, "cash");

    assertThat(cluster.callBank(BankCalls.depositFunds(deposit)).amount()).isEqualTo(70);
  }

  @Test
  void importWallets_dryRunOfRegisteredWallets_needsNoShard0(@TempDir Path directory)
      throws IOException {
    LedgerClient ledger = cluster.test.getCluster().getAdmin().getLedger();
    String reference =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "imported-" + index)
            .filter(text -> ledger.getDirectoryShard(text) == payee.id().shard())
            .findFirst()
            .orElseThrow();
    cluster.callBank(BankCalls.registerWallet(new Registration(reference, reference, null)));
    Path file =
        Files.writeString(
            directory.resolve("wallets.csv"),
            "external_reference,display_name\n%1$s,%1$s".formatted(reference));

    assertThat(
            cluster.runOffpayJson("bank import-wallets --dry-run", file).get("row_count").asInt())
        .isOne();
  }

  @Test
  void bankShow_referenceOf16Digits_findsTheWallet() throws IOException {
    assertThat(cluster.runOffpay("bank show", cardHolder.name()).requireSuccess())
        .contains(cardHolder.id().toString());
  }

  @Test
  void enrol_unknownCodeWhileTheKeysCannotBeRead_isNotRefused() {
    ApiClient client = cluster.publicApi.withRetryTimeout(Duration.ZERO);
    SharedCluster.assertRefused(
        ErrorCode.UNAVAILABLE,
        () ->
            client.execute(
                PublicCalls.enrolWallet(
                    "0".repeat(48), WalletKey.of(SharedCluster.generateKey()))));
  }

  @Nested
  class InBrowser {
    @RegisterExtension final TestBrowser browser = new TestBrowser();

    @Test
    void console_shard0DownAndOneGatewayFrozen_showsWhatItKnowsAndNamesTheRest()
        throws IOException {
      LocalCluster servers = cluster.test.getCluster();
      servers.pauseServer(ServerId.ofGateway(0));
      try (ConsolePage console = ConsolePage.start(browser, servers.getDirectory().getPath())) {
        Page page = console.page();
        page.navigate(console.link().toString());
        assertThat(console.getCard("Last audit")).containsText("Cannot read the last audit");
        assertThat(console.getCard("Last audit")).not().containsText("No audit is recorded");

        console.submitLookup(payee.id().toString(), "");
        assertThat(console.getFigure("Balance")).hasText(Pattern.compile("≥ [37]0 JPY"));
        assertThat(console.getCard("Statement")).containsText("unreachable shard 0");
        assertThat(console.getCard("Statement").locator("tbody tr")).containsText("+30 JPY");
        TestBrowser.saveScreenshot(page, "console-partial-wallet");

        console.submitLookup(payee.name(), readablePayment.computeId().toString());
        assertThat(page.locator("h1")).hasText("Payment of 30 JPY Settled");
        assertThat(console.getCard("Refunds and compensations")).containsText("Unknown");
        console.submitLookup(payee.name(), paymentOnShard0.computeId().toString());
        assertThat(page.getByRole(AriaRole.ALERT))
            .containsText(Pattern.compile("cannot tell .* shard 0 is unreachable"));
      } finally {
        servers.resumeServer(ServerId.ofGateway(0));
      }
    }
  }

  /** Returns a wallet whose home is not its directory shard, as after {@code add-shards}. */
  private static WalletId registerThroughShard0(int homeShard) throws IOException {
    LedgerClient ledger = cluster.test.getCluster().getAdmin().getLedger();
    String reference =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "remote-" + index)
            .filter(text -> ledger.getDirectoryShard(text) == 0)
            .findFirst()
            .orElseThrow();
    ledger.callShard(0, new RegisterWallet(reference, homeShard, "", null)).join();
    return cluster
        .callBank(BankCalls.registerWallet(new Registration(reference, null, null)))
        .wallet();
  }

  /** An id is also looked up as a reference, so this selects one whose text hashes to shard 0. */
  private static SampleWallet createWallet(int shard) throws IOException {
    LedgerClient ledger = cluster.test.getCluster().getAdmin().getLedger();
    SampleWallet wallet = cluster.test.createWallet(shard);
    return ledger.getDirectoryShard(wallet.id().toString()) == 0 ? wallet : createWallet(shard);
  }
}
