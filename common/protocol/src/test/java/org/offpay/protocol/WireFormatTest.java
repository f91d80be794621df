package org.offpay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.UploadCodec;

class WireFormatTest {
  private static final String ALL_FORMATS = "org.offpay.protocol.WireFormat#ALL";

  @ParameterizedTest
  @FieldSource(ALL_FORMATS)
  void decode_validExample_encodesToSameBytes(WireFormat<?> format) {
    assertThat(format.reencodeBytes(format.encodeExample())).isEqualTo(format.encodeExample());
  }

  @ParameterizedTest
  @FieldSource(ALL_FORMATS)
  void decode_truncatedOrExtended_namesCause(WireFormat<?> format) {
    byte[] encoded = format.encodeExample();
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> format.reencodeBytes(truncated))
          .isInstanceOf(MalformedMessageException.class)
          .hasMessageContaining("truncated");
    }
    assertThatThrownBy(() -> format.reencodeBytes(Arrays.copyOf(encoded, encoded.length + 2)))
        .hasMessageContaining("2 trailing bytes");
  }

  @Test
  void decode_unknownVersion_namesVersion() {
    // An address is a field of other messages and has no version byte.
    assertThat(WireFormat.ALL)
        .filteredOn(format -> !format.name().equals("payee_address"))
        .allSatisfy(
            format -> {
              byte[] encoded = format.encodeExample();
              byte firstUnknownVersion = (byte) (format.name().startsWith("sync_") ? 3 : 2);
              encoded[0] = firstUnknownVersion;
              assertThatThrownBy(() -> format.reencodeBytes(encoded))
                  .hasMessageContaining("unsupported version " + firstUnknownVersion);
            });
  }

  @Property(seed = "1", tries = 5000)
  void decode_oneByteReplaced_isRefusedOrCanonical(
      @ForAll("provideFormats") WireFormat<?> format,
      @ForAll @IntRange(max = 1000) int index,
      @ForAll byte value) {
    byte[] encoded = format.encodeExample();
    encoded[index % encoded.length] = value;
    format.assertRefusedOrCanonical(encoded);
  }

  @Property(seed = "2")
  void isWellFormed_anySerialAndAmount_agreesWithDecoder(@ForAll long serial, @ForAll long amount) {
    byte[] encoded = Examples.PAYMENT.encode();
    ByteBuffer.wrap(encoded)
        .putLong(PaymentLayout.SERIAL_OFFSET, serial)
        .putLong(PaymentLayout.AMOUNT_OFFSET, amount);

    assertThat(Payment.isWellFormed(encoded))
        .isEqualTo(serial >= 0 && amount > 0)
        .isEqualTo(catchThrowable(() -> SignedPayment.decode(encoded)) == null);
  }

  @Test
  void encode_payment_matchesPaymentLayout() {
    Payment payment = Examples.PAYMENT.payment();
    ByteBuffer expected =
        ByteBuffer.allocate(PaymentLayout.SIGNED_LENGTH)
            .put(PaymentLayout.VERSION_OFFSET, (byte) 1)
            .putLong(PaymentLayout.PAYER_OFFSET, payment.payer().value())
            .put(PaymentLayout.ALLOWANCE_ID_OFFSET, payment.allowanceId().toBytes())
            .putLong(PaymentLayout.SERIAL_OFFSET, payment.serial())
            .put(PaymentLayout.PAYER_KEY_OFFSET, payment.payerKey().toBytes())
            .put(PaymentLayout.PAYEE_OFFSET, payment.payee().encode())
            .putLong(PaymentLayout.AMOUNT_OFFSET, payment.amount())
            .putLong(PaymentLayout.CREATED_AT_OFFSET, payment.createdAtMillis())
            .put(PaymentLayout.REQUEST_ID_OFFSET, payment.requestId().toBytes())
            .put(PaymentLayout.NONCE_OFFSET, payment.nonce().toBytes())
            .put(PaymentLayout.BODY_LENGTH, Examples.PAYMENT.signature().toBytes());

    assertThat(Examples.PAYMENT.encode()).isEqualTo(expected.array());
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "86400000, 1", "86400001, 2", "9223372036854775807, 2147483647"})
  void computeDropDay_anyDeadline_roundsUp(long uploadDeadlineMillis, int expectedDay) {
    assertThat(PacketHeader.computeDropDay(uploadDeadlineMillis)).isEqualTo(expectedDay);
  }

  @Test
  void decodeRequest_overLimits_namesLimit() {
    assertThat(
            UploadCodec.decodeRequest(
                UploadCodec.encodeRequest(Collections.nCopies(1024, Examples.createPacket()))))
        .hasSize(1024);
    assertThatThrownBy(() -> UploadCodec.decodeRequest(new byte[] {1, 4, 1}))
        .hasMessage("upload request has 1025 items, the limit is 1024");
    assertThatThrownBy(
            () -> UploadCodec.decodeRequest(new byte[UploadCodec.MAX_REQUEST_LENGTH + 1]))
        .hasMessageContaining("at most 1048576");
  }

  @Test
  void requireValidName_tooLongOrControlCharacter_namesCause() {
    assertThatThrownBy(() -> PayeeCertificate.requireValidName("é".repeat(65)))
        .hasMessageContaining("at most 128, got 130");
    assertThatThrownBy(() -> PayeeCertificate.requireValidName("a\nb"))
        .hasMessageContaining("control character at index 1");
  }

  @Provide
  Arbitrary<WireFormat<?>> provideFormats() {
    return Arbitraries.of(WireFormat.ALL);
  }
}
