package org.offpay.systemtests.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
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
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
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
import org.offpay.api.ApiException;
import org.offpay.api.BankEndpoints;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.Validation;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementCsv;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.ClientTls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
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
  private static ApiClient auditorApi;
  private static JsonNode openApi;

  private SamplePayer payer;
  private SampleWallet payee;
  private Payment payment;

  static Stream<Endpoint<?, ?>> listEndpoints() {
    return Stream.concat(
        PublicEndpoints.listEndpoints().stream(), BankEndpoints.listEndpoints().stream());
  }

  @BeforeAll
  static void prepareCluster() throws IOException {
    auditorApi =
        connectAs(createCertificateOperations().issueClientCertificate("auditor", Role.AUDITOR));
    Guarantee guarantee = new Guarantee(cluster.createFundedWallet(0, 1_000).id(), 1_000, 1_000);
    cluster.changePolicy(policy -> policy.withGuarantee(guarantee));
    openApi = cluster.publicApi.execute(createGet(PublicEndpoints.OPENAPI_PATH, JSON::readTree));
    openApi
        .at("/components/schemas")
        .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
  }

  @BeforeEach
  void settlePayment() throws IOException {
    payer = cluster.test.createPayer(1);
    payee = cluster.createFundedWallet(2, 500);
    payment = cluster.settlePayment(payer, 0, payee, 100);
  }

  @ParameterizedTest
  @MethodSource("listEndpoints")
  void call_eachCredential_succeedsOnceAndOnlyIfPermitted(
      Endpoint<?, ?> endpoint, @TempDir Path directory) throws IOException {
    ApiCall<?> example = createExample(endpoint);
    assertThat(example.toString())
        .matches(endpoint.toString().replaceAll("\\{\\w+}", "[^/?]+") + "(\\?.*)?");
    ApiCall<String> unsigned =
        new ApiCall<>(
            example.method(),
            example.target(),
            Map.of(),
            example.body(),
            body -> new String(body, UTF_8));

    List<Object> initialState = readState();
    if (endpoint.access() == Access.WALLET) {
      assertOtherWalletsRefused(unsigned);
    } else if (endpoint.access().isBankListener()) {
      assertOtherRolesRefused(unsigned, endpoint.access(), directory);
    }
    assertThat(readState()).as("state after refused calls").isEqualTo(initialState);

    ApiCall<String> call =
        endpoint.access() == Access.WALLET
            ? cluster.createCalls(payee.id(), payee.key()).signCall(unsigned, 1)
            : unsigned;
    // Nodes refuse gateway 2 any request that is not listed for the public role.
    boolean isPublic = endpoint.access() == Access.PUBLIC || endpoint.access() == Access.WALLET;
    String response = connectToGateway(isPublic ? 2 : 0, endpoint).execute(call);
    assertDocumented(endpoint, call.body(), response);

    List<Object> finalState = readState();
    if (endpoint.equals(BankEndpoints.DECIDE_OPEN_WRITE)) {
      assertRefused(ErrorCode.NOT_FOUND, () -> connectToGateway(1, endpoint).execute(call));
    } else {
      connectToGateway(1, endpoint).execute(call);
    }
    assertThat(readState()).as("state after a replay").isEqualTo(finalState);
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
            "uploadPackets", "synchronize", "getKeys", "getDenyList", "enrol", "fileClaim");
    isPublicById.remove("uploadPackets");
    // SyncMessageTest checks its signed section.
    isPublicById.remove("synchronize");
    assertThat(isPublicById).containsOnlyKeys(listEndpoints().map(Endpoint::operationId).toList());
  }

  @Test
  void fileClaim_invalidEvidence_isRefused() throws IOException {
    ClaimRequest valid = createClaim(5, 50);
    AllowanceCertificate allowance = requireNonNull(valid.allowance());
    SignedPayment byOtherKey = valid.signedPayment().payment().sign(payer.bankId(), payee.key());
    ClaimRequest larger = createClaim(60, 60);
    SignedAllowance raised =
        new SignedAllowance(
            requireNonNull(larger.allowance()).allowance(), 1, allowance.signature());
    PaymentDetails settled =
        cluster.callBank(BankCalls.getPayment(payment.payer(), payment.serial()));
    Verdict receipt = Verdict.decode(settled.verdict());

    for (ClaimRequest request :
        List.of(
            createClaim(51, 50),
            new ClaimRequest(byOtherKey, null, allowance, null),
            new ClaimRequest(larger.signedPayment(), null, raised, null),
            new ClaimRequest(valid.signedPayment(), receipt, null, null),
            new ClaimRequest(settled.signedPayment(), receipt, null, null))) {
      assertRefused(
          ErrorCode.PAYMENT_NOT_ELIGIBLE,
          () -> cluster.publicApi.execute(PublicCalls.fileClaim(request)));
    }
  }

  @Test
  void audit_claimUnloadAndRefundsByADevice_passes() throws IOException {
    SampleWallet till = SharedCluster.withNewKey(payee);
    cluster.callBank(
        BankCalls.addDevice(
            payee.id(), new DeviceRegistration("Till", true, WalletKey.of(till.key()))));
    ClaimRequest claim = createClaim(5, 50);
    cluster.callBank(
        BankCalls.payClaim(cluster.publicApi.execute(PublicCalls.fileClaim(claim)), true, true));
    cluster.refundPayment(till, SharedCluster.createRefund(claim.signedPayment().payment(), 5));
    cluster.refundPayment(till, SharedCluster.createRefund(payment, 100));
    cluster.settlePayment(payer, 1, payer.wallet(), TestCluster.ESCROW_AMOUNT - 100);

    assertThat(cluster.readBalance(payer.wallet())).isEqualTo(TestCluster.ESCROW_AMOUNT + 5);
    assertThat(cluster.runOffpayJson("audit --full").get("passed").asBoolean()).isTrue();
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
    if (access == Access.OPERATOR) {
      assertRefused(ErrorCode.FORBIDDEN, () -> auditorApi.execute(call));
    }
  }

  private ApiCall<?> createExample(Endpoint<?, ?> endpoint) throws IOException {
    WalletId wallet = payee.id();
    WalletCalls calls = cluster.createCalls(wallet, payee.key());
    WalletKey newKey = WalletKey.of(SharedCluster.generateKey());
    Registration registration = new Registration("new-" + wallet, "Stall", newKey);
    DeviceRegistration device = new DeviceRegistration("Till", true, newKey);
    TransactionRequest transaction = TransactionRequest.of(wallet, 5, "example");
    VersionedPolicy policy = cluster.callBank(BankCalls.getPolicy());
    return switch (endpoint.operationId()) {
      case "getKeys" -> PublicCalls.getKeys();
      case "getDenyList" -> PublicCalls.getDenyList(1);
      case "enrol" ->
          PublicCalls.enrolWallet(
              cluster
                  .callBank(BankCalls.createEnrolmentCode(cluster.removeKey(payee), null))
                  .code(),
              newKey);
      case "getBalance" -> calls.getBalance(Consistency.STRONG);
      case "issueAllowance" -> calls.issueAllowance(AllowanceRequest.of(10), 1);
      case "listOwnAllowances" -> calls.listAllowances(0);
      case "getOwnAllowance" ->
          calls.getAllowance(
              cluster
                  .publicApi
                  .execute(calls.issueAllowance(AllowanceRequest.of(10), 1))
                  .firstSerial());
      case "getPayeeCertificate" -> calls.getPayeeCertificate();
      case "getOwnStatement" -> calls.getStatement(null, 10);
      case "getOwnStatementCsv", "getStatementCsv" ->
          createGet(endpoint.path().replace("{wallet}", wallet.toString()), body -> body);
      case "refund" -> calls.refundPayment(RefundRequest.of(payment, 10), 1);
      case "registerWallet" -> BankCalls.registerWallet(registration);
      case "registerWallets" -> BankCalls.registerWallets(List.of(registration));
      case "findWallet" -> BankCalls.findWallet(payee.name(), Consistency.STRONG);
      case "getWallet" -> BankCalls.getWallet(wallet, Consistency.AVAILABLE);
      case "createEnrolmentCode" ->
          BankCalls.createEnrolmentCode(cluster.removeKey(payee), 60_000L);
      case "createEnrolmentCodes" -> {
        cluster.removeKey(payee);
        yield BankCalls.createEnrolmentCodes(
            List.of(payee.name(), payer.wallet().name(), "absent"), 60_000L);
      }
      case "addDevice" -> BankCalls.addDevice(wallet, device);
      case "revokeDevice" ->
          BankCalls.revokeDevice(
              wallet, cluster.callBank(BankCalls.addDevice(wallet, device)).name());
      case "listDevices" ->
          BankCalls.listDevices(
              wallet, cluster.callBank(BankCalls.addDevice(wallet, device)).name());
      case "changeStatus" ->
          BankCalls.changeStatus(wallet, new StatusChange(AccountStatus.FROZEN, "example"));
      case "replaceKey" -> BankCalls.replaceKey(wallet, new KeyReplacement(0, newKey));
      case "deposit" -> BankCalls.depositFunds(transaction);
      case "depositBatch" ->
          BankCalls.depositBatch(
              List.of(transaction, new TransactionRequest(null, "absent", 1, "example")));
      case "lookUpBatch" ->
          BankCalls.lookUpBatch(
              List.of(new Lookup(payee.name(), "funding"), new Lookup("absent", "funding")));
      case "withdraw" -> BankCalls.withdrawFunds(transaction);
      case "withdrawBatch" ->
          BankCalls.withdrawBatch(
              List.of(transaction, TransactionRequest.of(wallet, 9_999, "excess")));
      case "findTransaction" -> BankCalls.findTransaction(wallet, "funding");
      case "listAllowances" -> BankCalls.listAllowances(payment.payer(), 0);
      case "getPayment" -> BankCalls.getPayment(payment.payer(), payment.serial());
      case "getStatement" -> BankCalls.getStatement(payment.payer(), null, null, 10);
      case "getPolicy" -> BankCalls.getPolicy();
      case "updatePolicy" -> BankCalls.updatePolicy(policy.version(), policy.policy());
      case "takeSnapshot" -> BankCalls.takeSnapshot();
      case "exportSnapshot" ->
          BankCalls.exportSnapshot(cluster.test.getBank().takeSnapshot().epoch(), null, 10);
      case "getReplicaDigests" ->
          BankCalls.getReplicaDigests(cluster.test.getBank().takeSnapshot().epoch());
      case "recordAudit" ->
          BankCalls.recordAudit(
              AuditResult.of(AuditResult.Scope.TOTALS, cluster.test.getBank().takeSnapshot(), 0));
      case "readFeed" -> BankCalls.readFeed(null, null, 1_000);
      case "listConsumers" -> BankCalls.listConsumers();
      case "commitCursor" -> BankCalls.commitCursor("added", null);
      case "removeConsumer" -> {
        cluster.callBank(BankCalls.commitCursor("removed", null));
        yield BankCalls.removeConsumer("removed");
      }
      case "listFraudProofs" -> BankCalls.listFraudProofs(reuseSerial().payment().payer(), 0);
      case "listRejectedPayments" ->
          BankCalls.listRejectedPayments(
              reuseSerial().payment().payer(), PaymentRole.PAYER, null, 0, Consistency.STRONG);
      case "compensate" -> BankCalls.compensatePayee(reuseSerial());
      case "fileClaim" -> createClaimCall();
      case "listClaims" ->
          BankCalls.listClaims(cluster.publicApi.execute(createClaimCall()).payer(), 0);
      case "payClaim" ->
          BankCalls.payClaim(cluster.publicApi.execute(createClaimCall()), true, true);
      case "listOpenWrites" -> BankCalls.listOpenWrites(openWithdrawal());
      case "decideOpenWrite" -> BankCalls.decideOpenWrite(openWithdrawal(), true);
      default -> throw new AssertionError("add an example of " + endpoint);
    };
  }

  /** Returns the id of an open write. */
  private String openWithdrawal() throws IOException {
    String reference = "open-" + payee.id();
    assertRefused(
        ErrorCode.WRITE_OPEN,
        () ->
            cluster.callBank(
                BankCalls.withdrawFunds(TransactionRequest.of(payee.id(), 1_000_000, reference))));
    return StreamSupport.stream(cluster.runOffpayJson("bank claims writes").spliterator(), false)
        .filter(write -> write.get("reference").asText().equals(reference))
        .findAny()
        .orElseThrow()
        .get("id")
        .asText();
  }

  private ApiCall<Claim> createClaimCall() {
    return PublicCalls.fileClaim(createClaim(5, 50));
  }

  /** Signs an allowance from before the restore, as a gateway of the old cluster would have. */
  private ClaimRequest createClaim(long amount, long ceiling) {
    Allowance current = payer.allowance();
    Allowance lost =
        new Allowance(
            current.wallet(),
            current.id(),
            current.payerKey(),
            ceiling,
            ceiling,
            0,
            current.serialCount(),
            current.expiresAtMillis(),
            current.uploadDeadlineMillis());
    OnlineKeys keys = Restores.openKeys(cluster.test.getCluster().getDirectory());
    Payment body =
        new SamplePayer(payer.wallet(), lost, payer.bankId(), payer.sealer())
            .createPayment(0, payee, amount)
            .body();
    return new ClaimRequest(
        body.sign(payer.bankId(), payer.wallet().key()),
        null,
        requireNonNull(keys.findSigner(1)).signAllowance(lost),
        null);
  }

  private SignedPayment reuseSerial() throws IOException {
    return cluster.uploadPayment(payer, 0, payee, 7, Outcome.SERIAL_CONFLICT);
  }

  /** Reads everything that an example can change. Any money movement advances the feed. */
  private List<Object> readState() throws IOException {
    WalletDetails wallet = cluster.callBank(BankCalls.getWallet(payee.id(), Consistency.STRONG));
    return List.of(
        wallet.status(),
        wallet.keyVersion(),
        wallet.funds().balance(),
        findRegisteredExample(),
        cluster.callBank(BankCalls.listDevices(payee.id(), null)),
        cluster.callBank(BankCalls.readFeed(null, null, Validation.MAX_BATCH_SIZE)).nextCursor(),
        cluster.callBank(BankCalls.getPolicy()),
        cluster.callBank(BankCalls.listClaims(payment.payer(), 0)),
        cluster.runOffpayJson("bank claims writes"),
        cluster.callBank(BankCalls.listConsumers()));
  }

  private Object findRegisteredExample() throws IOException {
    try {
      return cluster
          .callBank(BankCalls.findWallet("new-" + payee.id(), Consistency.STRONG))
          .wallet();
    } catch (ApiException e) {
      return e.getProblem().code();
    }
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

  private static <R> ApiCall<R> createGet(String target, ApiCall.Decoder<R> decoder) {
    return new ApiCall<>("GET", target, Map.of(), new byte[0], decoder);
  }

  /** Returns a client with the least privileged credential that the endpoint accepts. */
  private static ApiClient connectToGateway(int gatewayId, Endpoint<?, ?> endpoint) {
    GatewayClients gateway = cluster.gateways.selectGateway(gatewayId);
    ApiClient client =
        switch (endpoint.access()) {
          case PUBLIC, WALLET -> gateway.createPublicClient();
          case AUDITOR -> auditorApi;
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
