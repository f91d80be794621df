package org.offpay.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.history.Cursor;
import org.offpay.api.wallet.RefundId;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.ticket.TicketBook;

/** Codecs of JSON scalars that never coerce: {@code 1.5} and {@code "1"} are not integers. */
final class ScalarCodecs {
  private final SimpleModule module = new SimpleModule();
  private final Set<Class<?>> stringTypes = new HashSet<>();

  ScalarCodecs() {
    Predicate<JsonToken> isInteger = token -> token == JsonToken.VALUE_NUMBER_INT;
    addScalar(long.class, "an integer", isInteger, JsonParser::getLongValue);
    addScalar(Long.class, "an integer", isInteger, JsonParser::getLongValue);
    addScalar(int.class, "an integer", isInteger, JsonParser::getIntValue);
    addScalar(Integer.class, "an integer", isInteger, JsonParser::getIntValue);
    addScalar(boolean.class, "true or false", JsonToken::isBoolean, JsonParser::getBooleanValue);
    addText(String.class, text -> text);
    addText(AccountStatus.class, text -> ApiJson.parseEnum(AccountStatus.class, text));
    addText(WalletId.class, WalletId::parse);
    module.addSerializer(WalletId.class, ToStringSerializer.instance);
    addText(Cursor.class, Cursor::parse);
    module.addSerializer(Cursor.class, ToStringSerializer.instance);
    addText(AllowanceId.class, AllowanceId::parse);
    module.addSerializer(AllowanceId.class, ToStringSerializer.instance);
    addHex(byte[].class, bytes -> bytes, bytes -> bytes);
    addHex(RequestId.class, RequestId::new, RequestId::toBytes);
    addHex(RefundId.class, RefundId::new, RefundId::toBytes);
    addHex(DeviceId.class, DeviceId::new, DeviceId::toBytes);
    addHex(BankId.class, BankId::new, BankId::toBytes);
    addHex(WalletKey.class, WalletKey::new, WalletKey::toBytes);
    addHex(PaymentId.class, PaymentId::new, PaymentId::toBytes);
    addHex(PayeeAddress.class, PayeeAddress::decode, PayeeAddress::encode);
    addHex(PayeeCertificate.class, PayeeCertificate::decode, PayeeCertificate::encode);
    addHex(SignedAllowance.class, SignedAllowance::decode, SignedAllowance::encode);
    addHex(SignedPayment.class, SignedPayment::decode, SignedPayment::encode);
    addHex(AllowanceCertificate.class, AllowanceCertificate::decode, AllowanceCertificate::encode);
    addHex(Verdict.class, Verdict::decode, Verdict::encode);
    addHex(KeyCertificate.class, KeyCertificate::decode, KeyCertificate::encode);
    addBase64Url(TicketBook.class, TicketBook::decode, TicketBook::encode);
    addBase64Url(DenyList.class, DenyList::decode, DenyList::encode);
  }

  SimpleModule getModule() {
    return module;
  }

  boolean isEncodedAsString(Class<?> type) {
    return stringTypes.contains(type);
  }

  private <T> void addHex(Class<T> type, Function<byte[], T> decode, Function<T, byte[]> encode) {
    addString(
        type,
        text -> decode.apply(ByteText.decodeHex("the value", text)),
        value -> ByteText.encodeHex(encode.apply(value)));
  }

  /** For values of kilobytes: it is a third shorter than hexadecimal. */
  private <T> void addBase64Url(
      Class<T> type, Function<byte[], T> decode, Function<T, byte[]> encode) {
    addString(
        type,
        text -> decode.apply(ByteText.decodeBase64Url("the value", text)),
        encode.andThen(ByteText::encodeBase64Url));
  }

  private <T> void addString(Class<T> type, Function<String, T> parse, Function<T, String> format) {
    addText(type, parse);
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            generator.writeString(format.apply(value));
          }
        });
  }

  private <T> void addText(Class<T> type, Function<String, T> parse) {
    stringTypes.add(type);
    addScalar(
        type,
        "a string",
        token -> token == JsonToken.VALUE_STRING,
        parser -> parse.apply(parser.getText()));
  }

  private <T> void addScalar(
      Class<T> type, String expected, Predicate<JsonToken> isExpected, ScalarReader<T> reader) {
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            if (!isExpected.test(parser.currentToken())) {
              String quote = parser.hasToken(JsonToken.VALUE_STRING) ? "\"" : "";
              String found = quote + Validation.abbreviate(parser.getText()) + quote;
              throw JsonMappingException.from(parser, "expected " + expected + ", found " + found);
            }
            return reader.read(parser);
          }

          @Override
          public @Nullable T getNullValue(DeserializationContext context)
              throws JsonMappingException {
            if (type.isPrimitive()) {
              throw JsonMappingException.from(context, "a value is required");
            }
            return null;
          }
        });
  }

  private interface ScalarReader<T> {
    T read(JsonParser parser) throws IOException;
  }
}
