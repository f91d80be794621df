package org.offpay.simulator.result;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.offpay.cluster.config.ConfigCodec;

/**
 * The result of some or all partitions of a run. The counters, and so the audit, are exact.
 *
 * @param samplingInterval {@code payments} holds one in this many payments, a power of two
 * @param radioBytesByPhone sent plus received
 */
public record SimulationResult(
    RunDescription run,
    List<Integer> partitionIndexes,
    long elapsedMillis,
    Map<Counter, Long> counters,
    int samplingInterval,
    List<PaymentTrace> payments,
    long[] radioBytesByPhone,
    StormResult storm) {
  public static final String FILE_SUFFIX = ".json.gz";

  // A trace takes about 15 bytes in a file.
  private static final int MAX_TRACES_PER_RUN = 200_000;
  private static final int MIN_TRACE_LIMIT = 2_000;

  /** Merges the results of all partitions of one run, and refuses any other set of results. */
  public static SimulationResult mergeResults(List<SimulationResult> parts) {
    List<Integer> indexes = requireCompleteRun(parts);
    int interval = parts.stream().mapToInt(SimulationResult::samplingInterval).max().orElseThrow();
    Map<Counter, Long> sums = new EnumMap<>(Counter.class);
    Map<Long, PaymentTrace> traces = new HashMap<>();
    for (SimulationResult part : parts) {
      part.counters.forEach((counter, value) -> sums.merge(counter, value, Long::sum));
      part.samplePayments(interval)
          .forEach(trace -> traces.merge(trace.key(), trace, PaymentTrace::mergeWith));
    }
    return new SimulationResult(
        parts.get(0).run,
        indexes,
        parts.stream().mapToLong(SimulationResult::elapsedMillis).max().orElseThrow(),
        sums,
        interval,
        List.copyOf(traces.values()),
        parts.stream().flatMapToLong(part -> Arrays.stream(part.radioBytesByPhone)).toArray(),
        parts.stream().map(SimulationResult::storm).reduce(StormResult::mergeWith).orElseThrow());
  }

  public static SimulationResult readFile(Path file) throws IOException {
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(compressed)) {
      return ConfigCodec.decode(input.readAllBytes(), SimulationResult.class, file.toString());
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is not a complete partition result: " + e.getMessage(), e);
    }
  }

  /** Writes this result, with as large a sample of its payments as keeps the file small. */
  public void writeFile(Path file) throws IOException {
    int traceLimit = Math.max(MIN_TRACE_LIMIT, MAX_TRACES_PER_RUN / run.partitionCount());
    int interval = samplingInterval;
    while (samplePayments(interval).size() > traceLimit) {
      interval *= 2;
    }
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(
          ConfigCodec.encode(
              new SimulationResult(
                  run,
                  partitionIndexes,
                  elapsedMillis,
                  counters,
                  interval,
                  samplePayments(interval),
                  radioBytesByPhone,
                  storm)));
    }
  }

  public long getCounter(Counter counter) {
    return requireNonNull(counters.get(counter), () -> "the result has no counter " + counter);
  }

  private List<PaymentTrace> samplePayments(int interval) {
    return payments.stream().filter(trace -> trace.isInSample(interval)).toList();
  }

  private static List<Integer> requireCompleteRun(List<SimulationResult> parts) {
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("found no partition results (*" + FILE_SUFFIX + ")");
    }
    RunDescription run = parts.get(0).run;
    Set<Integer> indexes = new TreeSet<>();
    for (SimulationResult part : parts) {
      if (!part.run.equals(run)) {
        throw new IllegalArgumentException(
            "the results are from different runs: " + run + " and " + part.run);
      }
      for (int index : part.partitionIndexes) {
        if (!indexes.add(index)) {
          throw new IllegalArgumentException("partition " + index + " has more than one result");
        }
      }
    }
    List<Integer> missing =
        IntStream.range(0, run.partitionCount())
            .boxed()
            .filter(index -> !indexes.contains(index))
            .toList();
    if (!missing.isEmpty()) {
      throw new IllegalArgumentException("the results of partitions " + missing + " are missing");
    }
    return List.copyOf(indexes);
  }
}
