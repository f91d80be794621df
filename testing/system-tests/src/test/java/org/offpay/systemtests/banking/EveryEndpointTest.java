package org.offpay.systemtests.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.admin.CertificateOperations;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.PemFiles;
import org.offpay.api.Access;
import org.offpay.api.BankEndpoints;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.history.StatementCsv;
import org.offpay.api.policy.Guarantee;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.ClientTls;
import org.offpay.client.WalletCalls;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.testsupport.TestAuthority;

/** Checks each declared endpoint with a request that is valid, so only its credential can fail. */
class EveryEndpointTest {
  /** Restored, because only such a cluster accepts a claim. */
  @RegisterExtension
  static final SharedCluster cluster =
      SharedCluster.createWithRoles(Restores::writeRestoredBank, 3, List.of(0, 1));

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<Role, ApiClient> clientsByRole = new EnumMap<>(Role.class);
  private static JsonNode openApi;

  private EndpointExamples examples;

  static Stream<Endpoint<?, ?>> listEndpoints() {
    return Stream.concat(
        PublicEndpoints.listEndpoints().stream(), BankEndpoints.listEndpoints().stream());
  }

  @BeforeAll
  static void prepareCluster() throws IOException {
    for (Role role :
        List.of(Role.AUDITOR, Role.SUPPORT, Role.FUNDING, Role.FRAUD, Role.INFRASTRUCTURE)) {
      clientsByRole.put(
          role,
          connectAs(createCertificateOperations().issueClientCertificate(role.toString(), role)));
    }
    Guarantee guarantee = new Guarantee(cluster.createFundedWallet(0, 1_000).id(), 1_000, 1_000);
    cluster.changePolicy(policy -> policy.withGuarantee(guarantee));
    openApi =
        cluster.publicApi.execute(
            EndpointExamples.createGet(PublicEndpoints.OPENAPI_PATH, JSON::readTree));
    openApi
        .at("/components/schemas")
        .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
  }

  @BeforeEach
  void createExamples() throws IOException {
    examples = EndpointExamples.create(cluster);
  }

  @ParameterizedTest
  @MethodSource("listEndpoints")
  void call_eachCredential_succeedsOnceAndOnlyIfPermitted(
      Endpoint<?, ?> endpoint, @TempDir Path directory) throws IOException {
    ApiCall<?> example = examples.createExample(endpoint);
    assertThat(example.toString())
        .matches(endpoint.toString().replaceAll("\\{\\w+}", "[^/?]+") + "(\\?.*)?");
    ApiCall<String> unsigned =
        new ApiCall<>(
            example.method(),
            example.target(),
            Map.of(),
            example.body(),
            body -> new String(body, UTF_8));

    List<Object> initialState = examples.readState();
    if (endpoint.access() == Access.WALLET) {
      assertOtherWalletsRefused(unsigned);
    } else if (endpoint.access().isBankListener()) {
      assertOtherRolesRefused(unsigned, endpoint.access(), directory);
    }
    assertThat(examples.readState()).as("state after refused calls").isEqualTo(initialState);

    SampleWallet payee = examples.payee();
    ApiCall<String> call =
        endpoint.access() == Access.WALLET
            ? cluster.createCalls(payee.id(), examples.selectKey(endpoint)).signCall(unsigned, 1)
            : unsigned;
    // Nodes refuse gateway 2 any request that is not listed for the public role.
    boolean isPublic = endpoint.access() == Access.PUBLIC || endpoint.access() == Access.WALLET;
    String response = connectToGateway(isPublic ? 2 : 0, endpoint).execute(call);
    assertDocumented(endpoint, call.body(), response);

    List<Object> finalState = examples.readState();
    if (endpoint.equals(BankEndpoints.DECIDE_OPEN_WRITE)) {
      assertRefused(ErrorCode.NOT_FOUND, () -> connectToGateway(1, endpoint).execute(call));
    } else {
      connectToGateway(1, endpoint).execute(call);
    }
    assertThat(examples.readState()).as("state after a replay").isEqualTo(finalState);
    boolean isWrite =
        !endpoint.method().equals("GET")
            && endpoint.access() != Access.AUDITOR
            && !endpoint.equals(BankEndpoints.CREATE_ENROLMENT_CODE)
            && !endpoint.equals(BankEndpoints.CREATE_ENROLMENT_CODES);
    assertThat(!finalState.equals(initialState)).as("whether the state changed").isEqualTo(isWrite);
  }

  @Test
  void openApi_eachOperation_isCheckedHereAndIsPublicOnlyByDesign() {
    Map<String, Boolean> isPublicById = new HashMap<>();
    for (JsonNode operation : openApi.get("paths").findParents("operationId")) {
      isPublicById.put(operation.get("operationId").asText(), operation.path("security").isEmpty());
    }

    // The list in docs/concepts/security.md.
    assertThat(isPublicById.keySet())
        .filteredOn(isPublicById::get)
        .containsExactlyInAnyOrder(
            "uploadPackets",
            "synchronize",
            "getKeys",
            "listGateways",
            "getDenyList",
            "enrol",
            "fileClaim");
    isPublicById.remove("uploadPackets");
    // SyncMessageTest checks its signed section.
    isPublicById.remove("synchronize");
    assertThat(isPublicById).containsOnlyKeys(listEndpoints().map(Endpoint::operationId).toList());
  }

  @Test
  void call_certificateRevokedDuringConnection_isRefused() throws IOException {
    ApiClient client =
        connectAs(createCertificateOperations().issueClientCertificate("temporary", Role.OPERATOR));
    client.execute(BankCalls.getPolicy());
    cluster.runOffpay("tls revoke temporary").requireSuccess();
    TestCluster.waitUntilAsserted(
        () ->
            assertRefused(ErrorCode.UNAUTHENTICATED, () -> client.execute(BankCalls.getPolicy())));
  }

  private void assertOtherWalletsRefused(ApiCall<String> unsigned) {
    SamplePayer payer = examples.payer();
    SampleWallet payee = examples.payee();
    ApiClient api = cluster.publicApi;
    SigningKey otherKey = payer.wallet().key();
    assertRefused(ErrorCode.UNAUTHENTICATED, () -> api.execute(unsigned));
    assertRefused(
        ErrorCode.FORBIDDEN,
        () ->
            api.execute(cluster.createCalls(payer.wallet().id(), otherKey).signCall(unsigned, 1)));
    assertRefused(
        ErrorCode.UNAUTHENTICATED,
        () -> api.execute(cluster.createCalls(payee.id(), otherKey).signCall(unsigned, 1)));
    Map<String, String> otherSignature =
        cluster.createCalls(payee.id(), payee.key()).listAllowances(7).headers();
    assertRefused(
        ErrorCode.UNAUTHENTICATED,
        () ->
            api.execute(
                new ApiCall<>(
                    unsigned.method(),
                    unsigned.target(),
                    otherSignature,
                    unsigned.body(),
                    unsigned.decoder())));
    assertRefused(
        ErrorCode.REQUEST_EXPIRED,
        () ->
            api.execute(
                new WalletCalls(payer.bankId(), payee.id(), payee.key(), 0).signCall(unsigned, 1)));
    assertRefused(ErrorCode.NOT_FOUND, () -> cluster.callBank(unsigned));
  }

  private static void assertOtherRolesRefused(ApiCall<String> call, Access access, Path directory)
      throws IOException {
    assertRefused(ErrorCode.NOT_FOUND, () -> cluster.publicApi.execute(call));
    new TestAuthority()
        .writeCredentials(directory, new Identity(Role.OPERATOR, "operator").toSubject());
    for (ApiClient untrusted :
        List.of(connectWith(cluster.gateways.publicTls()), connectAs(directory))) {
      assertThatThrownBy(() -> untrusted.execute(call)).isInstanceOf(IOException.class);
    }
    for (ServerId server : List.of(ServerId.ofNode(0), ServerId.ofGateway(0))) {
      try (ApiClient client =
          connectAs(cluster.test.getCluster().getDirectory().getServerDirectory(server))) {
        assertRefused(ErrorCode.FORBIDDEN, () -> client.execute(call));
      }
    }
    clientsByRole.forEach(
        (role, client) -> {
          if (access != Access.AUDITOR && !access.name().equals(role.name())) {
            assertRefused(ErrorCode.FORBIDDEN, () -> client.execute(call));
          }
        });
  }

  private static void assertDocumented(Endpoint<?, ?> endpoint, byte[] request, String response)
      throws IOException {
    JsonNode operation =
        openApi.get("paths").get(endpoint.path()).get(endpoint.method().toLowerCase(Locale.ROOT));
    if (endpoint.hasRequestBody()) {
      assertMatchesSchema(JSON.readTree(request), operation.get("requestBody"));
    }
    if (endpoint.hasCsvResponse()) {
      assertThat(response)
          .startsWith(StatementCsv.HEADER)
          .contains(",payment,EUR,1.00,1.00,0.00," + "0001");
    } else {
      assertMatchesSchema(JSON.readTree(response), operation.at("/responses/200"));
    }
  }

  private static void assertMatchesSchema(JsonNode body, JsonNode message) {
    ObjectNode schema = message.at("/content/application~1json/schema").deepCopy();
    assertThat(schema.has("$ref")).isTrue();
    schema.set("components", openApi.get("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(schema)
                .validate(body))
        .isEmpty();
  }

  /** Returns a client with the least privileged credential that the endpoint accepts. */
  private static ApiClient connectToGateway(int gatewayId, Endpoint<?, ?> endpoint) {
    GatewayClients gateway = cluster.gateways.selectGateway(gatewayId);
    ApiClient client =
        switch (endpoint.access()) {
          case PUBLIC, WALLET -> gateway.createPublicClient();
          case AUDITOR, SUPPORT, FUNDING, FRAUD ->
              clientsByRole.get(Role.valueOf(endpoint.access().name()));
          case OPERATOR -> gateway.createBankClient();
        };
    return client.withRetryTimeout(TestCluster.TIMEOUT);
  }

  private static ApiClient connectAs(Path directory) throws IOException {
    Path identity = directory.resolve(FileNames.TLS_IDENTITY);
    return connectWith(
        cluster
            .gateways
            .publicTls()
            .withIdentity(PemFiles.readPrivateKey(identity), PemFiles.readCertificate(identity)));
  }

  private static ApiClient connectWith(ClientTls tls) {
    GatewayClients gateway = cluster.gateways.selectGateway(0);
    return new GatewayClients(gateway.bankId(), gateway.gateways(), tls, tls).createBankClient();
  }

  private static CertificateOperations createCertificateOperations() {
    return new CertificateOperations(cluster.test.getCluster().getDirectory());
  }
}
