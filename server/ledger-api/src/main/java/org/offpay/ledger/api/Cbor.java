package org.offpay.ledger.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Encodes a record as a CBOR array of its components. The order of the components is therefore part
 * of the wire and stored formats: add new ones at the end, where old data yields their zero value.
 */
public final class Cbor {
  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .annotationIntrospector(new RecordsAsArrays())
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
          .build();

  private Cbor() {}

  /** Encodes {@code value}. */
  public static byte[] encode(Object value) {
    byte[] plain = PlainRecordCodec.tryEncode(value);
    return plain != null ? plain : encodeWithJackson(value);
  }

  static byte[] encodeWithJackson(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes all of {@code bytes}. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, type);
  }

  static <T> T decode(byte[] bytes, int offset, Class<T> type) {
    Object plain = PlainRecordCodec.tryDecode(bytes, offset, type);
    return type.isInstance(plain) ? type.cast(plain) : decodeWithJackson(bytes, offset, type);
  }

  static <T> T decodeWithJackson(byte[] bytes, int offset, Class<T> type) {
    try {
      T value = MAPPER.readValue(bytes, offset, bytes.length - offset, type);
      if (value == null) {
        throw new IOException("the value is null");
      }
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  private static final class RecordsAsArrays extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonFormat.Value findFormat(Annotated annotated) {
      return annotated instanceof AnnotatedClass && annotated.getRawType().isRecord()
          ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)
          : super.findFormat(annotated);
    }
  }
}
