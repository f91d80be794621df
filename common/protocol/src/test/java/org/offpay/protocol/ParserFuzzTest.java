package org.offpay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.upload.PacketCheck;

/** Replays the seed inputs. With {@code JAZZER_FUZZ=1}, fuzzes the selected test from them. */
class ParserFuzzTest {
  @MethodSource("listBinarySeeds")
  @FuzzTest(maxDuration = "2m")
  void decode_anyBytes_isRefusedOrCanonical(byte[] input) {
    for (WireFormat<?> format : WireFormat.ALL) {
      format.assertRefusedOrCanonical(input);
    }
  }

  @MethodSource("listBinarySeeds")
  @FuzzTest(maxDuration = "2m")
  void verifyPacket_anyBytes_acceptsOnlyTheSealedPacket(byte[] input) {
    if (Examples.VERIFIER.verifyPacket(input) instanceof PacketCheck.Rejected rejected) {
      assertThat(rejected.subject()).isEqualTo(PacketDigest.compute(input));
    } else {
      assertThat(input).isEqualTo(Examples.createPacket());
    }
  }

  @MethodSource("listBinarySeeds")
  @FuzzTest(maxDuration = "2m")
  void decryptRequest_anyBytes_acceptsOnlyTheEncryptedDatagram(byte[] input) {
    boolean isAuthentic =
        DatagramToken.findKeyId(input) >= 0
            && SyncExamples.TOKEN_KEYS
                    .recoverToken(input)
                    .decryptRequest(AesGcm.createCipher(), input)
                != null;

    assertThat(isAuthentic).isEqualTo(Arrays.equals(input, SyncExamples.DATAGRAM));
  }

  @MethodSource("listTextSeeds")
  @FuzzTest(maxDuration = "2m")
  void parse_anyText_throwsOnlyMalformedMessageException(byte[] input) {
    String text = new String(input, UTF_8);
    List<Consumer<String>> parsers =
        List.of(
            PeerText::parseMessage,
            WalletAuthorization::parseHeader,
            PayeeAddress::parse,
            PaymentId::parse,
            AllowanceId::parse,
            BankId::parse);
    for (Consumer<String> parser : parsers) {
      Throwable failure = catchThrowable(() -> parser.accept(text));
      if (failure != null) {
        assertThat(failure).isInstanceOf(MalformedMessageException.class);
      }
    }
  }

  static Stream<byte[]> listBinarySeeds() {
    return Stream.concat(
        WireFormat.ALL.stream().map(WireFormat::encodeExample),
        Stream.of(Examples.createPacket(), SyncExamples.DATAGRAM));
  }

  static Stream<byte[]> listTextSeeds() {
    return Stream.of(
            PeerText.formatMessage(Examples.REQUEST),
            PeerText.formatMessage(Examples.BUNDLE),
            Examples.AUTHORIZATION.formatHeader(),
            Examples.PAYEE_ADDRESS.toString())
        .map(text -> text.getBytes(UTF_8));
  }
}
