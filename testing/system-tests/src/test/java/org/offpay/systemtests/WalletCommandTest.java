package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.Distribution;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.relay.store.RelayRecord;
import org.offpay.relay.store.StoredPacket;
import org.offpay.relay.store.StoredVerdict;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.SigningCounters;
import org.offpay.systemtests.support.TestCluster;

/** People at separate terminals use {@code offpay wallet} against a real cluster. */
class WalletCommandTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));

  @TempDir Path home;

  @AutoClose private final PortAllocator ports = new PortAllocator();

  /** One person's wallet directory. */
  private record Terminal(Path directory) {
    CommandResult tryCommand(String... arguments) throws IOException {
      List<String> command = new ArrayList<>(List.of(arguments));
      command.add(0, "wallet");
      command.add("--directory=" + directory);
      return CommandResult.runOffpay(command.toArray(String[]::new));
    }

    String runCommand(String... arguments) throws IOException {
      return tryCommand(arguments).requireSuccess();
    }

    JsonNode readJson(String subcommand) throws IOException {
      return new ObjectMapper().readTree(runCommand(subcommand, "--json"));
    }
  }

  @Test
  void wallet_saleRelayedThenRefunded_agreesWithTheBank() throws Exception {
    Terminal payer = enrolWallet("Payer");
    Terminal stall = enrolWallet("Stall");
    Terminal carrier = enrolWallet("Carrier");
    assertThat(payer.tryCommand("load", "101").requireFailure())
        .contains("insufficient_funds", "101.00 EUR");
    assertThat(payer.runCommand("load", "50 eur")).contains("Loaded 50.00 EUR");

    String request = stall.runCommand("request", "12,5");
    assertThat(payer.tryCommand("pay", request).requireFailure())
        .contains("--yes", "12.50 EUR to Stall");
    String reply = payer.runCommand("pay", "--yes", request);
    assertThat(payer.runCommand("pay", request)).isEqualTo(reply);
    assertThat(payer.runCommand("confirm", stall.runCommand("accept", reply)))
        .contains("12.50 EUR to Stall: accepted");

    carrier.runCommand("relay", "import", stall.runCommand("relay", "export"));
    assertThat(carrier.runCommand("sync")).contains("Packets uploaded: 1");
    assertThat(runContact(carrier, stall)).contains("12.50 EUR", "settled");
    assertThat(payer.runCommand("sync")).contains("12.50 EUR to Stall: settled");

    assertThat(stall.runCommand("refund", "1", "2")).contains("2.00 EUR of 12.50 EUR");
    String paymentId = stall.readJson("list").at("/0/payment_id").asText();
    assertThat(stall.tryCommand("refund", paymentId).requireFailure())
        .contains("exceed", "12.50 EUR");
    assertThat(stall.runCommand("refund", paymentId, ".50")).contains("2.50 EUR of 12.50 EUR");
    assertMoney(payer, 5_250, 3_750);
    assertMoney(stall, 11_000, 0);
    test.assertLedgerConsistent();
  }

  @Test
  void keep_spentThenSynchronized_isRestoredAsFarAsTheBalanceReaches() throws IOException {
    Terminal payer = enrolWallet("Payer");
    Terminal stall = enrolWallet("Stall");
    assertThat(payer.runCommand("keep", "40")).contains("This phone has 40.00 EUR to spend.");
    payer.runCommand("pay", "--yes", stall.runCommand("request", "12,5"));

    assertThat(payer.runCommand("sync")).contains("This phone has 40.00 EUR to spend.");

    assertThat(payer.runCommand("keep", "500")).contains("has 87.50 EUR to spend, and awaits");
    assertThat(payer.runCommand("unload")).contains("Unloaded 87.50 EUR");
    assertThat(payer.readJson("balance").get("kept_amount").asLong()).isZero();
  }

  @Test
  void accept_cheaperOrRepeatedReply_exitsWithFailure() throws IOException {
    Terminal payer = enrolWallet("Payer");
    Terminal stall = enrolWallet("Stall");
    payer.runCommand("load", "50");
    String cheaperReply = payer.runCommand("pay", "--yes", stall.runCommand("request", "1"));
    String concurrentReply = payer.runCommand("pay", "--yes", stall.runCommand("request", "2"));
    stall.runCommand("request", "20");

    CommandResult mismatch = stall.tryCommand("accept", cheaperReply);
    assertThat(mismatch.requireFailure()).contains("20.00 EUR is not paid", "1.00 EUR");
    assertThat(payer.runCommand("confirm", mismatch.output()))
        .contains("1.00 EUR to Stall: accepted");
    assertThat(stall.runCommand("accept", "--amount=2", "--json", concurrentReply))
        .contains("\"paid\"");
    assertThat(stall.tryCommand("accept", "--amount=2", concurrentReply).requireFailure())
        .contains("already counted");

    String oldReply =
        payer.runCommand("pay", "--yes", stall.runCommand("request", "3", "--order=17"));
    stall.runCommand("request", "3");
    assertThat(stall.tryCommand("accept", oldReply).requireFailure()).contains("another request");
    assertThat(stall.tryCommand("request", "3", "--order=17").requireFailure())
        .contains("already paid");
    assertThat(stall.tryCommand("request", "1000.01").requireFailure()).contains("1000.00 EUR");
  }

  @Test
  void accept_rejectionCarriedBeforeReply_exitsWithFailure() throws IOException {
    Terminal payer = enrolWallet("Payer");
    Terminal stall = enrolWallet("Stall");
    payer.runCommand("load", "50");
    Path storeFile = payer.directory().resolve("wallet.db");
    byte[] backup = Files.readAllBytes(storeFile);
    payer.runCommand("pay", "--yes", stall.runCommand("request", "1"));
    payer.runCommand("sync");
    Files.write(storeFile, backup);
    deleteSigningCounter(payer);
    String reply = payer.runCommand("pay", "--yes", stall.runCommand("request", "20"));
    payer.runCommand("sync");
    stall.runCommand("relay", "import", payer.runCommand("relay", "export"));

    assertThat(stall.tryCommand("accept", reply).requireFailure())
        .contains("not paid", "serial_conflict");
  }

  @Test
  void relayImport_receiptOfDeclinedPayment_settlesIt() throws IOException {
    Terminal payer = enrolWallet("Payer");
    Terminal stall = enrolWallet("Stall");
    payer.runCommand("load", "50");
    String reply = payer.runCommand("pay", "--yes", stall.runCommand("request", "20"));
    stall.runCommand("relay", "import", payer.runCommand("relay", "export"));
    stall.runCommand("limit", "10");
    assertThat(payer.runCommand("confirm", stall.tryCommand("accept", reply).output()))
        .contains("declined");
    stall.runCommand("sync");

    assertThat(payer.runCommand("relay", "import", stall.runCommand("relay", "export")))
        .contains("20.00 EUR to Stall: settled");
  }

  @Test
  void relayConnect_depotCollects3000PacketsAndACancelledSale_leavesThePayerWhole()
      throws Exception {
    Terminal payer = enrolWallet("Payer");
    Terminal depot = enrolWallet("Depot");
    payer.runCommand("load", "2");
    assertThat(payer.runCommand("load", "3")).contains("which makes 5.00 EUR");
    payer.runCommand("pay", "--yes", depot.runCommand("request", "3.50"));
    depot.runCommand("cancel");
    addCarriedPackets(payer, 2_999);

    depot.runCommand("relay", "depot", "on");
    assertThat(runContact(payer, depot)).contains("3000 received");
    assertThat(depot.runCommand("sync"))
        .contains("declined, 3.50 EUR refunded", "Packets uploaded: 3000");
    assertThat(runContact(depot, payer)).contains("Verdicts: 3000 received", "settled");

    assertThat(payer.runCommand("unload")).contains("Unloaded 1.50 EUR");
    assertMoney(payer, 10_000, 0);
  }

  @Test
  void gateways_authorityReplaced_restoresAccessWithoutEnrolment() throws IOException {
    Terminal stall = enrolWallet("Stall");
    test.runCommand("tls", "add-authority");
    test.runCommand("tls", "renew");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(stall.tryCommand("sync").requireFailure())
                .contains("untrusted TLS certificate"));

    test.runCommand("wallet", "gateways", "--directory=" + stall.directory());

    stall.runCommand("sync");
  }

  /** Adds distinct damaged copies of the wallet's own packet, which are quick to make. */
  private static void addCarriedPackets(Terminal terminal, int packetCount) throws IOException {
    byte[] ownPacket =
        PeerText.parseMessage(terminal.runCommand("relay", "export"))
            .requireType(RelayBundle.class)
            .packets()
            .get(0);
    List<RelayRecord> records = new ArrayList<>();
    for (int index = 0; index < packetCount; index++) {
      byte[] packet = ByteBuffer.wrap(ownPacket.clone()).putLong(Long.BYTES, index).array();
      records.add(StoredPacket.tryCreate(packet, "peer", System.currentTimeMillis(), 0));
    }
    try (FileRelayStore store = new FileRelayStore(terminal.directory().resolve("relay/records"))) {
      store.replaceRecords(records);
    }
  }

  @Test
  void enrolAgain_afterKeyReplacement_locksACopyOut() throws IOException {
    Terminal owner = enrolWallet("Owner");
    Terminal copy = new Terminal(Files.createDirectory(home.resolve("Copy")));
    for (String name : List.of("wallet.key", "wallet.db", "gateways.json")) {
      Files.copy(owner.directory().resolve(name), copy.directory().resolve(name));
    }
    String replacement = test.runCommand("bank", "replace-key", "Owner", "--json");

    test.runCommand(
        "wallet",
        "enrol",
        "--again",
        new ObjectMapper().readTree(replacement).get("code").asText(),
        "--directory=" + owner.directory());

    assertThat(copy.tryCommand("load", "1").requireFailure()).contains("unauthenticated");
    assertThat(owner.runCommand("load", "2")).contains("Loaded 2.00 EUR");
  }

  @Test
  void relayExport_moreVerdictsThanABundleHolds_includesTheNewest() throws IOException {
    Terminal payer = enrolWallet("Payer");
    Terminal stall = enrolWallet("Stall");
    payer.runCommand("load", "5");
    stall.runCommand("accept", payer.runCommand("pay", "--yes", stall.runCommand("request", "1")));
    payer.runCommand("sync");
    StoredVerdict receipt;
    try (FileRelayStore store = new FileRelayStore(payer.directory().resolve("relay/records"))) {
      List<RelayRecord> records = new ArrayList<>(store.readRecords());
      receipt =
          (StoredVerdict)
              records.stream().filter(StoredVerdict.class::isInstance).findFirst().orElseThrow();
      for (int index = 0; index < RelayBundle.MAX_ITEM_COUNT; index++) {
        byte[] other =
            ByteBuffer.wrap(receipt.verdict().encode()).putLong(Long.BYTES, index).array();
        records.add(
            0,
            new StoredVerdict(
                Verdict.decode(other), StoredVerdict.Relevance.OTHER, receipt.issuedAtMillis()));
      }
      store.replaceRecords(records);
    }

    assertThat(
            PeerText.parseMessage(payer.runCommand("relay", "export"))
                .requireType(RelayBundle.class)
                .verdicts())
        .contains(receipt.verdict());
  }

  /** Returns the output of the side that connects. */
  private String runContact(Terminal listener, Terminal initiator) throws Exception {
    String address = ports.allocatePorts(1).toString();
    Process process =
        Distribution.createProcessBuilder(
                List.of(
                    "wallet", "relay", "listen", address, "--directory=" + listener.directory()))
            .start();
    try (BufferedReader notices = process.errorReader()) {
      assertThat(notices.lines().filter(line -> line.startsWith("Listening")).findFirst())
          .isPresent();
      String output = initiator.runCommand("relay", "connect", address);
      assertThat(process.waitFor()).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }

  private static void deleteSigningCounter(Terminal terminal) throws IOException {
    Files.delete(SigningCounters.locateFile(terminal.directory()));
  }

  private Terminal enrolWallet(String name) throws IOException {
    JsonNode registration =
        new ObjectMapper()
            .readTree(test.runCommand("bank", "register", name, "--name", name, "--json"));
    assertThat(registration.get("link").asText())
        .startsWith("https://")
        .endsWith("/wallet/#code=" + registration.get("code").asText());
    test.runCommand(
        "bank",
        "deposit",
        registration.get("wallet").asText(),
        "100",
        "--reference",
        "deposit-" + name);
    Terminal terminal = new Terminal(home.resolve(name));
    test.runCommand(
        "wallet",
        "enrol",
        registration.get("code").asText(),
        "--directory=" + terminal.directory());
    return terminal;
  }

  private static void assertMoney(Terminal terminal, long balance, long escrow) throws IOException {
    JsonNode result = terminal.readJson("balance");
    assertThat(
            Stream.of("/bank/balance", "/bank/escrow", "/spendable")
                .map(pointer -> result.requiredAt(pointer).asLong()))
        .containsExactly(balance, escrow, escrow);
    assertThat(
            terminal.readJson("statement").findValues("balance_change").stream()
                .mapToLong(JsonNode::asLong)
                .sum())
        .isEqualTo(balance);
    // An owner-only subdirectory protects the files below it.
    try (Stream<Path> files = Files.walk(terminal.directory(), 1)) {
      assertThat(files)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .as("%s", file)
                      .endsWith("------"));
    }
  }
}
