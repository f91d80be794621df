package org.offpay.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Function;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.history.Cursor;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.GatewayList;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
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
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;

/** Everything that a wallet stores. A change to a prefix or an encoding needs a new version. */
final class Schema {
  static final long VERSION = 3;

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
  static final Cell<Long> MAX_PAYMENT_AMOUNT = createLongCell(11);
  static final Cell<Long> SIGNED_COUNT = createLongCell(12);
  static final Cell<Cursor> STATEMENT_CURSOR =
      new Cell<>(13, Schema::encodeJson, reader -> readJson(reader, Cursor.class));
  // Only releases before 0.7.0 write it.
  static final Cell<UnreportedAnswer> UNREPORTED_ANSWER =
      new Cell<>(14, UnreportedAnswer::encode, UnreportedAnswer::readFrom);
  static final Cell<WalletDevice> ADDED_DEVICE =
      new Cell<>(15, Schema::encodeJson, reader -> readJson(reader, WalletDevice.class));
  static final Cell<Long> OTHER_DEVICE_SALE_MILLIS = createLongCell(28);
  // The sequence of a load that was unanswered when the signing counter was lost.
  static final Cell<Long> UNGUARDED_LOAD_SEQUENCE = createLongCell(29);
  static final Cell<Long> ONLINE_BANK_TIME_MILLIS = createLongCell(31);

  static final WalletTable<AllowanceId, AllowanceRecord> ALLOWANCES =
      new WalletTable<>(
          16, AllowanceId::toBytes, AllowanceRecord::encode, AllowanceRecord::readFrom);
  // Spendable when released, with a payment that has not settled. Kept until the statement is read.
  static final WalletTable<AllowanceId, AllowanceRecord> RELEASED_ALLOWANCES =
      new WalletTable<>(
          30, AllowanceId::toBytes, AllowanceRecord::encode, AllowanceRecord::readFrom);
  static final WalletTable<RequestId, SentReply> UNACKNOWLEDGED_REPLIES =
      new WalletTable<>(17, RequestId::toBytes, SentReply::encode, SentReply::readFrom);
  static final WalletTable<RequestId, IssuedRequest> ISSUED_REQUESTS =
      new WalletTable<>(18, RequestId::toBytes, IssuedRequest::encode, IssuedRequest::readFrom);
  static final WalletTable<String, PeerMessage> REQUESTS_BY_ORDER =
      new WalletTable<>(
          19, reference -> reference.getBytes(UTF_8), PeerMessage::encode, PeerMessage::readFrom);
  static final WalletTable<AllowanceId, ReceivedUsage> RECEIVED_USAGE =
      new WalletTable<>(20, AllowanceId::toBytes, ReceivedUsage::encode, ReceivedUsage::readFrom);
  static final WalletTable<RequestId, RequestState> REQUEST_STATES =
      new WalletTable<>(21, RequestId::toBytes, RequestState::encode, RequestState::readFrom);
  static final WalletTable<Long, RequestId> LATEST_REQUESTS_BY_AMOUNT =
      new WalletTable<>(22, Schema::encodeLong, RequestId::toBytes, RequestId::readFrom);
  static final WalletTable<RefundId, RefundRequest> PAID_REFUNDS =
      createJsonTable(23, RefundId::toBytes, RefundRequest.class);
  static final WalletTable<String, Long> STATEMENT_REFUNDS =
      createSums(24, key -> key.getBytes(UTF_8));
  static final WalletTable<PaymentId, Long> STATEMENT_REFUND_TOTALS =
      createSums(25, PaymentId::toBytes);
  static final WalletTable<BankWrite, UnreportedAnswer> UNREPORTED_ANSWERS =
      new WalletTable<>(
          26, BankWrite::encodeIdentity, UnreportedAnswer::encode, UnreportedAnswer::readFrom);
  static final WalletTable<String, UnreportedAnswer> REFERENCED_LOADS =
      new WalletTable<>(
          27, key -> key.getBytes(UTF_8), UnreportedAnswer::encode, UnreportedAnswer::readFrom);

  // Unanswered like UNANSWERED_WRITE, which holds a load, or which they left for a shard outage.
  static final WalletTable<BankWrite, BankWrite> DEFERRED_REFUNDS =
      new WalletTable<>(42, BankWrite::encodeIdentity, BankWrite::encode, BankWrite::readFrom);

  static final WalletTable<AllowanceId, TicketBooks.StoredBook> TICKET_BOOKS =
      new WalletTable<>(
          64,
          AllowanceId::toBytes,
          TicketBooks.StoredBook::encode,
          TicketBooks.StoredBook::readFrom);
  static final Cell<DenyList> DENY_LIST = new Cell<>(65, DenyList::encode, DenyList::readFrom);
  static final Cell<DenyListStore.Confirmation> DENY_LIST_CONFIRMATION =
      new Cell<>(66, DenyListStore.Confirmation::encode, DenyListStore.Confirmation::readFrom);

  // For the recovery from a restore of the bank's ledger.
  static final WalletTable<Long, Long> APPLIED_EPOCHS = createSums(80, Schema::encodeLong);
  static final WalletTable<PaymentId, Long> SETTLEMENT_TIMES = createSums(81, PaymentId::toBytes);
  static final WalletTable<String, EpochRollback.TimedRefund> REFUND_TIMES =
      createJsonTable(82, key -> key.getBytes(UTF_8), EpochRollback.TimedRefund.class);
  static final WalletTable<RefundId, RefundRequest> LOST_REFUNDS =
      createJsonTable(83, RefundId::toBytes, RefundRequest.class);
  static final WalletTable<AllowanceId, AllowanceCertificate> RECEIVED_ALLOWANCES =
      new WalletTable<>(
          84,
          AllowanceId::toBytes,
          certificate -> new ByteWriter().writeSizedBytes(certificate.encode()).toBytes(),
          reader -> AllowanceCertificate.decode(reader.readSizedBytes()));
  static final WalletTable<PaymentId, ClaimRecord> CLAIMS =
      new WalletTable<>(85, PaymentId::toBytes, ClaimRecord::encode, ClaimRecord::readFrom);
  // Prefix 86 may hold rows of release 0.5.0, which nothing reads.

  // For the sync message.
  static final Cell<BankInfo> BANK_INFO =
      new Cell<>(96, Schema::encodeBankInfo, reader -> readJson(reader, BankInfo.class));
  static final Cell<Long> STATEMENT_VERSION = createLongCell(97);
  static final Cell<Long> HTTPS_STATUS_MILLIS = createLongCell(98);
  // Present while the bank allows no new sale.
  static final Cell<Long> SALES_BLOCK = createLongCell(110);
  static final Cell<List<DatagramToken>> DATAGRAM_TOKENS =
      new Cell<>(
          99,
          tokens -> new ByteWriter().writeList(tokens, DatagramToken::encode).toBytes(),
          reader -> reader.readList(SyncRequest.MAX_TOKEN_COUNT, DatagramToken::readFrom));
  static final Cell<GatewayList> GATEWAY_LIST =
      new Cell<>(125, Schema::encodeJson, reader -> readJson(reader, GatewayList.class));

  static final Cell<Long> KEPT_AMOUNT = createLongCell(120);
  static final Cell<Long> KEPT_RETRY_MILLIS = createLongCell(121);

  // Only PaymentHistory writes the tables below.
  static final WalletTable<PaymentId, PaymentRecord> PAYMENTS =
      new WalletTable<>(32, PaymentId::toBytes, PaymentRecord::encode, PaymentRecord::readFrom);
  static final WalletTable<Long, PaymentId> PAYMENTS_NEWEST_FIRST =
      createIndex(33, number -> encodeLong(Long.MAX_VALUE - number));
  static final WalletTable<RequestId, PaymentId> PAYMENTS_BY_REQUEST =
      createIndex(34, RequestId::toBytes);
  static final WalletTable<PacketDigest, PaymentId> PENDING_PAYMENTS =
      createIndex(35, PacketDigest::toBytes);
  static final WalletTable<PaymentState, Long> SENT_TOTALS = createSums(36, Schema::encodeState);
  static final WalletTable<PaymentState, Long> RECEIVED_TOTALS =
      createSums(37, Schema::encodeState);
  static final WalletTable<WalletId, Long> UNSETTLED_BY_PAYER =
      createSums(38, payer -> encodeLong(payer.value()));
  static final WalletTable<PaymentId, PaymentId> DUE_REFUNDS = createIndex(39, PaymentId::toBytes);
  static final WalletTable<PaymentId, PaymentId> RETURNABLE_PAYMENTS =
      createIndex(43, PaymentId::toBytes);
  // Of the received payments that have reached the bank, and that RECEIVED_USAGE lacks.
  static final WalletTable<Payment, Long> UNACCEPTED_BY_SERIAL =
      createSums(
          44,
          payment ->
              new ByteWriter()
                  .writeBytes(payment.allowanceId().toBytes())
                  .writeInt64(payment.serial())
                  .toBytes());
  static final WalletTable<AllowanceId, Long> UNACCEPTED_BY_ALLOWANCE =
      createSums(45, AllowanceId::toBytes);
  static final WalletTable<Direction, Long> REFUNDED_TOTALS =
      createSums(40, Schema::encodeDirection);
  static final WalletTable<Direction, Long> REFUND_DUE_TOTALS =
      createSums(41, Schema::encodeDirection);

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

  static <T> T readJson(ByteReader reader, Class<T> type) {
    return ApiJson.readRequest(reader.readSizedBytes(), type);
  }

  /** Omits the key set, which {@link #BANK_KEYS} holds. */
  private static byte[] encodeBankInfo(BankInfo bank) {
    return encodeJson(
        new BankInfo(
            bank.bankId(),
            new byte[0],
            bank.currency(),
            bank.allowanceLimits(),
            bank.refundIds(),
            bank.sealingTickets(),
            bank.version(),
            bank.expiryMarginMillis()));
  }

  private static byte[] encodeJson(Object value) {
    return new ByteWriter().writeSizedBytes(ApiJson.write(value)).toBytes();
  }

  private static <K, V> WalletTable<K, V> createJsonTable(
      int prefix, Function<K, byte[]> keyEncoder, Class<V> type) {
    return new WalletTable<>(
        prefix, keyEncoder, Schema::encodeJson, reader -> readJson(reader, type));
  }

  private static Cell<Long> createLongCell(int prefix) {
    return new Cell<>(prefix, Schema::encodeLong, ByteReader::readInt64);
  }

  private static <K> WalletTable<K, Long> createSums(int prefix, Function<K, byte[]> keyEncoder) {
    return new WalletTable<>(prefix, keyEncoder, Schema::encodeLong, ByteReader::readInt64);
  }

  private static <K> WalletTable<K, PaymentId> createIndex(
      int prefix, Function<K, byte[]> keyEncoder) {
    return new WalletTable<>(
        prefix,
        keyEncoder,
        PaymentId::toBytes,
        reader -> new PaymentId(reader.readBytes(PaymentId.LENGTH)));
  }

  private static byte[] encodeLong(long value) {
    return new ByteWriter(Long.BYTES).writeInt64(value).toBytes();
  }

  private static byte[] encodeDirection(Direction direction) {
    return new byte[] {(byte) direction.getCode()};
  }

  private static byte[] encodeState(PaymentState state) {
    return new byte[] {(byte) state.getCode()};
  }
}
