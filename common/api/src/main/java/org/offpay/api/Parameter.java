package org.offpay.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.wallet.Consistency;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/**
 * A path or query parameter. Its values print with {@code toString} in the form that {@code parser}
 * reads.
 */
public record Parameter<T>(
    String name, Class<T> type, Function<String, T> parser, String description) {
  public static final Parameter<WalletId> WALLET =
      new Parameter<>("wallet", WalletId.class, WalletId::parse, "A wallet id.");
  public static final Parameter<WalletId> FEE_WALLET =
      new Parameter<>(
          "fee_wallet", WalletId.class, WalletId::parse, "Transfers to this wallet count as fees.");
  public static final Parameter<WalletId> FROM_WALLET =
      new Parameter<>(
          "from_wallet", WalletId.class, WalletId::parse, "The previous page's next_wallet.");
  public static final Parameter<Consistency> CONSISTENCY =
      ofEnum(
          "consistency",
          Consistency.class,
          "strong (default) fails if a shard is unreachable; available omits that shard and says so.");
  public static final Parameter<String> EXTERNAL_REFERENCE =
      new Parameter<>(
          "external_reference",
          String.class,
          Parameter::parseReference,
          "The reference of the original request.");
  public static final Parameter<String> REASON =
      new Parameter<>(
          "reason",
          String.class,
          Parameter::parseReason,
          "Up to 140 characters, recorded with the caller's name. Wallets see neither.");
  public static final Parameter<String> CONSUMER =
      new Parameter<>("consumer", String.class, Parameter::parseConsumer, "The consumer's name.");
  public static final Parameter<Cursor> CURSOR =
      new Parameter<>(
          "cursor",
          Cursor.class,
          Cursor::parse,
          "The previous page's next_cursor; by default the oldest retained record.");
  public static final Parameter<Cursor> UNTIL =
      new Parameter<>(
          "until", Cursor.class, Cursor::parse, "Where to stop, such as a snapshot's feed_cursor.");
  public static final Parameter<Long> FROM_MILLIS =
      ofInteger("from_millis", 0, Validation.MAX_AMOUNT, "The earliest time_millis.");
  public static final Parameter<Long> TO_MILLIS =
      ofInteger("to_millis", 0, Validation.MAX_AMOUNT, "Excludes this time_millis and later ones.");
  public static final Parameter<StatementOrder> ORDER =
      ofEnum("order", StatementOrder.class, "oldest_first (default) or newest_first.");
  public static final Parameter<DeviceId> DEVICE_ID =
      new Parameter<>(
          "device_id",
          DeviceId.class,
          DeviceId::parse,
          "Only the payments that this device received, their refunds and its refunds.");
  public static final Parameter<String> PAYMENT_ID =
      new Parameter<>(
          "payment_id",
          String.class,
          Parameter::parsePaymentIdPrefix,
          "Only payments whose id starts with these digits, their refunds and compensations.");
  public static final Parameter<PaymentRole> ROLE =
      ofEnum(
          "role",
          PaymentRole.class,
          "The wallet's part in the payments: payer (default) or payee.");
  public static final Parameter<Boolean> SIGNED_PAYMENTS =
      new Parameter<>(
          "signed_payments",
          Boolean.class,
          Parameter::parseBoolean,
          "Whether entries include signed_payment; false by default.");
  public static final Parameter<Boolean> REFERENCES =
      new Parameter<>(
          "references",
          Boolean.class,
          Parameter::parseBoolean,
          "Whether events have wallet_reference and recipient_reference; false by default.");
  public static final Parameter<Boolean> CACHED =
      new Parameter<>(
          "cached",
          Boolean.class,
          Parameter::parseBoolean,
          "Whether to return this gateway's copy, which needs no shard and may be stale.");
  public static final Parameter<Boolean> OTHER_PAYMENTS =
      new Parameter<>(
          "other_payments",
          Boolean.class,
          Parameter::parseBoolean,
          "With false, other_payments is empty, and a page covers more allowances.");
  public static final Parameter<String> FROM_NAME =
      new Parameter<>(
          "from_name", String.class, Parameter::parseReference, "The previous page's next_name.");
  public static final Parameter<String> FROM_ID =
      new Parameter<>(
          "from_id", String.class, OpenWriteDetails::parseId, "The previous page's next_id.");
  public static final Parameter<Long> SERIAL =
      ofInteger("serial", 0, Validation.MAX_AMOUNT, "The payment's serial.");
  public static final Parameter<Long> FIRST_SERIAL =
      ofInteger("first_serial", 0, Validation.MAX_AMOUNT, "The allowance's first serial.");
  public static final Parameter<Long> FROM_SERIAL =
      ofInteger("from_serial", 0, Validation.MAX_AMOUNT, "The previous page's next_serial.");
  public static final Parameter<Long> KNOWN_CHECKSUM =
      ofInteger(
          "known_checksum",
          0,
          Validation.MAX_AMOUNT,
          "The checksum of the list that the phone has.");
  public static final Parameter<Long> EPOCH =
      ofInteger("epoch", 1, Long.MAX_VALUE, "The snapshot's epoch.");
  public static final Parameter<Long> LIMIT =
      ofInteger(
          "limit",
          1,
          Validation.MAX_BATCH_SIZE,
          "The most items to return: 100 by default, at most 10000.");

  /**
   * Returns the value that {@code text} represents.
   *
   * @throws ApiException {@code invalid_request}, naming this parameter
   */
  public T parseValue(String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "parameter " + name + ": " + e.getMessage());
    }
  }

  static Parameter<?>[] listStatementParameters(Parameter<?>... additional) {
    List<Parameter<?>> parameters = new ArrayList<>();
    Collections.addAll(
        parameters,
        WALLET,
        CURSOR,
        UNTIL,
        LIMIT,
        FROM_MILLIS,
        TO_MILLIS,
        ORDER,
        DEVICE_ID,
        SIGNED_PAYMENTS);
    Collections.addAll(parameters, additional);
    return parameters.toArray(new Parameter<?>[0]);
  }

  private static Parameter<Long> ofInteger(String name, long min, long max, String description) {
    Function<String, Long> parser =
        text -> {
          Validation.check(text.matches("-?[0-9]{1,18}"), "expected an integer", text);
          long value = Long.parseLong(text);
          Protocol.requireRange("the value", value, min, max);
          return value;
        };
    return new Parameter<>(name, Long.class, parser, description);
  }

  private static <T extends Enum<T>> Parameter<T> ofEnum(
      String name, Class<T> type, String description) {
    return new Parameter<>(name, type, text -> ApiJson.parseEnum(type, text), description);
  }

  private static boolean parseBoolean(String text) {
    Validation.check(text.matches("true|false"), "expected true or false", text);
    return Boolean.parseBoolean(text);
  }

  private static String parseReference(String text) {
    Validation.checkReference("the value", text);
    return text;
  }

  private static String parseReason(String text) {
    Validation.checkFreeText("the value", text);
    return text;
  }

  private static String parsePaymentIdPrefix(String text) {
    Validation.check(
        text.matches("[0-9a-fA-F]{8,64}"), "expected 8 to 64 hexadecimal digits", text);
    return text.toLowerCase(Locale.ROOT);
  }

  private static String parseConsumer(String text) {
    Validation.check(
        text.matches("[A-Za-z0-9_-]{1,64}"), "expected 1 to 64 letters, digits, '_' or '-'", text);
    return text;
  }
}
