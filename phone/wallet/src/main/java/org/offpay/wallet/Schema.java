package org.offpay.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import org.offpay.api.Currency;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PeerMessage;

/** Everything that a wallet stores. A change to a prefix or an encoding needs a new version. */
final class Schema {
  static final long VERSION = 1;

  static final Cell<Long> FORMAT_VERSION = createLongCell(0);
  static final Cell<PayeeCertificate> CERTIFICATE =
      new Cell<>(1, PayeeCertificate::encode, PayeeCertificate::readFrom);
  static final Cell<Currency> CURRENCY =
      new Cell<>(
          2,
          currency ->
              new ByteWriter()
                  .writeText(currency.code())
                  .writeUint8(currency.minorUnitDigits())
                  .toBytes(),
          reader -> new Currency(reader.readText(), reader.readUint8()));
  static final Cell<BankKeys> BANK_KEYS = new Cell<>(3, BankKeys::encode, BankKeys::readTrusted);
  static final Cell<Long> CLOCK_OFFSET_MILLIS = createLongCell(4);
  static final Cell<Long> LATEST_BANK_TIME_MILLIS = createLongCell(5);
  static final Cell<Long> PAYER_LIMIT = createLongCell(6);
  static final Cell<Long> REQUEST_SEQUENCE = createLongCell(7);
  static final Cell<BankWrite> UNANSWERED_WRITE =
      new Cell<>(8, BankWrite::encode, BankWrite::readFrom);
  static final Cell<Long> PAYMENT_COUNT = createLongCell(9);
  static final Cell<Long> LATEST_REQUEST_AMOUNT = createLongCell(10);

  static final Table<AllowanceId, AllowanceRecord> ALLOWANCES =
      new Table<>(16, AllowanceId::toBytes, AllowanceRecord::encode, AllowanceRecord::readFrom);
  static final Table<RequestId, SentReply> UNACKNOWLEDGED_REPLIES =
      new Table<>(17, RequestId::toBytes, SentReply::encode, SentReply::readFrom);
  static final Table<RequestId, IssuedRequest> ISSUED_REQUESTS =
      new Table<>(18, RequestId::toBytes, IssuedRequest::encode, IssuedRequest::readFrom);
  static final Table<String, PeerMessage> REQUESTS_BY_ORDER =
      new Table<>(
          19, reference -> reference.getBytes(UTF_8), PeerMessage::encode, PeerMessage::readFrom);
  static final Table<AllowanceId, ReceivedUsage> RECEIVED_USAGE =
      new Table<>(20, AllowanceId::toBytes, ReceivedUsage::encode, ReceivedUsage::readFrom);

  // Only PaymentHistory writes the tables below.
  static final Table<PaymentId, PaymentRecord> PAYMENTS =
      new Table<>(32, PaymentId::toBytes, PaymentRecord::encode, PaymentRecord::readFrom);
  static final Table<Long, PaymentId> PAYMENTS_NEWEST_FIRST =
      createIndex(33, number -> encodeLong(Long.MAX_VALUE - number));
  static final Table<RequestId, PaymentId> PAYMENTS_BY_REQUEST =
      createIndex(34, RequestId::toBytes);
  static final Table<PacketDigest, PaymentId> PENDING_PAYMENTS =
      createIndex(35, PacketDigest::toBytes);
  static final Table<PaymentState, Long> SENT_TOTALS = createSums(36, Schema::encodeState);
  static final Table<PaymentState, Long> RECEIVED_TOTALS = createSums(37, Schema::encodeState);
  static final Table<WalletId, Long> UNSETTLED_BY_PAYER =
      createSums(38, payer -> encodeLong(payer.value()));

  private Schema() {}

  /** What a payer needs to send a reply again and to verify its acknowledgement. */
  record SentReply(WalletKey payeeKey, PaymentReply reply) {
    static SentReply readFrom(ByteReader reader) {
      return new SentReply(
          WalletKey.readFrom(reader), PeerMessage.readFrom(reader).requireType(PaymentReply.class));
    }

    byte[] encode() {
      return new ByteWriter().writeBytes(payeeKey).writeBytes(reply).toBytes();
    }
  }

  /** What a payee needs to decrypt and check a reply. */
  record IssuedRequest(PayeeAddress address, long amount, SecretBytes replyKey) {
    static IssuedRequest readFrom(ByteReader reader) {
      return new IssuedRequest(
          PayeeAddress.readFrom(reader),
          reader.readInt64(),
          new SecretBytes(reader.readBytes(SecretBytes.LENGTH)));
    }

    byte[] encode() {
      return new ByteWriter()
          .writeBytes(address.encode())
          .writeInt64(amount)
          .writeBytes(replyKey.exposeBytes())
          .toBytes();
    }
  }

  private static Cell<Long> createLongCell(int prefix) {
    return new Cell<>(prefix, Schema::encodeLong, ByteReader::readInt64);
  }

  private static <K> Table<K, Long> createSums(int prefix, Function<K, byte[]> keyEncoder) {
    return new Table<>(prefix, keyEncoder, Schema::encodeLong, ByteReader::readInt64);
  }

  private static <K> Table<K, PaymentId> createIndex(int prefix, Function<K, byte[]> keyEncoder) {
    return new Table<>(
        prefix,
        keyEncoder,
        PaymentId::toBytes,
        reader -> new PaymentId(reader.readBytes(PaymentId.LENGTH)));
  }

  private static byte[] encodeLong(long value) {
    return new ByteWriter(Long.BYTES).writeInt64(value).toBytes();
  }

  private static byte[] encodeState(PaymentState state) {
    return new byte[] {(byte) state.getCode()};
  }
}
