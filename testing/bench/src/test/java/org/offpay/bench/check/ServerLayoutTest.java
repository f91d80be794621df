package org.offpay.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.admin.ServerId;
import org.offpay.bench.check.ServerLayout.ServerFault;
import org.offpay.bench.workload.Fault.Action;

class ServerLayoutTest {
  private static final long FAULT_MICROS = 60_000_000;

  @ParameterizedTest
  @CsvSource({"1, KILL, 12", "1, PARTITION, 12", "1, SLOW_DISK, 62", "2, KILL, 64"})
  void listDowntimes_nodeFaults_excuseALagBeyondAnElectionOnlyForAnOutageOrSlowdown(
      int nodeCount, Action action, long expectedLagSeconds) {
    ServerLayout layout = new ServerLayout(List.of(0), List.of(List.of(0, 1, 2)));
    List<ServerFault> faults =
        IntStream.range(0, nodeCount)
            .mapToObj(
                node ->
                    new ServerFault(ServerId.ofNode(node), action, 0, FAULT_MICROS, FAULT_MICROS))
            .toList();

    RunConditions conditions = new RunConditions(0, 0, 0, layout.listDowntimes(faults));

    assertThat(conditions.computeMaxExpiryLag(0, FAULT_MICROS))
        .isEqualTo(expectedLagSeconds * 1_000_000);
  }
}
