package org.offpay.bench.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.offpay.admin.ServerId;
import org.offpay.bench.BenchmarkJson;
import org.offpay.bench.check.RunConditions.Downtime;
import org.offpay.bench.check.ServerLayout;
import org.offpay.bench.check.ServerLayout.ServerFault;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.HistoryWriter;
import org.offpay.bench.report.Report.FaultFigures;
import org.offpay.bench.report.Report.FaultPeriod;

/** The faults of {@code --faults}: a report's {@code faults}, with Unix times in microseconds. */
public final class ExternalFaults {
  /** In 2001. An earlier time is in another unit, or on a history file's clock. */
  private static final long MIN_UNIX_MICROS = 1_000_000_000_000_000L;

  private ExternalFaults() {}

  /** Reads an array of faults, or an object that has it as {@code faults}. */
  public static List<FaultFigures> readFile(Path file) throws IOException {
    try {
      JsonNode json = BenchmarkJson.MAPPER.readTree(Files.readAllBytes(file));
      JsonNode items = json.isObject() ? json.path("faults") : json;
      require(items.isArray(), "expected an array of faults, or an object with the array faults");
      List<FaultFigures> faults =
          Arrays.asList(BenchmarkJson.MAPPER.treeToValue(items, FaultFigures[].class));
      faults.forEach(ExternalFaults::checkFault);
      return faults;
    } catch (JacksonException exception) {
      throw new IllegalArgumentException("faults " + file + ": " + exception.getOriginalMessage());
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("faults " + file + ": " + exception.getMessage());
    }
  }

  /** Returns the periods that {@code faults} excuse, in Unix microseconds. */
  public static List<Downtime> listDowntimes(List<FaultFigures> faults, ServerLayout layout) {
    List<ServerFault> serverFaults = new ArrayList<>();
    for (FaultFigures fault : faults) {
      for (FaultPeriod period : fault.servers()) {
        long readyMicros = period.endUs() + HistoryClock.toMicros(fault.recoveredAfterSeconds());
        serverFaults.add(
            new ServerFault(
                ServerId.parse(period.server()),
                fault.action(),
                period.startUs(),
                period.endUs(),
                readyMicros));
      }
    }
    return layout.listDowntimes(serverFaults);
  }

  /** Returns {@code faults} for the report of a load that started at {@code loadStartMicros}. */
  public static List<FaultFigures> shiftToHistoryFile(
      List<FaultFigures> faults, long loadStartMicros) {
    long offsetMicros = HistoryWriter.LOAD_START_MICROS - loadStartMicros;
    List<FaultFigures> shifted = new ArrayList<>();
    for (FaultFigures fault : faults) {
      long startMicros =
          fault.servers().stream().mapToLong(FaultPeriod::startUs).min().orElseThrow();
      List<FaultPeriod> periods =
          fault.servers().stream()
              .map(
                  period ->
                      new FaultPeriod(
                          period.server(),
                          period.startUs() + offsetMicros,
                          period.endUs() + offsetMicros))
              .toList();
      shifted.add(
          new FaultFigures(
              HistoryClock.toSeconds(startMicros - loadStartMicros),
              fault.action(),
              fault.target(),
              periods,
              fault.recoveredAfterSeconds()));
    }
    return shifted;
  }

  private static void checkFault(FaultFigures fault) {
    require(
        fault != null
            && fault.action() != null
            && fault.servers() != null
            && !fault.servers().isEmpty(),
        "each fault needs an action and servers");
    require(
        fault.recoveredAfterSeconds() >= 0,
        "recovered_after_s must not be negative, but is " + fault.recoveredAfterSeconds());
    for (FaultPeriod period : fault.servers()) {
      require(period != null && period.server() != null, "each of servers needs a server");
      ServerId server = ServerId.parse(period.server());
      require(
          period.startUs() >= MIN_UNIX_MICROS
              && period.endUs() >= period.startUs()
              && period.endUs() < 10 * MIN_UNIX_MICROS,
          "start_us (%d) and end_us (%d) of %s must be ascending Unix times in microseconds"
              .formatted(period.startUs(), period.endUs(), server));
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
