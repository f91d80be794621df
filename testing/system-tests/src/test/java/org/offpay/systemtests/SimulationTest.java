package org.offpay.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.relay.routing.Routing;
import org.offpay.simulator.Pace;
import org.offpay.simulator.ProgressLog;
import org.offpay.simulator.Simulation;
import org.offpay.simulator.concurrent.TaskPool;
import org.offpay.simulator.partition.CrowdPartition;
import org.offpay.simulator.schedule.Activity;
import org.offpay.simulator.schedule.Faults;
import org.offpay.simulator.schedule.Festival;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Small crowds against real processes. An exit code of 0 means that the audit passed. */
class SimulationTest {
  private static final String FAULTS =
      "--misbehaving-relays 0.2 --killed-steps 0.2 --cloned-wallets 0.1 --wrong-clocks 0.1 --payments-per-day 12";
  private static final String FESTIVAL = "--phones 120 --duration 4h " + FAULTS;
  private static final String DATAGRAM_METRIC = "offpay_gateway_datagrams_total";
  private static final String HANDSHAKE_METRIC = "offpay_gateway_handshakes_total";

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));
  @TempDir private Path directory;

  @Test
  void simulate_festivalInOneProcessOrThree_passesTheAuditWithTheSameSales() throws IOException {
    JsonNode whole = runSimulation(FESTIVAL);
    assertThat(
            List.of(
                "honest_settled_payments",
                "transit_sales",
                "revoked_gates",
                "rejected_payments",
                "killed_apps",
                "invalid_uploads",
                "cut_contacts"))
        .allMatch(counter -> getCounter(whole, counter) > 0);
    assertThat(getCounter(whole, "ticket_sales")).isEqualTo(getCounter(whole, "accepted_sales"));
    assertThat(whole.get("notification_ratio").asDouble()).isPositive();
    assertThat(directory.resolve("report.html"))
        .content()
        .contains("Time until the seller knows", "<polyline");

    try (PortAllocator ports = new PortAllocator();
        TaskPool pool = new TaskPool("partition", 3)) {
      Path peerFile =
          Files.writeString(
              directory.resolve("peers.txt"),
              ports.allocatePorts(1)
                  + "\n"
                  + ports.allocatePorts(1)
                  + "\n"
                  + ports.allocatePorts(1));
      pool.runForEach(
          3,
          index ->
              runSimulation(
                  FESTIVAL + " --run-id split --upload-rate 5000 --partition " + index + "/3",
                  "--peers",
                  peerFile.toString()));
    }
    JsonNode merged =
        new ObjectMapper()
            .readTree(
                CommandResult.runOffpay(
                        "simulate",
                        "merge",
                        directory.toString(),
                        "--json",
                        "--output-directory",
                        directory.toString())
                    .requireSuccess());

    assertThat(getCounter(merged, "remote_encounters")).isPositive();
    for (String counter :
        List.of("encounters", "honest_settled_payments", "audited_payers", "audited_stalls")) {
      assertThat(getCounter(merged, counter)).as(counter).isEqualTo(getCounter(whole, counter));
    }
    test.assertLedgerConsistent();
  }

  /**
   * The speed keeps the second for which a gateway reuses its deny list a small part of the run.
   */
  @Test
  void simulate_clonedWalletsAndTwoGates_losesLessWithTheDenyList() throws IOException {
    String options =
        "--phones 500 --duration 6h --payments-per-day 20 --cloned-wallets 0.1 --coverage 1";

    JsonNode without = runSimulation(options + " --no-deny-list");
    JsonNode with = runSimulation(options + " --speed 1800");

    assertThat(getCounter(with, "audited_gates")).isEqualTo(2);
    assertThat(getCounter(without, "denied_sales")).isZero();
    assertThat(getCounter(with, "rejected_amount"))
        .isLessThan(getCounter(without, "rejected_amount"));
    assertThat(with.get("avoided_loss_ratio").asDouble()).isPositive();
    assertThat(getCounter(with, "deny_list_radio_bytes"))
        .isGreaterThan(getCounter(without, "deny_list_radio_bytes"));
  }

  @Test
  void simulate_contactFilesWithAGatewayAndANodeDown_passesTheAudit() throws IOException {
    test.getCluster().killServer(ServerId.ofGateway(0));
    test.getCluster().killServer(ServerId.ofNode(0));
    Path samples = directory.resolve("samples.dat.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(samples))) {
      output.write(generateContacts("%2$s %3$s %4$s\n").getBytes(UTF_8));
    }
    Path events =
        Files.writeString(
            directory.resolve("events.txt"),
            generateContacts("%1$s CONN %3$s %4$s up\n%2$s CONN %3$s %4$s down\n"));

    JsonNode fromSamples = runSimulation(FAULTS, "--contacts", samples.toString());
    JsonNode fromEvents = runSimulation(FAULTS, "--contacts", events.toString());

    assertThat(getCounter(fromSamples, "honest_settled_payments"))
        .isPositive()
        .isEqualTo(getCounter(fromEvents, "honest_settled_payments"));
  }

  @Test
  void runPartition_coverageReturns_buyersSendDatagramsAndEachSellerMakesAHandshake()
      throws IOException {
    int phoneCount = 120;
    Activity activity = new Activity(1, 8, 0);
    Scenario scenario =
        new Scenario(
            new Festival(phoneCount, Duration.ofHours(4), activity),
            activity,
            new Faults(0, 0, 0, 0, 0),
            Routing.DEFAULT,
            /* usesDenyList= */ true);
    long buyerCount = IntStream.range(0, phoneCount).filter(scenario::isVisitor).count();
    List<Double> datagramCounts = new ArrayList<>();
    List<Double> handshakeCounts = new ArrayList<>();
    ProgressLog progress =
        new ProgressLog(
            line -> {
              if (line.contains("coverage returns") || line.contains("the uploads have ended")) {
                datagramCounts.add(test.sumMetric(ServerId.ofGateway(0), DATAGRAM_METRIC));
                handshakeCounts.add(test.sumMetric(ServerId.ofGateway(0), HANDSHAKE_METRIC));
              }
            });
    Pace pace = new Pace(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    new Simulation(scenario, CrowdPartition.WHOLE_RUN, "storm", pace, progress)
        .runPartition(
            GatewayClients.load(test.getCluster().getDirectory().configFile()).selectGateway(0));

    assertThat(datagramCounts.get(1) - datagramCounts.get(0))
        .isGreaterThanOrEqualTo((double) buyerCount);
    assertThat(handshakeCounts.get(1) - handshakeCounts.get(0))
        .isGreaterThanOrEqualTo((double) (phoneCount - buyerCount));
  }

  @Test
  void simulate_bankTotalDiffersFromTheGates_failsTheAudit() throws IOException {
    // The run finds its transit wallet already registered, with one minor unit that no gate took.
    SigningKey key =
        PortableCryptoProvider.INSTANCE.importP256Key(
            new SecretBytes(Sha256.computeDigest("extra".getBytes(UTF_8))));
    ApiClient bankApi = test.getBank().getBankApi();
    WalletId transit =
        bankApi
            .execute(
                BankCalls.registerWallet(
                    new Registration("simulation-extra-transit", "transit", WalletKey.of(key))))
            .wallet();
    bankApi.execute(BankCalls.depositFunds(TransactionRequest.of(transit, 1, "extra")));
    String[] arguments = {
      "simulate",
      "--phones=20",
      "--duration=2h",
      "--run-id=extra",
      "--output-directory=" + directory
    };

    CommandResult result = test.tryCommand(arguments);

    result.requireFailure();
    assertThat(result.output()).containsPattern("transit gates' total equals the bank's +FAILED");
    assertThat(test.tryCommand(arguments).requireFailure()).contains("new run id");
  }

  private JsonNode runSimulation(String options, String... pathOptions) throws IOException {
    String[] arguments =
        Stream.of(
                ("simulate --json " + options).split(" "),
                new String[] {"--output-directory", directory.toString()},
                pathOptions)
            .flatMap(Arrays::stream)
            .toArray(String[]::new);
    return new ObjectMapper().readTree(test.runCommand(arguments));
  }

  private static long getCounter(JsonNode summary, String name) {
    return summary.get("counters").get(name).asLong();
  }

  /** {@code template} takes the start, the end and the two ids of a contact. */
  private static String generateContacts(String template) {
    Random random = new Random(1);
    return IntStream.range(0, 600)
        .mapToObj(
            index ->
                template.formatted(
                    40 * index, 40 * index + 20, index % 40, (index + random.nextInt(1, 40)) % 40))
        .collect(joining());
  }
}
