package org.offpay.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.offpay.admin.ServerId;
import org.offpay.bench.report.ServerActivity.ServerFigures;
import org.offpay.bench.report.ServerActivity.StageLatency;

class ServerSeriesTest {
  private final ServerSeries series = new ServerSeries(ServerId.ofNode(1));

  @Test
  void computeFigures_restartAndReplay_countsEachIncreaseOnce() {
    addScrape(0, 100, 50, 1000, 700);
    addScrape(1, 101, 52, 1003, 900);
    addScrape(9, 3, 60, 1020, 100);
    addScrape(10, 4, 61, 1021, 2700);
    addScrape(11, 5, 62, 1022, 2701);

    ServerFigures figures = series.computeFigures(11);

    assertThat(figures.userSeconds()).isEqualTo(2 + 62);
    assertThat(figures.idleSeconds()).isEqualTo(22);
    assertThat(figures.workCount()).isEqualTo(2001);
    assertThat(figures.finishedSeconds()).isEqualTo(10);
    assertThat(figures.stealSeconds()).isNull();
  }

  @Test
  void computeFigures_histogram_coversOnlyTheRun() {
    String buckets =
        """
    offpay_stage_duration_seconds_bucket{stage="commit",le="0.005"} %d
    offpay_stage_duration_seconds_bucket{stage="commit",le="0.045"} %d
    offpay_stage_duration_seconds_bucket{stage="commit",le="+Inf"} %d
    process_uptime_seconds 100
    """;
    series.addScrape(0, buckets.formatted(9000, 9000, 9000));
    series.addScrape(1, buckets.formatted(9040, 9098, 9100));

    assertThat(series.computeFigures(1).stages())
        .isEqualTo(Map.of("commit", new StageLatency(45.0, null)));
  }

  private void addScrape(
      int second, int uptime, int userSeconds, int idleSeconds, int paymentCount) {
    series.addScrape(
        second,
        """
    process_uptime_seconds %d
    offpay_process_cpu_seconds_total{mode="user"} %d
    offpay_machine_cpu_seconds_total{mode="idle"} %d
    offpay_shard_payments_total{shard="0"} %d
    """
            .formatted(uptime, userSeconds, idleSeconds, paymentCount));
  }
}
