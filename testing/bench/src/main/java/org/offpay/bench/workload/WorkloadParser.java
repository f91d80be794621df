package org.offpay.bench.workload;

import static org.offpay.bench.BenchmarkJson.MAPPER;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Reads workloads. The defaults double as the schema: a field must exist there and have the same
 * JSON type.
 */
public final class WorkloadParser {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final JsonNode DEFAULTS = readDefaults();
  private static final JsonNode FAULT_DEFAULTS =
      MAPPER.valueToTree(new Fault(0, Fault.Action.KILL, Fault.Target.NODE, 1, 5));

  private WorkloadParser() {}

  /** Reads a workload file, or throws an {@link IllegalArgumentException} that names the cause. */
  public static Workload readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] json = input.readNBytes(MAX_FILE_BYTES + 1);
      FieldChecks.checkRange("the file size in bytes", json.length, 1, MAX_FILE_BYTES);
      return parseBytes(json);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("workload " + file + ": " + exception.getMessage());
    }
  }

  /** Parses the text of a workload file. */
  public static Workload parse(String json) {
    return parseBytes(json.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns {@code workload} with some top-level fields, named as in the file, replaced. */
  public static Workload replaceFields(Workload workload, Map<String, ?> fields) {
    ObjectNode tree = MAPPER.valueToTree(workload);
    tree.setAll(MAPPER.<ObjectNode>valueToTree(fields));
    return parse(tree.toString());
  }

  private static Workload parseBytes(byte[] json) {
    try {
      return MAPPER.treeToValue(applyDefaults("", MAPPER.readTree(json), DEFAULTS), Workload.class);
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(describeFailure(exception));
    } catch (IOException exception) {
      throw new IllegalArgumentException("invalid text encoding: " + exception.getMessage());
    }
  }

  private static JsonNode applyDefaults(String path, JsonNode value, JsonNode defaults) {
    if (value.getNodeType() != defaults.getNodeType()) {
      throw new IllegalArgumentException(
          "%s must be a JSON %s, but is %.40s"
              .formatted(
                  path.isEmpty() ? "the workload" : path,
                  defaults.getNodeType().name().toLowerCase(Locale.ROOT),
                  value.isMissingNode() ? "empty" : value));
    }
    if (defaults.isIntegralNumber() && !value.canConvertToExactIntegral()) {
      throw new IllegalArgumentException(path + " must be an integer, but is " + value);
    }
    if (value.isArray()) {
      JsonNode itemDefaults = path.equals("faults") ? FAULT_DEFAULTS : defaults.get(0);
      ArrayNode items = MAPPER.createArrayNode();
      for (JsonNode item : value) {
        items.add(applyDefaults(path + "[" + items.size() + "]", item, itemDefaults));
      }
      return items;
    }
    return value.isObject() ? applyFieldDefaults(path, value, defaults) : value;
  }

  private static JsonNode applyFieldDefaults(String path, JsonNode value, JsonNode defaults) {
    ObjectNode merged = defaults.deepCopy();
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      String name = field.getKey();
      String fieldPath = path.isEmpty() ? name : path + "." + name;
      if (!defaults.has(name)) {
        throw new IllegalArgumentException(
            "unknown field %s; expected one of %s"
                .formatted(fieldPath, defaults.propertyStream().map(Map.Entry::getKey).toList()));
      }
      merged.set(name, applyDefaults(fieldPath, field.getValue(), defaults.get(name)));
    }
    return merged;
  }

  private static String describeFailure(JacksonException exception) {
    if (exception.getCause() instanceof IllegalArgumentException cause) {
      return String.valueOf(cause.getMessage());
    }
    if (!(exception instanceof JsonMappingException mapping) || mapping.getPath().isEmpty()) {
      String line =
          exception.getLocation() == null ? "" : " in line " + exception.getLocation().getLineNr();
      return "invalid JSON" + line + ": " + exception.getOriginalMessage();
    }
    String path =
        mapping.getPath().stream()
            .map(JsonMappingException.Reference::getFieldName)
            .filter(Objects::nonNull)
            .collect(Collectors.joining("."));
    if (mapping instanceof InvalidFormatException format && format.getTargetType().isEnum()) {
      String names = Arrays.toString(format.getTargetType().getEnumConstants());
      return "%s must be one of %s, but is \"%s\""
          .formatted(path, names.toLowerCase(Locale.ROOT), format.getValue());
    }
    return path + ": " + exception.getOriginalMessage();
  }

  private static JsonNode readDefaults() {
    try (InputStream input = WorkloadParser.class.getResourceAsStream("defaults.json")) {
      return MAPPER.readTree(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
