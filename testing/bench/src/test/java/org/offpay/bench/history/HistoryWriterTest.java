package org.offpay.bench.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.bench.TestWorkloads.createWorkload;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.bench.BenchmarkJson;
import org.offpay.bench.SimulatedRun;

class HistoryWriterTest {
  @TempDir Path directory;

  @Test
  void writeFile_completeRun_hasTheDocumentedLines() throws IOException {
    History history =
        new SimulatedRun(createWorkload("'uplink': {'hangup_fraction': 0.1}")).simulate().history;
    Path file = directory.resolve("history.jsonl");

    HistoryWriter.writeFile(history, 0, 0, gateway -> gateway, file);

    List<JsonNode> lines = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      lines.add(BenchmarkJson.MAPPER.readTree(line));
    }
    long intactCount = lines.stream().filter(line -> line.path("intact").asBoolean()).count();
    assertThat(lines.stream().collect(groupingBy(HistoryWriterTest::listFields, counting())))
        .isEqualTo(
            Map.of(
                "deposit: wallet amount",
                1050L,
                "allowance: wallet allowance_id ceiling start_us end_us",
                (long) history.plan().allowances().size(),
                "payment: payment_id payer allowance_id serial payee amount kind",
                intactCount,
                "upload: payment_id intact gateway start_us end_us outcome verdict_sha256 accepted_us"
                    + " accepting_gateway decided_us",
                20_000L,
                "read: wallet gateway start_us end_us balance escrow",
                5000L,
                "snapshot: start_us end_us balance_total escrow_total",
                1L,
                "final: wallet balance escrow",
                1050L));
    assertThat(lines.stream().map(line -> line.path("outcome").asText()).distinct())
        .contains("settled", "forged", "tampered", "serial_conflict", "null");
  }

  private static String listFields(JsonNode line) {
    return line.propertyStream()
        .skip(1)
        .map(Map.Entry::getKey)
        .collect(joining(" ", line.get("type").asText() + ": ", ""));
  }
}
