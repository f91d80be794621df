package org.offpay.simulator.result;

import java.util.Map;

/** What all partitions of one run have in common. */
public record RunDescription(
    String runId, int partitionCount, int durationSeconds, Map<String, String> parameters) {
  public RunDescription {
    if (!runId.matches("[\\w.-]{1,32}")) {
      throw new IllegalArgumentException(
          "run id must be 1 to 32 letters, digits, '_', '.' or '-', got '" + runId + "'");
    }
  }
}
