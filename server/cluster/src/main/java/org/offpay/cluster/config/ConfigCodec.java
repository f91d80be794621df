package org.offpay.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.offpay.io.DurableFiles;

/**
 * Encodes records as JSON with snake_case names and a {@code format_version}. Decoding refuses
 * unknown, duplicate and missing fields; a {@code Nullable} component is optional.
 */
public final class ConfigCodec {
  private static final String VERSION_FIELD = "format_version";
  private static final int FORMAT_VERSION = 1;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .annotationIntrospector(new RequiredFieldIntrospector())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  private ConfigCodec() {}

  public static <T> T read(Path file, Class<T> type) {
    return decode(readBytes(file), type, file.toString());
  }

  /**
   * Reads a configuration file of any format, or throws a {@link ConfigException} that names it.
   */
  public static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": file does not exist", e);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot be read: " + e, e);
    }
  }

  /** Writes {@code value} atomically and durably, readable by the owner only. */
  public static void write(Path file, Object value) throws IOException {
    DurableFiles.write(file, encode(value));
  }

  public static byte[] encode(Object value) {
    ObjectNode root = MAPPER.createObjectNode().put(VERSION_FIELD, FORMAT_VERSION);
    root.setAll(MAPPER.<ObjectNode>valueToTree(value));
    return (root.toPrettyString() + "\n").getBytes(UTF_8);
  }

  /**
   * Decodes {@code json}, or throws a {@link ConfigException} that starts with {@code sourceName}.
   */
  public static <T> T decode(byte[] json, Class<T> type, String sourceName) {
    try {
      if (!(MAPPER.readTree(json) instanceof ObjectNode root)) {
        throw new ConfigException(sourceName + ": expected a JSON object");
      }
      JsonNode version = root.remove(VERSION_FIELD);
      if (version == null || !version.isInt() || version.intValue() != FORMAT_VERSION) {
        throw new ConfigException(
            "%s: %s is %s, but this release reads version %d"
                .formatted(
                    sourceName,
                    VERSION_FIELD,
                    version == null ? "missing" : version,
                    FORMAT_VERSION));
      }
      return MAPPER.treeToValue(root, type);
    } catch (JsonProcessingException e) {
      throw new ConfigException(sourceName + ": " + describePosition(e) + describeCause(e), e);
    } catch (IOException e) {
      throw new ConfigException(sourceName + ": " + e.getMessage(), e);
    }
  }

  private static String describePosition(JsonProcessingException error) {
    if (error instanceof JsonMappingException mappingError && !mappingError.getPath().isEmpty()) {
      String path =
          mappingError.getPath().stream()
              .map(
                  step ->
                      step.getFieldName() == null
                          ? "[" + step.getIndex() + "]"
                          : "." + step.getFieldName())
              .collect(Collectors.joining());
      return path.substring(1) + ": ";
    }
    JsonLocation location = error.getLocation();
    return location == null || location.getLineNr() < 1
        ? ""
        : "line " + location.getLineNr() + ": ";
  }

  private static String describeCause(JsonProcessingException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown field; expected one of " + unknown.getKnownPropertyIds();
    }
    if (error.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    String message = error.getOriginalMessage();
    return error instanceof InvalidNullException || message.startsWith("Missing required")
        ? "a value is required"
        : message;
  }
}
