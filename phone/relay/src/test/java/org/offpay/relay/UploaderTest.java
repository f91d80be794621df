package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.wallet.BankInfo;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.relay.upload.Uplink;
import org.offpay.relay.upload.Uploader;

class UploaderTest {
  private final RelayFixture fixture = new RelayFixture(1);
  private final Relay relay = fixture.createRelay(fixture.createPackets(300));
  private final ScriptedUplink uplink = new ScriptedUplink();
  private final Uploader uploader = new Uploader(relay, uplink);

  @Test
  void uploadPackets_allDecided_emptiesTheRelay() throws IOException {
    assertThat(uploader.uploadPackets()).isEqualTo(300);
    assertThat(relay.getPacketCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void uploadPackets_undecided_keepsThePackets(UploadResult.Undecided result) throws IOException {
    uplink.decidePacket = packet -> result;

    assertThat(uploader.uploadPackets()).isZero();
    assertThat(relay.getPacketCount()).isEqualTo(300);
  }

  @Test
  void uploadPackets_verdictsUnderAnUnknownKey_countOnlyOnceTheKeyIsCertified() throws IOException {
    uplink.signer = fixture.createSigner(2);
    assertThat(uploader.uploadPackets()).isZero();

    uplink.keys =
        fixture.keys.addKeys(
            RelayFixture.CRYPTO, List.of(fixture.certifySigner(uplink.signer)), List.of());
    assertThat(uploader.uploadPackets()).isEqualTo(300);
  }

  @Test
  void uploadPackets_linkFailsLongRequests_drainsWithShorterOnes() {
    uplink.maxPacketCount = 40;

    for (int attempt = 0; attempt < 15; attempt++) {
      Throwable failure = catchThrowable(uploader::uploadPackets);
      assertThat(failure instanceof IOException).isEqualTo(relay.getPacketCount() > 0);
    }

    assertThat(relay.getPacketCount()).isZero();
  }

  @Test
  void drawRetryDelay_repeatedFailures_growsToTheLimitAndResetsOnSuccess() throws IOException {
    uplink.maxPacketCount = 0;
    for (long expectedMillis : new long[] {1_000, 2_000, 4_000, 8_000, 16_000, 30_000, 30_000}) {
      assertThatThrownBy(uploader::uploadPackets).isInstanceOf(IOException.class);
      assertDelaysSpan(expectedMillis);
    }

    uplink.maxPacketCount = Integer.MAX_VALUE;
    uploader.uploadPackets();
    assertDelaysSpan(500);
  }

  @Test
  void uploadPackets_newUploaderOnAWeakLink_drainsInOneCall() throws IOException {
    uplink.maxPacketCount = 20;

    assertThat(uploader.uploadPackets()).isEqualTo(300);
  }

  @Test
  void drawRetryDelay_afterARefusal_isAtLeastRetryAfter() {
    uplink.maxPacketCount = 0;
    uplink.failure =
        new IOException(
            new ApiException(Problem.of(ErrorCode.OVERLOADED, "busy"), Duration.ofSeconds(25)));

    assertThatThrownBy(uploader::uploadPackets).isSameAs(uplink.failure);
    assertThat(uploader.drawRetryDelay()).isGreaterThanOrEqualTo(Duration.ofSeconds(25));
  }

  private void assertDelaysSpan(long maxMillis) {
    long[] delays =
        LongStream.generate(() -> uploader.drawRetryDelay().toMillis())
            .limit(200)
            .sorted()
            .toArray();
    assertThat(delays[0]).isBetween(0L, maxMillis / 10);
    assertThat(delays[199]).isBetween(maxMillis * 9 / 10, maxMillis);
  }

  private final class ScriptedUplink implements Uplink {
    BankSigner signer = fixture.signer;
    BankKeys keys = fixture.keys;
    IOException failure = new IOException("timeout");
    int maxPacketCount = Integer.MAX_VALUE;
    Function<byte[], UploadResult> decidePacket =
        packet -> new UploadResult.Decided(RelayFixture.signReceipt(signer, packet).encode());

    @Override
    public List<UploadResult> uploadPackets(List<byte[]> packets) throws IOException {
      if (packets.size() > maxPacketCount) {
        throw failure;
      }
      return packets.stream().map(decidePacket).toList();
    }

    @Override
    public BankInfo fetchBankInfo() {
      return new BankInfo(
          keys.getBankId(), keys.encode(), new Currency("EUR", 2), AllowanceLimits.DEFAULT);
    }
  }
}
