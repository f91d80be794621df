package org.offpay.relay.upload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.wallet.BankInfo;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.client.SyncClient;
import org.offpay.client.TokenStore;
import org.offpay.protocol.upload.UploadResult;

/**
 * An uplink to the bank's gateways. Its first upload goes over HTTPS, and gets the tokens with
 * which later ones go in datagrams.
 */
public final class GatewayUplink implements Uplink {
  private final ApiClient gateways;
  private final SyncClient client;

  /** The end of the delay that came with the last results. */
  private volatile long resumeAtNanos = System.nanoTime();

  /** Keeps the tokens in memory. */
  public GatewayUplink(ApiClient gateways) {
    this(gateways, TokenStore.createVolatile());
  }

  public GatewayUplink(ApiClient gateways, TokenStore tokens) {
    this.gateways = gateways;
    client = new SyncClient(gateways, tokens);
  }

  @Override
  public List<UploadResult> uploadPackets(List<byte[]> packets) throws IOException {
    try {
      Duration remaining = Duration.ofNanos(resumeAtNanos - System.nanoTime());
      if (remaining.compareTo(Duration.ZERO) > 0) {
        throw new ApiException(
            Problem.of(ErrorCode.OVERLOADED, "the gateway has asked for a delay"), remaining);
      }
      SyncClient.Result result = client.synchronize(packets, (response, isDatagram) -> {});
      resumeAtNanos = System.nanoTime() + result.retryAfter().toNanos();
      return result.results();
    } catch (ApiException e) {
      throw describeRefusal("the upload", e);
    }
  }

  @Override
  public BankInfo fetchBankInfo() throws IOException {
    try {
      return gateways.execute(PublicCalls.getKeys());
    } catch (ApiException e) {
      throw describeRefusal("the request for the bank's keys", e);
    }
  }

  /** A refusal is unsigned and decides no packet, so it is a failure like any other. */
  private static IOException describeRefusal(String request, ApiException refusal) {
    return new IOException(request + " was refused: " + refusal.getMessage(), refusal);
  }
}
