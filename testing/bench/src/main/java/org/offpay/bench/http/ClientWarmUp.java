package org.offpay.bench.http;

import java.util.Collections;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

/** Keeps the generator's own cold start out of the first seconds. No gateway sees a packet. */
public final class ClientWarmUp {
  private static final String DRY_RUN_WORKLOAD =
      """
      {"payer_count": 1000, "phases": [{"duration_s": 12}], "allowance_issues_per_s": 0}
      """;
  private static final int KEY_FETCH_COUNT = 2_000;
  private static final int KEY_FETCHES_IN_FLIGHT = 64;
  private static final int MAX_CONNECTION_COUNT = 8_000;

  /** Connections are opened for the requests of this much time. */
  private static final double EXPECTED_LATENCY_SECONDS = 0.1;

  /** Longer, so that calls need no handshake when uploads overload the gateways. */
  private static final double EXPECTED_CALL_LATENCY_SECONDS = 0.5;

  private ClientWarmUp() {}

  /** Gets the upload code compiled, on a scratch history and synthetic responses. */
  public static void compileUploadPath() {
    Plan plan = Planner.createPlan(WorkloadParser.parse(DRY_RUN_WORKLOAD));
    History history = History.create(plan, new long[0], new long[0]);
    for (int packet = 0; packet < plan.getPacketCount(); packet++) {
      history.packets().putPacket(packet, new byte[PacketHeader.PACKET_LENGTH]);
    }
    UploadSchedule schedule = plan.timedUploads();
    UploadLog log = history.addUploadLog(schedule);
    UploadResult result = new UploadResult.Decided(new byte[Verdict.LENGTH]);
    for (int request = 0; request < schedule.getRequestCount(); request++) {
      int packetCount = schedule.getEndUpload(request) - schedule.getFirstUpload(request);
      byte[] body = UploadCodec.encodeResponse(Collections.nCopies(packetCount, result));
      long micros = HistoryClock.getMicros();
      UploadOperation operation = new UploadOperation(history, log, request);
      operation.createCall();
      operation.handleAttempt(
          new Attempt(0, micros, micros, micros, new Response(200, body, 0), ""));
    }
  }

  /** Fetches the bank's keys, as phones do, and opens connections if the workload keeps them. */
  public static void prepareConnections(GatewayClient client, Workload workload)
      throws InterruptedException {
    if (workload.requestsPerConnection() == 0) {
      Workload.Range sizes = workload.packetsPerRequest();
      double uploadsPerSecond =
          workload.phases().get(0).uploadsPerSecond() * 2 / (sizes.min() + sizes.max());
      double callsPerSecond =
          workload.balanceReadsPerSecond() + workload.allowanceIssuesPerSecond();
      client.openConnections(
          Math.min(MAX_CONNECTION_COUNT, uploadsPerSecond * EXPECTED_LATENCY_SECONDS),
          Math.min(MAX_CONNECTION_COUNT, callsPerSecond * EXPECTED_CALL_LATENCY_SECONDS));
    }
    ClosedLoop.runTasks(
        KEY_FETCH_COUNT, KEY_FETCHES_IN_FLIGHT, call -> client.sendCall(PublicCalls::getKeys));
  }
}
