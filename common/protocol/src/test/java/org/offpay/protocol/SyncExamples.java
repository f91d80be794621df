package org.offpay.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.protocol.upload.UploadResult;

/** The sync messages of the test vectors. */
public final class SyncExamples {
  public static final TokenKeys TOKEN_KEYS =
      new TokenKeys(Examples.BANK_ID, 2, Examples.createSecret(3));
  public static final DatagramToken TOKEN = TOKEN_KEYS.issueToken(createConstantRandom(0xe0));

  private static final WalletVersions VERSIONS =
      new WalletVersions(
          Examples.DENY_LIST.getChecksum(),
          WalletVersions.computeDigest(Examples.PAYEE_CERTIFICATE.encodeBody()),
          WalletVersions.digestAllowances(new TreeMap<>(Map.of(400L, 1))),
          1250);
  private static final SyncHoldings HOLDINGS = new SyncHoldings(7, VERSIONS, 256, "120-0-87");
  private static final SyncSection.Claims CLAIMS =
      new SyncSection.Claims(
          Examples.PAYER,
          WalletKey.of(Examples.PAYER_KEY),
          Examples.NOW_MILLIS + 30_000,
          true,
          SyncSection.BalanceRead.STRONG);

  public static final SyncRequest HTTPS_REQUEST =
      new SyncRequest(
          List.of(Examples.createPacket()),
          1,
          HOLDINGS,
          CLAIMS.sign(Examples.BANK_ID, Examples.PAYER_KEY, null, HOLDINGS));
  public static final SyncRequest DATAGRAM_REQUEST =
      new SyncRequest(
          List.of(Examples.createPacket()),
          1,
          null,
          CLAIMS.sign(Examples.BANK_ID, Examples.PAYER_KEY, TOKEN, null));
  public static final SyncResponse RESPONSE =
      new SyncResponse(
          7,
          0,
          List.of(new UploadResult.Decided(Examples.RECEIPT.encode())),
          List.of(TOKEN_KEYS.issueToken(createConstantRandom(0xe1))),
          null,
          new SyncStatus(
              Examples.NOW_MILLIS, VERSIONS, List.of(new SyncStatus.Usage(400, 8750, 1))),
          new SyncBalance(Examples.NOW_MILLIS, 500, 8750, 7, false),
          new byte[0]);
  public static final SyncResponse REFUSAL =
      new SyncResponse(
          7,
          2,
          List.of(UploadResult.Undecided.RETRY),
          List.of(),
          new SyncRefusal(SyncRefusal.Reason.REQUEST_EXPIRED, Examples.NOW_MILLIS),
          null,
          null,
          new byte[] {'{', '}'});
  public static final byte[] DATAGRAM =
      TOKEN.encryptRequest(
          AesGcm.createCipher(), createConstantRandom(0xe2), DATAGRAM_REQUEST.encode());
  public static final byte[] ANSWER =
      TOKEN.encryptResponse(
          AesGcm.createCipher(), createConstantRandom(0xe3), DATAGRAM, RESPONSE.encode());

  /** A request with the length that its padding gave it. */
  record PaddedRequest(SyncRequest request, int length) {
    static PaddedRequest decode(byte[] encoded) {
      return new PaddedRequest(SyncRequest.decode(encoded), encoded.length);
    }

    byte[] encode() {
      return request.encodePadded(length);
    }
  }

  private SyncExamples() {}

  @SuppressWarnings("serial")
  private static Random createConstantRandom(int value) {
    return new Random() {
      @Override
      public void nextBytes(byte[] bytes) {
        Arrays.fill(bytes, (byte) value);
      }
    };
  }
}
