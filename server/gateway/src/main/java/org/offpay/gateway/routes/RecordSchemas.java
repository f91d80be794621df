package org.offpay.gateway.routes;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.victools.jsonschema.generator.CustomDefinition;
import com.github.victools.jsonschema.generator.FieldScope;
import com.github.victools.jsonschema.generator.Option;
import com.github.victools.jsonschema.generator.OptionPreset;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import com.github.victools.jsonschema.generator.SchemaGenerator;
import com.github.victools.jsonschema.generator.SchemaGeneratorConfigBuilder;
import com.github.victools.jsonschema.generator.SchemaVersion;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;

/** Derives JSON Schemas from records, following the conventions of {@link ApiJson}. */
final class RecordSchemas {
  private RecordSchemas() {}

  static SchemaBuilder createBuilder() {
    SchemaGeneratorConfigBuilder config =
        new SchemaGeneratorConfigBuilder(SchemaVersion.DRAFT_2020_12, OptionPreset.PLAIN_JSON)
            .with(
                Option.DEFINITIONS_FOR_ALL_OBJECTS,
                Option.PLAIN_DEFINITION_KEYS,
                Option.EXTRA_OPEN_API_FORMAT_VALUES);
    config
        .forFields()
        .withPropertyNameOverrideResolver(
            field -> SnakeCaseStrategy.INSTANCE.translate(field.getDeclaredName()))
        .withRequiredCheck(
            field -> !field.getRawMember().getAnnotatedType().isAnnotationPresent(Nullable.class))
        .withDescriptionResolver(RecordSchemas::findDescription);
    config
        .forTypesInGeneral()
        .withCustomDefinitionProvider((type, context) -> defineStringType(type.getErasedType()));
    return new SchemaGenerator(config.build()).buildMultipleSchemaDefinitions();
  }

  private static @Nullable String findDescription(FieldScope field) {
    JsonPropertyDescription description = field.getAnnotation(JsonPropertyDescription.class);
    return description == null || field.isFakeContainerItemScope() ? null : description.value();
  }

  private static @Nullable CustomDefinition defineStringType(Class<?> type) {
    if (!type.isEnum() && !ApiJson.isEncodedAsString(type)) {
      return null;
    }
    ObjectNode schema = JsonNodeFactory.instance.objectNode().put("type", "string");
    if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        schema.withArrayProperty("enum").add(ApiJson.formatEnum((Enum<?>) constant));
      }
    }
    return new CustomDefinition(schema, type == String.class || type == byte[].class);
  }
}
