package org.offpay.bench.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import javax.crypto.Cipher;
import org.offpay.bench.history.History;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.client.DatagramExchange;
import org.offpay.client.DatagramExchange.Transmission;
import org.offpay.client.GatewayDirectory;
import org.offpay.client.GatewaySelector;
import org.offpay.client.PublicCalls;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.UploadResult;

/** Keeps the generator's own cold start out of the first seconds. No gateway sees a packet. */
public final class ClientWarmUp {
  private static final GatewayDirectory DIRECTORY =
      new GatewayDirectory(
          List.of(URI.create("https://a.invalid"), URI.create("https://b.invalid")));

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

  /** A token is replaced by its answer, so the reserve must outlast the longest delay of those. */
  private static final double TOKEN_RESERVE_SECONDS = 10;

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
    Cipher cipher = NativeCryptoProvider.INSTANCE.createAesGcmCipher();
    for (int request = 0; request < schedule.getRequestCount(); request++) {
      UploadOperation operation = new UploadOperation(history, log, request);
      if (request % 2 == 0) {
        simulateDatagrams(operation, cipher);
      } else {
        SyncRequest sent = operation.createRequest(null, 0);
        Response response =
            new Response(PublicCalls.synchronize(sent), HTTP_OK, createResponse(sent), 0, null);
        operation.handleAttempt(new Attempt(0, 0, 0, 0, response, ""));
      }
    }
  }

  /** Fetches the bank's keys and tokens, and opens connections if the workload keeps them. */
  public static void prepareConnections(GatewayClient client, Workload workload)
      throws InterruptedException {
    Workload.Range sizes = workload.packetsPerRequest();
    double requestsPerUpload = 2.0 / (sizes.min() + sizes.max());
    if (workload.requestsPerConnection() == 0) {
      double httpsShare = 1 - workload.datagramFraction();
      double uploadsPerSecond =
          workload.phases().get(0).uploadsPerSecond() * requestsPerUpload * httpsShare;
      double callsPerSecond =
          workload.balanceReadsPerSecond() * httpsShare + workload.allowanceIssuesPerSecond();
      client.openConnections(
          Math.min(MAX_CONNECTION_COUNT, uploadsPerSecond * EXPECTED_LATENCY_SECONDS),
          Math.min(MAX_CONNECTION_COUNT, callsPerSecond * EXPECTED_CALL_LATENCY_SECONDS));
    }
    ClosedLoop.runTasks(
        KEY_FETCH_COUNT, KEY_FETCHES_IN_FLIGHT, call -> client.sendCall(PublicCalls::getKeys));
    double peakUploadsPerSecond =
        workload.phases().stream().mapToDouble(Workload.Phase::uploadsPerSecond).max().orElse(0);
    fetchTokens(
        client,
        (peakUploadsPerSecond * requestsPerUpload + workload.balanceReadsPerSecond())
            * workload.datagramFraction()
            * Math.min(TOKEN_RESERVE_SECONDS, workload.getDurationSeconds()));
  }

  private static void fetchTokens(GatewayClient client, double tokenCount)
      throws InterruptedException {
    SyncRequest request = new SyncRequest(List.of(), SyncRequest.MAX_TOKEN_COUNT, null, null);
    ClosedLoop.runTasks(
        (int) Math.ceil(tokenCount / SyncRequest.MAX_TOKEN_COUNT),
        KEY_FETCHES_IN_FLIGHT,
        call ->
            client
                .sendCall(() -> PublicCalls.synchronize(request))
                .thenAccept(reply -> client.addTokens(reply.value().tokens())));
  }

  private static void simulateDatagrams(UploadOperation operation, Cipher cipher) {
    Random random = ThreadLocalRandom.current();
    DatagramToken token =
        ByteReader.parseMessage("token", new byte[DatagramToken.LENGTH], DatagramToken::readFrom);
    SyncRequest request = operation.createRequest(token, 1);
    DatagramExchange exchange =
        new DatagramExchange(
            cipher, random, token, request, 0, new GatewaySelector(DIRECTORY, 0, random), 0);
    Attempt attempt = new Attempt(0, 0, 0, 0, null, "");
    for (Transmission sent = exchange.pollTransmission(0);
        sent != null;
        sent = exchange.pollTransmission(0)) {
      byte[] datagram = sent.datagram();
      SyncRequest part = SyncRequest.decode(requireNonNull(token.decryptRequest(cipher, datagram)));
      byte[] answer = token.encryptResponse(cipher, random, datagram, createResponse(part));
      operation.handleAnswer(requireNonNull(exchange.acceptDatagram(answer, 0, 0)), attempt);
    }
    operation.finishDatagrams(attempt);
  }

  private static byte[] createResponse(SyncRequest request) {
    UploadResult result = new UploadResult.Decided(new byte[Verdict.LENGTH]);
    List<UploadResult> results = Collections.nCopies(request.packets().size(), result);
    return new SyncResponse(0, 0, results, List.of(), null, null, null, new byte[0]).encode();
  }
}
