package org.offpay.relay.upload;

import java.io.IOException;
import java.util.List;
import org.offpay.api.ApiException;
import org.offpay.api.wallet.BankInfo;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.upload.UploadResult;

/** An uplink over HTTPS. The client fails over to the next gateway within each call. */
public record GatewayUplink(ApiClient gateways) implements Uplink {
  @Override
  public List<UploadResult> uploadPackets(List<byte[]> packets) throws IOException {
    return executeCall(PublicCalls.uploadPackets(packets));
  }

  @Override
  public BankInfo fetchBankInfo() throws IOException {
    return executeCall(PublicCalls.getKeys());
  }

  /** A refusal is unsigned and decides no packet, so it is a failure like any other. */
  private <R> R executeCall(ApiCall<R> call) throws IOException {
    try {
      return gateways.execute(call);
    } catch (ApiException e) {
      throw new IOException(call + " was refused: " + e.getMessage(), e);
    }
  }
}
