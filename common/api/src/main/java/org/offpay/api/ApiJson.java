package org.offpay.api;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.module.paramnames.ParameterNamesModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The JSON encoding of the APIs: snake_case names, bytes and wallet ids as hexadecimal strings.
 * Requests are read strictly. Responses may have fields that a later version added.
 */
public final class ApiJson {
  private static final ScalarCodecs SCALAR_CODECS = new ScalarCodecs();

  // Android compiles records to plain classes, which are bound by field and parameter name.
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new ParameterNamesModule())
          .addModule(SCALAR_CODECS.getModule())
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.SnakeCaseStrategy.INSTANCE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();
  private static final ObjectReader REQUEST_READER = MAPPER.reader();
  private static final ObjectReader RESPONSE_READER =
      MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private ApiJson() {}

  /** Returns {@code value} as UTF-8 JSON. */
  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code value} as a JSON tree. */
  public static JsonNode toTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  /**
   * Reads and validates a request body.
   *
   * @throws ApiException {@code invalid_request}, naming the field at fault
   */
  public static <T> T readRequest(byte[] json, Class<T> type) {
    try {
      return read(REQUEST_READER, json, type);
    } catch (JsonMappingException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, formatPath(e) + describeCause(e));
    } catch (JsonProcessingException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "malformed JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "malformed JSON: " + e.getMessage());
    }
  }

  /** Reads a response body. */
  public static <T> T readResponse(byte[] json, Class<T> type) throws IOException {
    return read(RESPONSE_READER, json, type);
  }

  /** Returns whether a codec writes values of {@code type} as JSON strings. */
  public static boolean isEncodedAsString(Class<?> type) {
    return SCALAR_CODECS.isEncodedAsString(type);
  }

  /** Returns the JSON name of an enum constant. */
  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static <T extends Enum<T>> T parseEnum(Class<T> type, String text) {
    List<String> names = new ArrayList<>();
    for (T constant : type.getEnumConstants()) {
      names.add(formatEnum(constant));
    }
    Validation.check(names.contains(text), "expected one of " + names, text);
    return type.getEnumConstants()[names.indexOf(text)];
  }

  private static <T> T read(ObjectReader reader, byte[] json, Class<T> type) throws IOException {
    T value = reader.readValue(json, type);
    if (value == null) {
      throw new IOException("expected an object, found null");
    }
    return value;
  }

  private static String formatPath(JsonMappingException exception) {
    StringBuilder path = new StringBuilder();
    for (JsonMappingException.Reference reference : exception.getPath()) {
      if (reference.getFieldName() == null) {
        path.append('[').append(reference.getIndex()).append(']');
      } else {
        path.append(path.length() == 0 ? "" : ".").append(reference.getFieldName());
      }
    }
    return path.length() == 0 ? "" : path + ": ";
  }

  private static String describeCause(JsonMappingException exception) {
    if (exception instanceof UnrecognizedPropertyException unknown) {
      return "unknown field; expected one of " + unknown.getKnownPropertyIds();
    }
    if (exception.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    return exception instanceof MismatchedInputException
        ? "the JSON value is missing, has the wrong type or is followed by other content"
        : exception.getOriginalMessage();
  }
}
