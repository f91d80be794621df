package org.offpay.cluster.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where the time of this process and of its machine goes, as Linux counts it. Elsewhere there are
 * no such series.
 */
final class MachineMetrics implements MeterBinder {

  private static final Pattern SEPARATOR = Pattern.compile("[\\s:]+");
  private static final double TICKS_PER_SECOND = 100;

  /** The columns of a CPU's line in /proc/stat. Interrupts are mostly the network's. */
  private static final Map<String, List<Integer>> COLUMNS_BY_MODE =
      Map.of(
          "user",
          List.of(1, 2),
          "kernel",
          List.of(3, 6, 7),
          "idle",
          List.of(4),
          "iowait",
          List.of(5),
          "steal",
          List.of(8));

  private interface Reading {
    double readValue() throws IOException;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    register(
        registry,
        "offpay.process.cpu.seconds",
        Tags.of("mode", "user"),
        () -> readProcessSeconds(11));
    register(
        registry,
        "offpay.process.cpu.seconds",
        Tags.of("mode", "kernel"),
        () -> readProcessSeconds(12));
    if (!Double.isNaN(tryRead(() -> readCpuRows().count()))) {
      Gauge.builder("offpay.machine.cpus", () -> tryRead(() -> readCpuRows().count()))
          .register(registry);
    }
    COLUMNS_BY_MODE.forEach(
        (mode, columns) ->
            register(
                registry,
                "offpay.machine.cpu.seconds",
                Tags.of("mode", mode),
                () -> readCpuSeconds(columns)));
    register(
        registry,
        "offpay.machine.sent.bytes",
        Tags.empty(),
        () ->
            readRows("/proc/net/dev", "")
                .skip(2)
                .mapToDouble(row -> Double.parseDouble(row[9]))
                .sum());
    register(
        registry,
        "offpay.machine.disk.busy.seconds",
        Tags.empty(),
        () ->
            readRows("/proc/diskstats", "")
                .mapToDouble(row -> Double.parseDouble(row[12]) / 1000)
                .max()
                .orElseThrow());
  }

  private static void register(MeterRegistry registry, String name, Tags tags, Reading reading) {
    if (!Double.isNaN(tryRead(reading))) {
      // The registry holds the function strongly, but not its argument.
      FunctionCounter.builder(name, MachineMetrics.class, unused -> tryRead(reading))
          .tags(tags)
          .register(registry);
    }
  }

  private static double tryRead(Reading reading) {
    try {
      return reading.readValue();
    } catch (IOException | RuntimeException notLinux) {
      return Double.NaN;
    }
  }

  /** {@code column} counts from the end of the command's name, which may have spaces. */
  private static double readProcessSeconds(int column) throws IOException {
    String line = Files.readString(Path.of("/proc/self/stat"));
    return Double.parseDouble(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)[column])
        / TICKS_PER_SECOND;
  }

  private static double readCpuSeconds(List<Integer> columns) throws IOException {
    return readCpuRows()
            .flatMap(row -> columns.stream().map(column -> row[column]))
            .mapToLong(Long::parseLong)
            .sum()
        / TICKS_PER_SECOND;
  }

  /** Returns the lines of the CPUs that this process may run on. */
  private static Stream<String[]> readCpuRows() throws IOException {
    String[] status = readRows("/proc/self/status", "Cpus_allowed:").findFirst().orElseThrow();
    BigInteger mask = new BigInteger(status[1].replace(",", ""), 16);
    // The first line has the totals.
    return readRows("/proc/stat", "cpu")
        .skip(1)
        .filter(row -> mask.testBit(Integer.parseInt(row[0].substring("cpu".length()))));
  }

  /** Splits the lines that start with {@code prefix}. */
  private static Stream<String[]> readRows(String file, String prefix) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> SEPARATOR.split(line.strip()));
  }
}
