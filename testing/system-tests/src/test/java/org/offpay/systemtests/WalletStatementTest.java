package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleEnrolments;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** A statement that does not fit into the heap of {@code offpay wallet}. */
class WalletStatementTest {
  private static final int ENTRY_COUNT = 25_000;
  private static final Map<String, String> SMALL_HEAP = Map.of("OFFPAY_JAVA_OPTS", "-Xmx24m");

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @Test
  void statement_largerThanTheHeap_printsEveryEntry(@TempDir Path home) throws IOException {
    String directory = "--directory=" + home.resolve("wallet");
    String code = SampleEnrolments.registerWallet(test.getBank().getBankApi(), "Merchant", 0);
    test.runCommand("wallet", "enrol", code, directory);
    Path deposits =
        Files.writeString(
            home.resolve("deposits.csv"),
            IntStream.range(0, ENTRY_COUNT)
                .mapToObj(index -> "Merchant,1.00,deposit-" + index + "\n")
                .collect(
                    Collectors.joining("", "wallet_reference,amount,deposit_reference\n", "")));
    test.runCommand(
        "bank", "import-deposits", deposits.toString(), "--expected-total=" + ENTRY_COUNT);

    String text =
        CommandResult.runOffpay(SMALL_HEAP, "wallet", "statement", directory).requireSuccess();
    JsonNode json =
        new ObjectMapper()
            .readTree(
                CommandResult.runOffpay(SMALL_HEAP, "wallet", "statement", "--json", directory)
                    .requireSuccess());

    assertThat(text.lines().count()).isEqualTo(1 + ENTRY_COUNT);
    assertThat(json.required("entries").findValuesAsText("reference").stream().distinct().count())
        .isEqualTo(ENTRY_COUNT);
    assertThat(json.required("truncated").asBoolean()).isFalse();
  }
}
