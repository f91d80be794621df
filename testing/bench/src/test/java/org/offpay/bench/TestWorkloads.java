package org.offpay.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.util.Map;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;

/** Small workloads for tests. */
public final class TestWorkloads {
  private static final Workload SMALL =
      WorkloadParser.parse(
          """
          {"wallet_count": 2000, "payer_count": 1000, "payee_count": 50,
           "phases": [{"duration_s": 10, "uploads_per_s": 2000}], "copies": {"min": 1, "max": 1}}
          """);

  private TestWorkloads() {}

  /** Returns 20,000 first copies in 10 s, with these JSON members, quoted by ', replaced. */
  public static Workload createWorkload(String members) {
    try {
      Map<String, Object> fields =
          BenchmarkJson.MAPPER.readValue(
              "{" + members.replace('\'', '"') + "}", new TypeReference<>() {});
      return WorkloadParser.replaceFields(SMALL, fields);
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(exception);
    }
  }
}
