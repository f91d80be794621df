package org.offpay.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.bench.BenchmarkJson;

class WorkloadParserTest {
  private static final Workload DEFAULTS = WorkloadParser.parse("{}");

  @Test
  void parse_partialObjects_keepTheOtherDefaults() {
    Workload workload =
        WorkloadParser.parse(
            """
            {"copies": {"max": 9}, "phases": [{"duration_s": 2}], "wallet_count": 1e6,
             "invalid_fractions": {"serial_conflict": 0.5}, "faults": [{"action": "Pause"}]}
            """);

    assertThat(workload.copies()).isEqualTo(new Workload.Range(5, 9));
    assertThat(workload.phases()).containsExactly(new Workload.Phase(2, 60_000));
    assertThat(workload.walletCount()).isEqualTo(1_000_000);
    assertThat(workload.invalidFractions())
        .containsEntry(PaymentKind.SERIAL_CONFLICT, 0.5)
        .containsEntry(PaymentKind.GARBAGE, 0.001);
    assertThat(workload.faults())
        .containsExactly(new Fault(0, Fault.Action.PAUSE, Fault.Target.NODE, 1, 5));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"wallets": 1}                          | unknown field wallets
          {"phases": [{"rate": 1}]}               | unknown field phases[0].rate
          {"invalid_fractions": {"valid": 0}}     | unknown field invalid_fractions.valid
          {"seed": 1, "seed": 2}                  | Duplicate field 'seed'
          {"seed": "1"}                           | seed must be a JSON number
          {"seed": null}                          | seed must be a JSON number
          {"payer_count": 1.5}                    | payer_count must be an integer, but is 1.5
          {"payer_count": 4294967297}             | payer_count
          {"wallet_count": 10}                    | payer_count (400000) must not exceed wallet_count (10)
          {"serial_order": "up"}                  | serial_order must be one of [shuffled, ascending, descending]
          {"serial_order": "1"}                   | serial_order
          {"copies": {"max": 1}}                  | copies.min (5) must not exceed copies.max (1)
          {"packets_per_request": {"max": 1025}}  | packets_per_request.max must be from 1 to 1024
          {"hot_payee_shares": [0.6, 0.6]}        | hot_payee_shares must sum to at most 1
          {"invalid_fractions": {"forged": 1}}    | invalid_fractions must sum to at most 1
          {"history": {"replay_fraction": 0.1}}   | history.settled_payments is 0
          {"uplink": {"slow_fraction": 0.1}}      | uplink.slow_bytes_per_s must be from 1
          {"phases": []}                          | duration_s of phases
          {"faults": [{"at_s": 31}]}              | faults.at_s (31) must not exceed
          {"faults": [{"action": "reboot"}]}      | faults.action must be one of
          []                                      | the workload must be a JSON object
          {} {}                                   | invalid JSON in line 1
          """)
  void parse_invalidWorkload_namesTheCause(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkloadParser.parse(json))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void replaceFields_noField_returnsAnEqualWorkload() {
    assertThat(WorkloadParser.replaceFields(DEFAULTS, Map.of())).isEqualTo(DEFAULTS);
  }

  @Test
  void readFile_exampleWorkloads_areValidAndNamedAfterTheirFile() throws IOException {
    List<Path> files;
    try (Stream<Path> entries = Files.list(Path.of("../../workloads"))) {
      files = entries.toList();
    }
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      assertThat(file).hasFileName(WorkloadParser.readFile(file).name() + ".json");
    }
  }

  @Property(seed = "1", tries = 2000)
  void parse_mutatedText_succeedsOrIsRefused(
      @ForAll @IntRange(max = 1000) int position,
      @ForAll @StringLength(max = 4) @Chars({'0', '9', '-', 'e', '.', '"', ',', '[', ']', '{', '}'})
          String insertion) {
    StringBuilder json = new StringBuilder(BenchmarkJson.MAPPER.valueToTree(DEFAULTS).toString());
    json.insert(position % json.length(), insertion);

    Throwable failure = catchThrowable(() -> WorkloadParser.parse(json.toString()));

    if (failure != null) {
      assertThat(failure).isExactlyInstanceOf(IllegalArgumentException.class);
    }
  }
}
