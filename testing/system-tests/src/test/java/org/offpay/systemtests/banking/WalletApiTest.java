package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.Validation;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.Policy;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.client.WalletClient;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.systemtests.support.TestCluster;

class WalletApiTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @Test
  void enrol_codeFromCommandLine_worksOnceUntilKeyIsReplaced() throws IOException {
    String code =
        cluster
            .runOffpayJson("bank register", "stall+1 & 2;ü/?", "--name=Zoë")
            .get("code")
            .asText();
    SigningKey key = SharedCluster.generateKey();
    SigningKey nextKey = SharedCluster.generateKey();
    PayeeIdentity identity = enrolWallet(code, key);
    BankKeys bankKeys =
        cluster
            .publicApi
            .execute(PublicCalls.getKeys())
            .verifyKeys(PortableCryptoProvider.INSTANCE, cluster.gateways.bankId());
    assertThat(bankKeys.verifySignature(PortableCryptoProvider.INSTANCE, identity.certificate()))
        .isTrue();
    assertThat(identity.certificate().displayName()).isEqualTo("Zoë");
    assertThat(enrolWallet(code, key)).isEqualTo(identity);
    assertRefused(ErrorCode.INVALID_ENROLMENT_CODE, () -> enrolWallet(code, nextKey));
    assertThat(cluster.runOffpay("bank register", "stall+1 & 2;ü/?", "--name=Zoë").requireFailure())
        .contains("already enrolled");

    String nextCode =
        cluster.runOffpayJson("bank replace-key", "stall+1 & 2;ü/?").get("code").asText();
    assertRefused(
        ErrorCode.UNAUTHENTICATED,
        () ->
            cluster.publicApi.execute(
                cluster.createCalls(identity.wallet(), key).getPayeeCertificate()));
    assertRefused(ErrorCode.INVALID_ENROLMENT_CODE, () -> enrolWallet(code, key));
    assertThat(enrolWallet(nextCode, nextKey).certificate().key()).isEqualTo(WalletKey.of(nextKey));
  }

  @Test
  void enrol_expiredCode_isRefused() throws IOException {
    SampleWallet wallet = cluster.test.createWallet(0);
    cluster.removeKey(wallet);
    EnrolmentCode code = cluster.callBank(BankCalls.createEnrolmentCode(wallet.id(), 1L));
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .callBank(BankCalls.getWallet(wallet.id(), Consistency.STRONG))
                        .funds()
                        .bankTimeMillis())
                .isGreaterThan(code.expiresAtMillis()));
    assertRefused(
        ErrorCode.INVALID_ENROLMENT_CODE,
        () -> enrolWallet(code.code(), SharedCluster.generateKey()));
  }

  @ParameterizedTest
  @ValueSource(ints = {-365, 365})
  void issueAllowance_clockWrongByYear_recoversAndUsesBankTime(int offsetDays) throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(1, 100);
    WalletClient client =
        new WalletClient(
            cluster.publicApi,
            cluster.gateways.bankId(),
            wallet.id(),
            wallet.key(),
            Clock.offset(Clock.systemUTC(), Duration.ofDays(offsetDays)));
    IssuedAllowance allowance =
        client.execute(calls -> calls.issueAllowance(AllowanceRequest.of(100), 1));
    assertThat(Duration.ofMillis(allowance.expiresAtMillis() - System.currentTimeMillis()))
        .isCloseTo(Duration.ofDays(7), Duration.ofHours(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 65_535})
  void getBalance_unknownWallet_looksLikeWrongKey(int shard) {
    WalletCalls calls =
        cluster.createCalls(WalletId.of(shard, 999_999), SharedCluster.generateKey());
    assertRefused(
        ErrorCode.UNAUTHENTICATED,
        () -> cluster.publicApi.execute(calls.getBalance(Consistency.STRONG)));
  }

  @Test
  void issueAllowance_invalidRequests_moveNoMoney() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(2, 100);
    AtomicLong sequence = new AtomicLong();
    for (AllowanceRequest request :
        List.of(
            AllowanceRequest.of(Validation.MAX_AMOUNT),
            new AllowanceRequest(1, 0, null, null, null),
            new AllowanceRequest(1, 4097, null, null, null),
            new AllowanceRequest(1, null, Long.MAX_VALUE, null, null),
            new AllowanceRequest(1, null, null, 0L, null))) {
      assertRefused(
          ErrorCode.POLICY_VIOLATION,
          () ->
              cluster.callWallet(
                  wallet, calls -> calls.issueAllowance(request, sequence.incrementAndGet())));
    }
    assertRefused(ErrorCode.INVALID_REQUEST, () -> issueAllowance(wallet, 1, 0));
    assertRefused(ErrorCode.INSUFFICIENT_FUNDS, () -> issueAllowance(wallet, 101, 6));
    issueAllowance(wallet, 10, 7);
    assertRefused(ErrorCode.STALE_REQUEST_SEQUENCE, () -> issueAllowance(wallet, 11, 7));
    issueAllowance(wallet, 10, 8);
    assertRefused(ErrorCode.STALE_REQUEST_SEQUENCE, () -> issueAllowance(wallet, 10, 7));
    assertThat(cluster.readBalance(wallet)).isEqualTo(80);
  }

  @Test
  void listAllowances_moreThanOnePage_listsAll() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(0, 101);
    for (int sequence = 1; sequence <= 101; sequence++) {
      issueAllowance(wallet, 1, sequence);
    }
    assertThat(cluster.runOffpayJson("bank show", wallet.id()).findValuesAsText("allowance_id"))
        .hasSize(101)
        .doesNotHaveDuplicates();
  }

  @Test
  void updatePolicy_stricterLimits_spareIssuedAllowancesAndRetries() throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    long version =
        cluster
            .runOffpayJson(
                "bank policy --max-ceiling=5 --max-payment=0,50 --serials=1,20,50 --lifetime=7d")
            .get("version")
            .asLong();
    try {
      assertRefused(
          ErrorCode.VERSION_CONFLICT,
          () -> cluster.callBank(BankCalls.updatePolicy(version - 1, Policy.DEFAULT)));
      for (int gatewayId = 0; gatewayId < 2; gatewayId++) {
        ApiClient gateway = cluster.gateways.selectGateway(gatewayId).createPublicClient();
        TestCluster.waitUntilAsserted(
            () ->
                assertThat(gateway.execute(PublicCalls.getKeys()).allowanceLimits().maxCeiling())
                    .isEqualTo(500));
      }
      assertThat(
              issueAllowance(payer.wallet(), TestCluster.ESCROW_AMOUNT, 1)
                  .signedAllowance()
                  .allowance())
          .isEqualTo(payer.allowance());

      SampleWallet payee = cluster.test.createWallet(1);
      cluster.settlePayment(payer, 199, payee, 9_000);
      assertRefused(ErrorCode.POLICY_VIOLATION, () -> issueAllowance(payee, 501, 1));
      assertThat(issueAllowance(payee, 500, 2))
          .extracting(IssuedAllowance::maxPaymentAmount, IssuedAllowance::serialCount)
          .containsExactly(50L, 20);
      assertThat(
              cluster
                  .runOffpay("bank policy --currency=JPY --minor-unit-digits=0")
                  .requireFailure())
          .contains("currency cannot change");
    } finally {
      cluster.changePolicy(policy -> Policy.DEFAULT);
    }
  }

  @Test
  void refund_repeatedly_neverExceedsPayment() throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet payee = cluster.test.createWallet(1);
    SampleWallet otherWallet = cluster.createFundedWallet(2, 100);
    cluster.settlePayment(payer, 1, payee, 10);
    Payment payment = cluster.settlePayment(payer, 0, payee, 100);

    assertThat(refundPayment(payee, payment, 60, 1).refundedTotal()).isEqualTo(60);
    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> refundPayment(payee, payment, 41, 2));
    assertThat(refundPayment(payee, payment, 40, 3).refundedTotal()).isEqualTo(100);
    assertRefused(ErrorCode.PAYMENT_NOT_ELIGIBLE, () -> refundPayment(otherWallet, payment, 1, 1));
    Payment overspend =
        cluster
            .uploadPayment(payer, 2, payee, TestCluster.ESCROW_AMOUNT, Outcome.OVERSPEND)
            .payment();
    AtomicLong sequence = new AtomicLong(3);
    for (Payment unsettled :
        List.of(
            overspend,
            payer.createPayment(0, payee, 5).body(),
            payer.createPayment(3, payee, 5).body())) {
      assertRefused(
          ErrorCode.PAYMENT_NOT_ELIGIBLE,
          () -> refundPayment(payee, unsettled, 1, sequence.incrementAndGet()));
    }
    assertThat(cluster.readBalance(payee)).isEqualTo(10);
    assertThat(cluster.readBalance(payer.wallet())).isEqualTo(100);
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void freeze_untilActivated_stopsDebitsButNotSettlement() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(0, 50);
    SamplePayer payer = cluster.test.getBank().createPayer(wallet, 100, AllowanceRequest.of(100));
    ApiCall<Transaction> earlierActivation =
        BankCalls.changeStatus(wallet.id(), new StatusChange(AccountStatus.ACTIVE, "earlier"));
    cluster.callBank(earlierActivation);
    cluster.runOffpay("bank freeze", wallet.name()).requireSuccess();
    cluster.callBank(earlierActivation);

    assertRefused(ErrorCode.WALLET_FROZEN, () -> issueAllowance(wallet, 1, 2));
    assertRefused(
        ErrorCode.WALLET_FROZEN,
        () ->
            cluster.callBank(
                BankCalls.withdrawFunds(TransactionRequest.of(wallet.id(), 1, "cash"))));
    cluster.settlePayment(payer, 0, cluster.test.createWallet(1), 100);
    cluster.runOffpay("bank activate", wallet.name()).requireSuccess();
    assertThat(issueAllowance(wallet, 50, 3).ceiling()).isEqualTo(50);
  }

  @Test
  void enrol_oversizedBody_isRefused() {
    ApiCall<byte[]> call =
        new ApiCall<>(
            "POST",
            PublicEndpoints.ENROL.path(),
            Map.of(),
            new byte[PublicEndpoints.ENROL.getMaxBodyBytes() + 1],
            body -> body);
    assertRefused(ErrorCode.REQUEST_TOO_LARGE, () -> cluster.publicApi.execute(call));
  }

  private static PayeeIdentity enrolWallet(String code, SigningKey key) throws IOException {
    return cluster.publicApi.execute(PublicCalls.enrolWallet(code, WalletKey.of(key)));
  }

  private static IssuedAllowance issueAllowance(SampleWallet wallet, long ceiling, long sequence)
      throws IOException {
    return cluster.callWallet(
        wallet, calls -> calls.issueAllowance(AllowanceRequest.of(ceiling), sequence));
  }

  private static RefundResult refundPayment(
      SampleWallet payee, Payment payment, long amount, long sequence) throws IOException {
    return cluster.callWallet(
        payee, calls -> calls.refundPayment(RefundRequest.of(payment, amount), sequence));
  }
}
