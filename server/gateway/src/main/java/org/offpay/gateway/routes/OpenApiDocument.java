package org.offpay.gateway.routes;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Locale;
import org.offpay.api.Access;
import org.offpay.api.BankEndpoints;
import org.offpay.api.Endpoint;
import org.offpay.api.Parameter;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.cluster.tls.Role;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.upload.UploadCodec;

/** Generates the OpenAPI 3.1 document from the endpoint tables and their records. */
final class OpenApiDocument {
  /** Generated when the class is first used. */
  static final ServerResponse RESPONSE =
      ServerResponse.ofJson(new OpenApiDocument().generateDocument());

  private static final String WALLET_SCHEME = "walletSignature";
  private static final String CERTIFICATE_SCHEME = "clientCertificate";
  private static final String DESCRIPTION =
      "Paths under /v1/bank are on the bank listener, all others on the public listener. Amounts are integers of minor units, times are Unix milliseconds, and bytes are hexadecimal. Every request may be repeated safely.";

  private final ObjectNode root = JsonNodeFactory.instance.objectNode();
  private final SchemaBuilder schemas = RecordSchemas.createBuilder();

  private ObjectNode generateDocument() {
    root.put("openapi", "3.1.0");
    root.putObject("info")
        .put("title", "offpay")
        .put("version", "1")
        .put("description", DESCRIPTION);
    addBinaryOperation(
        PublicEndpoints.PACKETS_PATH,
        "uploadPackets",
        "Upload sealed packets and get their verdicts");
    addBinaryOperation(
        PublicEndpoints.SYNC_PATH,
        "synchronize",
        "Upload packets and get what has changed for a wallet");
    PublicEndpoints.listEndpoints().forEach(this::addEndpoint);
    BankEndpoints.listEndpoints().forEach(this::addEndpoint);
    ObjectNode components = root.putObject("components");
    components.set("schemas", schemas.collectDefinitions("components/schemas"));
    ObjectNode security = components.putObject("securitySchemes");
    security.putObject(WALLET_SCHEME).put("type", "http").put("scheme", WalletAuthorization.SCHEME);
    security.putObject(CERTIFICATE_SCHEME).put("type", "mutualTLS");
    return root;
  }

  private void addBinaryOperation(String path, String operationId, String summary) {
    ObjectNode operation = addOperation("post", path, operationId, summary);
    addContent(operation.putObject("requestBody").put("required", true), UploadCodec.CONTENT_TYPE);
    addContent(addSuccessResponse(operation), UploadCodec.CONTENT_TYPE);
  }

  private void addEndpoint(Endpoint<?, ?> endpoint) {
    ObjectNode operation =
        addOperation(
            endpoint.method().toLowerCase(Locale.ROOT),
            endpoint.path(),
            endpoint.operationId(),
            endpoint.summary());
    addSecurity(operation.putArray("security"), endpoint.access());
    for (Parameter<?> parameter : endpoint.parameters()) {
      boolean isInPath = endpoint.isInPath(parameter);
      operation
          .withArrayProperty("parameters")
          .addObject()
          .put("name", parameter.name())
          .put("in", isInPath ? "path" : "query")
          .put("required", isInPath || parameter.equals(Parameter.EXTERNAL_REFERENCE))
          .put("description", parameter.description())
          .set("schema", schemas.createSchemaReference(parameter.type()));
    }
    if (endpoint.hasRequestBody()) {
      addContent(operation.putObject("requestBody").put("required", true), ServerResponse.JSON_TYPE)
          .set("schema", schemas.createSchemaReference(endpoint.requestType()));
    }
    ObjectNode response = addSuccessResponse(operation);
    addContent(
            response, endpoint.hasCsvResponse() ? CsvResponses.CSV_TYPE : ServerResponse.JSON_TYPE)
        .set("schema", schemas.createSchemaReference(endpoint.responseType()));
    if (endpoint.hasCsvResponse()) {
      for (String header :
          List.of(
              CsvResponses.NEXT_CURSOR_HEADER,
              CsvResponses.HAS_MORE_HEADER,
              CsvResponses.TRUNCATED_HEADER)) {
        response
            .withObjectProperty("headers")
            .putObject(header)
            .putObject("schema")
            .put("type", "string");
      }
    }
  }

  private ObjectNode addOperation(String method, String path, String operationId, String summary) {
    ObjectNode operation =
        root.withObjectProperty("paths").withObjectProperty(path).putObject(method);
    operation.put("operationId", operationId).put("summary", summary);
    ObjectNode error =
        operation
            .putObject("responses")
            .putObject("default")
            .put("description", "An RFC 9457 problem.");
    addContent(error, Problem.MEDIA_TYPE)
        .set("schema", schemas.createSchemaReference(Problem.class));
    return operation;
  }

  private static void addSecurity(ArrayNode alternatives, Access access) {
    if (access == Access.WALLET) {
      alternatives.addObject().putArray(WALLET_SCHEME);
    }
    for (Role role : Role.values()) {
      if (EndpointHandler.isPermitted(role, access)) {
        alternatives.addObject().putArray(CERTIFICATE_SCHEME).add(role.toString());
      }
    }
  }

  private static ObjectNode addSuccessResponse(ObjectNode operation) {
    return operation
        .withObjectProperty("responses")
        .putObject(String.valueOf(HttpURLConnection.HTTP_OK))
        .put("description", "Success.");
  }

  private static ObjectNode addContent(ObjectNode message, String mediaType) {
    return message.putObject("content").putObject(mediaType);
  }
}
