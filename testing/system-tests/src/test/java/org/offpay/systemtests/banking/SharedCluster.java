package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.WalletCalls;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** One cluster for all tests of a class and its nested classes, with shorthands for its APIs. */
final class SharedCluster implements BeforeAllCallback, AfterAllCallback {
  final TestCluster test;
  GatewayClients gateways;
  ApiClient publicApi;

  SharedCluster() {
    this(ClusterProvisioner::createCluster);
  }

  SharedCluster(LocalCluster.Provisioning provisioning) {
    this(new TestCluster(new LocalClusterOptions(3, 2), provisioning));
  }

  SharedCluster(TestCluster test) {
    this.test = test;
  }

  /**
   * Returns a cluster of three gateways, of which the first {@code publicCount} serve the public
   * API and {@code bankIds} the bank API.
   */
  static SharedCluster createWithRoles(
      LocalCluster.Provisioning provisioning, int publicCount, List<Integer> bankIds) {
    return new SharedCluster(
        new TestCluster(
            new LocalClusterOptions(3, 3),
            (directory, layout) ->
                provisioning.writeCluster(
                    directory,
                    new ClusterLayout(
                        layout.nodeSpecs(),
                        layout.gatewaySpecs().subList(0, publicCount),
                        bankIds.stream().map(layout.gatewaySpecs()::get).toList(),
                        layout.shardCount(),
                        layout.replicaCount()))));
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    if (context.getRequiredTestClass().isMemberClass()) {
      return;
    }
    test.beforeEach(context);
    connectClients();
  }

  /** Destroys the cluster, and continues with one that is restored from {@code backup}. */
  void restoreCluster(Path backup) throws IOException {
    test.restoreCluster(backup);
    connectClients();
  }

  private void connectClients() throws IOException {
    gateways = GatewayClients.load(test.getCluster().getDirectory().configFile());
    publicApi = gateways.createPublicClient().withRetryTimeout(TestCluster.TIMEOUT);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (!context.getRequiredTestClass().isMemberClass()) {
      test.afterEach(context);
    }
  }

  static SigningKey generateKey() {
    return PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
  }

  static void assertRefused(ErrorCode expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(ApiException.class)
        .hasMessageStartingWith(expected.getWireName() + ":");
  }

  <R> R callBank(ApiCall<R> call) throws IOException {
    return test.getBank().getBankApi().execute(call);
  }

  <R> R callWallet(SampleWallet wallet, Function<WalletCalls, ApiCall<R>> call) throws IOException {
    return publicApi.execute(call.apply(createCalls(wallet.id(), wallet.key())));
  }

  WalletCalls createCalls(WalletId wallet, SigningKey key) {
    return new WalletCalls(gateways.bankId(), wallet, key, System.currentTimeMillis());
  }

  SampleWallet createFundedWallet(int shard, long amount) throws IOException {
    SampleWallet wallet = test.createWallet(shard);
    callBank(BankCalls.depositFunds(TransactionRequest.of(wallet.id(), amount, "funding")));
    return wallet;
  }

  /** Returns a payer on {@code shard} whose whole deposit is in the allowance. */
  SamplePayer createPayer(int shard, AllowanceRequest request) throws IOException {
    return test.getBank().createPayer(test.createWallet(shard), request.ceiling(), request);
  }

  /** Removes the wallet's first key, so that it can get an enrolment code. */
  WalletId removeKey(SampleWallet wallet) throws IOException {
    return callBank(BankCalls.replaceKey(wallet.id(), new KeyReplacement(0, null))).wallet();
  }

  long readBalance(SampleWallet wallet) throws IOException {
    return test.getBank().readBalance(wallet).balance();
  }

  Payment settlePayment(SamplePayer payer, int serialIndex, SampleWallet payee, long amount)
      throws IOException {
    return uploadPayment(payer, serialIndex, payee, amount, Outcome.SETTLED).payment();
  }

  SignedPayment uploadPayment(
      SamplePayer payer, int serialIndex, SampleWallet payee, long amount, Outcome expected)
      throws IOException {
    SamplePayment payment = payer.createPayment(serialIndex, payee, amount);
    assertThat(test.uploadPayment(payment).outcome()).isEqualTo(expected);
    return payment.body().sign(payer.bankId(), payer.wallet().key());
  }

  /** Uploads a payment with fields that {@link SamplePayer} would choose itself. */
  Payment uploadPayment(
      SamplePayer payer, Payment draft, long createdAtMillis, RequestId requestId, Outcome expected)
      throws IOException {
    Payment body =
        new Payment(
            draft.payer(),
            draft.allowanceId(),
            draft.serial(),
            draft.payerKey(),
            draft.payee(),
            draft.amount(),
            createdAtMillis,
            requestId,
            draft.nonce());
    assertThat(
            test.uploadPayment(
                    new SamplePayment(body, payer.sealPayment(body, payer.wallet().key())))
                .outcome())
        .isEqualTo(expected);
    return body;
  }

  static RefundRequest createRefund(Payment payment, long amount) {
    return RefundRequest.of(payment, amount).withId(RefundId.generate(new SecureRandom()));
  }

  RefundResult refundPayment(SampleWallet payee, RefundRequest request) throws IOException {
    return callWallet(payee, calls -> calls.refundPayment(request, 0));
  }

  static SampleWallet withNewKey(SampleWallet wallet) {
    return new SampleWallet(wallet.name(), wallet.id(), wallet.address(), generateKey());
  }

  SampleWallet createNamedWallet(String displayName) throws IOException {
    SigningKey key = generateKey();
    RegisteredWallet wallet =
        callBank(
            BankCalls.registerWallet(
                new Registration(displayName, displayName, WalletKey.of(key))));
    return new SampleWallet(displayName, wallet.wallet(), wallet.payeeAddress(), key);
  }

  void changePolicy(UnaryOperator<Policy> change) throws IOException {
    VersionedPolicy current = callBank(BankCalls.getPolicy());
    callBank(BankCalls.updatePolicy(current.version(), change.apply(current.policy())));
    waitForPolicy();
  }

  /** Waits until every bank gateway has adopted the latest policy. */
  void waitForPolicy() throws IOException {
    VersionedPolicy latest = callBank(BankCalls.getPolicy());
    for (Topology.Gateway gateway : gateways.listBankGateways()) {
      try (ApiClient client = gateways.selectGateway(gateway.id()).createBankClient()) {
        TestCluster.waitUntilAsserted(
            () -> assertThat(client.execute(BankCalls.getCachedPolicy())).isEqualTo(latest));
      }
    }
  }

  /** Runs {@code offpay} in this JVM with the words of {@code command}, then {@code arguments}. */
  CommandResult runOffpay(String command, Object... arguments) throws IOException {
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    Arrays.stream(arguments).map(String::valueOf).forEach(words::add);
    words.add("--cluster=" + test.getCluster().getDirectory().configFile());
    return CommandResult.runInProcess(words.toArray(String[]::new));
  }

  JsonNode runOffpayJson(String command, Object... arguments) throws IOException {
    return new ObjectMapper().readTree(runOffpay(command + " --json", arguments).requireSuccess());
  }
}
