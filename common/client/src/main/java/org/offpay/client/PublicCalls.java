package org.offpay.client;

import java.util.List;
import java.util.Map;
import org.offpay.api.Parameter;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.DenyListUpdate;
import org.offpay.api.wallet.EnrolmentRequest;
import org.offpay.api.wallet.GatewayList;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

/** The calls that need no credential. */
public final class PublicCalls {
  private static final Map<String, String> UPLOAD_HEADERS =
      Map.of("Content-Type", UploadCodec.CONTENT_TYPE);

  private PublicCalls() {}

  public static ApiCall<BankInfo> getKeys() {
    return CallBuilder.of(PublicEndpoints.GET_KEYS).build();
  }

  public static ApiCall<GatewayList> listGateways() {
    return CallBuilder.of(PublicEndpoints.LIST_GATEWAYS).build();
  }

  /** Gets the deny list, unless its checksum is {@code knownChecksum}. The caller verifies it. */
  public static ApiCall<DenyListUpdate> getDenyList(long knownChecksum) {
    return CallBuilder.of(PublicEndpoints.GET_DENY_LIST)
        .with(Parameter.KNOWN_CHECKSUM, knownChecksum)
        .build();
  }

  public static ApiCall<PayeeIdentity> enrolWallet(String code, WalletKey publicKey) {
    return CallBuilder.of(PublicEndpoints.ENROL).build(new EnrolmentRequest(code, publicKey));
  }

  public static ApiCall<Claim> fileClaim(ClaimRequest request) {
    return CallBuilder.of(PublicEndpoints.FILE_CLAIM).build(request);
  }

  /** Sends a sync message over HTTPS. The caller verifies what the response holds. */
  public static ApiCall<SyncResponse> synchronize(SyncRequest request) {
    return new ApiCall<>(
        "POST",
        PublicEndpoints.SYNC_PATH,
        UPLOAD_HEADERS,
        request.encode(),
        new ApiCall.Decoder<SyncResponse>() {
          @Override
          public SyncResponse decode(byte[] responseBody) {
            return SyncResponse.decode(request, responseBody);
          }

          @Override
          public boolean isPartial(SyncResponse response) {
            SyncRefusal refusal = response.refusal();
            return hasUndecided(response.results())
                || (refusal != null && refusal.reason() == SyncRefusal.Reason.UNAVAILABLE);
          }
        });
  }

  /** Uploads packets. The results are in their order; the caller verifies each verdict. */
  public static ApiCall<List<UploadResult>> uploadPackets(List<byte[]> packets) {
    int packetCount = packets.size();
    return new ApiCall<>(
        "POST",
        PublicEndpoints.PACKETS_PATH,
        UPLOAD_HEADERS,
        UploadCodec.encodeRequest(packets),
        new ApiCall.Decoder<List<UploadResult>>() {
          @Override
          public List<UploadResult> decode(byte[] responseBody) {
            List<UploadResult> results = UploadCodec.decodeResponse(responseBody);
            Protocol.requireRange("result count", results.size(), packetCount, packetCount);
            return results;
          }

          @Override
          public boolean isPartial(List<UploadResult> results) {
            return hasUndecided(results);
          }
        });
  }

  private static boolean hasUndecided(List<UploadResult> results) {
    return results.stream().anyMatch(result -> result instanceof UploadResult.Undecided);
  }
}
