package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;
import static org.offpay.systemtests.banking.SharedCluster.createRefund;
import static org.offpay.systemtests.banking.SharedCluster.withNewKey;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.history.FeedConsumers;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.banking.BankContext;
import org.offpay.banking.BankOperations;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.WalletCalls;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

/** Repeats each write after the state that decided it has changed. */
class FinalAnswersTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @Test
  void withdraw_attemptOnPausedGatewayAfterRefusalAndCredit_isRefused() throws IOException {
    SampleWallet wallet = cluster.test.createWallet(1);
    SamplePayer payer = cluster.test.createPayer(2);
    ApiCall<Transaction> withdrawal =
        BankCalls.withdrawFunds(TransactionRequest.of(wallet.id(), 50, "payout"));
    LocalCluster servers = cluster.test.getCluster();
    FutureTask<Transaction> delayed = new FutureTask<>(() -> callGateway(1, withdrawal));

    servers.pauseServer(ServerId.ofGateway(1));
    try {
      new Thread(delayed).start();
      assertRefused(ErrorCode.INSUFFICIENT_FUNDS, () -> callGateway(0, withdrawal));
      cluster.settlePayment(payer, 0, wallet, 50);
    } finally {
      servers.resumeServer(ServerId.ofGateway(1));
    }

    assertThatThrownBy(delayed::get).hasMessageContaining("insufficient_funds");
    assertThat(cluster.readBalance(wallet)).isEqualTo(50);
    assertThatThrownBy(() -> cluster.callBank(BankCalls.findTransaction(wallet.id(), "payout")))
        .hasMessageContaining("will never be applied");
    assertRefused(
        ErrorCode.REFERENCE_CONFLICT,
        () ->
            cluster.callBank(
                BankCalls.withdrawFunds(TransactionRequest.of(wallet.id(), 49, "payout"))));
    cluster.callBank(BankCalls.withdrawFunds(TransactionRequest.of(wallet.id(), 50, "payout-2")));
  }

  @Test
  void deposit_repeatedAfterTheWalletIsRegistered_isRefused() throws IOException {
    TransactionRequest deposit = new TransactionRequest(null, "late", 5, "opening");
    assertRefused(
        ErrorCode.NOT_FOUND,
        () -> cluster.callBank(BankCalls.depositBatch(List.of(deposit))).get(0).requireResult());
    SampleWallet wallet = cluster.test.getBank().createWallet("late");

    assertRefused(ErrorCode.NOT_FOUND, () -> cluster.callBank(BankCalls.depositFunds(deposit)));
    cluster.callBank(BankCalls.depositFunds(new TransactionRequest(null, "late", 7, "second")));
    assertThat(cluster.readBalance(wallet)).isEqualTo(7);
  }

  @Test
  void refund_repeatedAcrossSettlementAndRetirement_keepsItsAnswer() throws Exception {
    cluster.changePolicy(
        policy ->
            policy
                .withAllowanceLimits(AllowanceLimits.UNRESTRICTED)
                .withRetentionMillis(0)
                .withExpiryMarginMillis(1_000L));

    // Both kinds of refund wait for their allowances' retirement together.
    Threads.callConcurrently(
        2,
        index -> {
          checkRefundAcrossRetirement(/* hasId= */ index == 1);
          return null;
        });
  }

  @Test
  void refund_retiredPaymentThatTheArchiveRetains_isRefused() throws IOException {
    cluster.changePolicy(
        policy ->
            policy
                .withAllowanceLimits(AllowanceLimits.UNRESTRICTED)
                .withRetentionMillis(0)
                .withExpiryMarginMillis(1_000L));
    SampleWallet payee = cluster.test.createWallet(1);
    // Its allowance keeps the later records of shard 2.
    cluster.test.createPayer(2);
    SamplePayer payer = cluster.createPayer(2, new AllowanceRequest(100, null, 10_000L, 0L, null));
    SamplePayment payment = payer.createPayment(0, payee, 100);
    cluster.test.settlePayment(payment);
    TestCluster.waitUntilAsserted(
        () -> assertThat(cluster.test.uploadPayment(payment).outcome()).isEqualTo(Outcome.RETIRED));

    assertRefused(
        ErrorCode.PAYMENT_NOT_ELIGIBLE,
        () -> cluster.refundPayment(payee, createRefund(payment.body(), 10)));
  }

  private static void checkRefundAcrossRetirement(boolean hasId) throws IOException {
    SampleWallet payee = cluster.test.createWallet(1);
    // Only this test uses shard 0, so no other allowance retains its archive.
    SamplePayer payer = cluster.createPayer(0, new AllowanceRequest(100, null, 10_000L, 0L, null));
    SamplePayment payment = payer.createPayment(0, payee, 100);
    RefundRequest early =
        hasId ? createRefund(payment.body(), 10) : RefundRequest.of(payment.body(), 10);
    RefundRequest paid =
        hasId ? createRefund(payment.body(), 20) : RefundRequest.of(payment.body(), 20);
    ThrowingCallable sendEarly =
        () -> cluster.callWallet(payee, calls -> calls.refundPayment(early, 1));

    assertRefused(ErrorCode.PAYMENT_NOT_ELIGIBLE, sendEarly);
    cluster.test.settlePayment(payment);
    assertRefused(ErrorCode.PAYMENT_NOT_ELIGIBLE, sendEarly);

    RefundResult first = cluster.callWallet(payee, calls -> calls.refundPayment(paid, 2));
    TestCluster.waitUntilAsserted(
        () ->
            assertRefused(
                ErrorCode.NOT_FOUND,
                () -> cluster.callBank(BankCalls.getPayment(paid.payer(), paid.serial()))));
    RefundResult repeated = cluster.callWallet(payee, calls -> calls.refundPayment(paid, 2));
    assertThat(repeated).isEqualTo(first);
    assertThat(cluster.readBalance(payee)).isEqualTo(80);
  }

  @Test
  void refund_repeatedAcrossKeyReplacements_isPaidOnce() throws IOException {
    SampleWallet oldPhone = cluster.test.createWallet(1);
    SampleWallet newPhone = withNewKey(oldPhone);
    Payment payment = cluster.settlePayment(cluster.test.createPayer(2), 0, oldPhone, 100);
    RefundRequest withId = createRefund(payment, 20);
    Function<WalletCalls, ApiCall<RefundResult>> sequenced =
        calls -> calls.refundPayment(RefundRequest.of(payment, 5), 1);
    RefundResult first = cluster.refundPayment(oldPhone, withId);
    RefundResult second = cluster.callWallet(oldPhone, sequenced);

    replaceKey(newPhone, 0);
    assertThat(cluster.refundPayment(newPhone, withId)).isEqualTo(first);
    assertRefused(
        ErrorCode.REFERENCE_CONFLICT,
        () ->
            cluster.refundPayment(
                newPhone, RefundRequest.of(payment, 21).withId(withId.refundId())));
    assertThat(cluster.callWallet(newPhone, sequenced)).isEqualTo(second);
    replaceKey(oldPhone, 1);
    assertThat(cluster.test.getBank().readBalance(oldPhone).requestSequence()).isOne();
    assertThat(cluster.callWallet(oldPhone, sequenced)).isEqualTo(second);
    assertThat(cluster.readBalance(oldPhone)).isEqualTo(75);
  }

  @Test
  void replaceKey_repeatedAfterALaterReplacement_succeedsAndChangesNothing() throws IOException {
    SampleWallet second = withNewKey(cluster.test.createWallet(2));
    SampleWallet third = withNewKey(second);
    replaceKey(second, 0);
    replaceKey(third, 1);

    assertThat(replaceKey(second, 0).publicKey()).isEqualTo(WalletKey.of(third.key()));
    assertRefused(ErrorCode.STALE_KEY_VERSION, () -> replaceKey(withNewKey(second), 0));
  }

  @Test
  void replaceKey_futureVersionReachedLater_appliesNoCopyButCanLockOut() throws IOException {
    SampleWallet second = withNewKey(cluster.test.createWallet(2));
    SampleWallet refused = withNewKey(second);
    ApiCall<WalletDetails> lockout = BankCalls.replaceKey(second.id(), new KeyReplacement(1, null));
    assertRefused(ErrorCode.STALE_KEY_VERSION, () -> replaceKey(refused, 1));
    assertRefused(ErrorCode.STALE_KEY_VERSION, () -> cluster.callBank(lockout));
    replaceKey(second, 0);

    assertRefused(ErrorCode.STALE_KEY_VERSION, () -> replaceKey(refused, 1));
    assertRefused(ErrorCode.STALE_KEY_VERSION, () -> cluster.callBank(lockout));
    assertThat(cluster.runOffpay("bank replace-key", second.id()).requireSuccess())
        .contains("Enrolment code");
    assertThat(
            cluster.callBank(BankCalls.getWallet(second.id(), Consistency.AVAILABLE)).publicKey())
        .isNull();

    replaceKey(withNewKey(second), 2);
    assertRefused(ErrorCode.STALE_KEY_VERSION, () -> cluster.callBank(lockout));
  }

  @Test
  void readStatement_gatewayBelievesAShardIsStillJoining_includesItsPayments() throws IOException {
    SampleWallet payee = cluster.test.createWallet(0);
    cluster.settlePayment(cluster.test.createPayer(2), 0, payee, 30);
    OnlineKeys keys = OnlineKeys.generateThrowaway(PortableCryptoProvider.INSTANCE);
    try (LedgerClient ledger =
        LedgerClient.connectAsOperator(cluster.test.getCluster().getDirectory().configFile())) {
      Topology current = ledger.getTopologyWatcher().refresh().join().value();
      List<Topology.Shard> shards = new ArrayList<>(current.shards());
      Topology.Shard last = shards.get(2);
      shards.set(
          2,
          new Topology.Shard(
              2, last.replicas(), last.preferredLeader(), Topology.ShardState.JOINING));
      ledger
          .getShardClient()
          .updateTopology(new Topology(2, current.nodes(), current.gateways(), shards, List.of()));
      StatementQuery query =
          new StatementQuery(
              null,
              null,
              10,
              null,
              null,
              StatementOrder.OLDEST_FIRST,
              null,
              false,
              null,
              Consistency.AVAILABLE);

      BankOperations bank =
          BankOperations.create(
              new BankContext(ledger, () -> keys, PortableCryptoProvider.INSTANCE, Runnable::run));

      // On a busy machine, an available read may time out and name the shard instead.
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(bank.statements().readStatement(payee.id(), query).join().entries())
                  .hasSize(1));
    }
  }

  @Test
  void deposit_refusedByReferenceOnAnotherShard_staysRefusedById() throws IOException {
    assertRefused(
        ErrorCode.NOT_FOUND,
        () ->
            cluster.callBank(
                BankCalls.depositFunds(new TransactionRequest(null, "remote", 20, "early"))));
    LedgerClient ledger = cluster.test.getCluster().getAdmin().getLedger();
    int directoryShard = ledger.getDirectoryShard("remote");
    ledger
        .callShard(
            directoryShard, new RegisterWallet("remote", directoryShard == 1 ? 2 : 1, "", null))
        .join();
    WalletId wallet =
        cluster.callBank(BankCalls.registerWallet(new Registration("remote", null, null))).wallet();
    cluster.callBank(BankCalls.depositFunds(new TransactionRequest(wallet, null, 100, "opening")));

    assertRefused(
        ErrorCode.NOT_FOUND,
        () ->
            cluster.callBank(
                BankCalls.depositFunds(new TransactionRequest(wallet, null, 20, "early"))));
    assertRefused(
        ErrorCode.NOT_FOUND,
        () ->
            cluster.callBank(
                BankCalls.withdrawFunds(new TransactionRequest(wallet, null, 20, "early"))));
  }

  @Test
  void changeKeys_repeatedAfterAnInterruptedRegistrationCompletes_isRefused() throws IOException {
    LedgerClient ledger = cluster.test.getCluster().getAdmin().getLedger();
    int directoryShard = ledger.getDirectoryShard("interrupted");
    WalletId wallet =
        ledger
            .callShard(
                directoryShard,
                new RegisterWallet("interrupted", directoryShard == 1 ? 2 : 1, "", null))
            .join()
            .wallet();
    List<ApiCall<?>> writes =
        List.of(
            BankCalls.addDevice(wallet, new DeviceRegistration("till", true, null)),
            BankCalls.revokeDevice(wallet, "gate"),
            BankCalls.replaceKey(
                wallet, new KeyReplacement(0, WalletKey.of(SharedCluster.generateKey()))));
    writes.forEach(write -> assertRefused(ErrorCode.UNKNOWN_WALLET, () -> cluster.callBank(write)));

    assertThat(
            cluster
                .callBank(BankCalls.registerWallet(new Registration("interrupted", null, null)))
                .wallet())
        .isEqualTo(wallet);

    writes.forEach(write -> assertRefused(ErrorCode.UNKNOWN_WALLET, () -> cluster.callBank(write)));
    assertThat(cluster.callBank(BankCalls.listDevices(wallet, null)).devices()).isEmpty();
  }

  @Test
  void feedConsumer_attemptsRepeatedAfterLaterRequests_undoNothing() throws IOException {
    ApiCall<FeedConsumers> registration = BankCalls.commitCursor("core", null);
    cluster.callBank(registration);
    cluster.callBank(BankCalls.removeConsumer("core"));
    cluster.callBank(BankCalls.commitCursor("core-2", null));
    try {
      assertRefused(ErrorCode.REFERENCE_CONFLICT, () -> cluster.callBank(registration));
      assertThat(cluster.callBank(BankCalls.removeConsumer("core")).consumers())
          .extracting(FeedConsumers.FeedConsumer::name)
          .containsExactly("core-2");
    } finally {
      cluster.callBank(BankCalls.removeConsumer("core-2"));
    }
  }

  @Test
  void issueAllowance_repeatedAfterThePolicyPermitsIt_isRefused() throws IOException {
    long ceiling = AllowanceLimits.DEFAULT.maxCeiling() + 1;
    SampleWallet wallet = cluster.createFundedWallet(1, ceiling);
    ThrowingCallable load =
        () ->
            cluster.callWallet(
                wallet, calls -> calls.issueAllowance(AllowanceRequest.of(ceiling), 1));
    cluster.changePolicy(policy -> policy.withAllowanceLimits(AllowanceLimits.DEFAULT));
    assertRefused(ErrorCode.POLICY_VIOLATION, load);

    cluster.changePolicy(policy -> policy.withAllowanceLimits(AllowanceLimits.UNRESTRICTED));
    assertRefused(ErrorCode.POLICY_VIOLATION, load);
  }

  @Test
  void updatePolicy_repeatedAfterOtherUpdates_keepsItsAnswer() throws IOException {
    VersionedPolicy current = cluster.callBank(BankCalls.getPolicy());
    ApiCall<VersionedPolicy> premature =
        BankCalls.updatePolicy(current.version() + 1, current.policy().withRetentionMillis(1));
    ApiCall<VersionedPolicy> update =
        BankCalls.updatePolicy(current.version(), current.policy().withRetentionMillis(2));
    assertRefused(ErrorCode.VERSION_CONFLICT, () -> cluster.callBank(premature));
    VersionedPolicy first = cluster.callBank(update);

    assertRefused(ErrorCode.VERSION_CONFLICT, () -> cluster.callBank(premature));
    cluster.changePolicy(policy -> current.policy());
    assertThat(cluster.callBank(update)).isEqualTo(first);
    assertThat(cluster.callBank(BankCalls.getPolicy()).policy()).isEqualTo(current.policy());
  }

  @Test
  void compensate_refusedClaims_stayRefusedWhileANewClaimIsPaidOnce() throws IOException {
    SamplePayer payer = cluster.test.createPayer(1);
    SampleWallet payee = cluster.test.createWallet(1);
    WalletId fund = cluster.test.createWallet(2).id();
    cluster.settlePayment(payer, 0, payee, 1);
    SignedPayment rejected = cluster.uploadPayment(payer, 0, payee, 30, Outcome.SERIAL_CONFLICT);
    ThrowingCallable beforeGuarantee = () -> cluster.callBank(BankCalls.compensatePayee(rejected));
    ThrowingCallable beforeFunding =
        () -> cluster.callBank(BankCalls.compensatePayee(rejected, "second"));
    assertRefused(ErrorCode.POLICY_VIOLATION, beforeGuarantee);
    WalletId mistyped = new WalletId(fund.value() ^ 1);
    cluster.changePolicy(policy -> policy.withGuarantee(new Guarantee(mistyped, 100, 100)));
    cluster.changePolicy(policy -> policy.withGuarantee(new Guarantee(fund, 100, 100)));
    assertRefused(ErrorCode.INSUFFICIENT_FUNDS, beforeFunding);
    cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(fund, 100, "funding")));

    assertRefused(ErrorCode.POLICY_VIOLATION, beforeGuarantee);
    assertRefused(ErrorCode.INSUFFICIENT_FUNDS, beforeFunding);
    assertThat(cluster.callBank(BankCalls.compensatePayee(rejected, "third")).repeated()).isFalse();
    assertThat(cluster.callBank(BankCalls.compensatePayee(rejected, "fourth")).repeated()).isTrue();
    assertRefused(ErrorCode.INSUFFICIENT_FUNDS, beforeFunding);
    assertThat(cluster.readBalance(payee)).isEqualTo(31);

    SamplePayer unreported = cluster.test.createPayer(1);
    cluster.settlePayment(unreported, 0, payee, 1);
    cluster.callBank(
        BankCalls.compensatePayee(
            unreported
                .createPayment(0, payee, 5)
                .body()
                .sign(unreported.bankId(), unreported.wallet().key())));
    assertThat(
            cluster
                .callBank(BankCalls.getWallet(unreported.wallet().id(), Consistency.STRONG))
                .status())
        .isEqualTo(AccountStatus.BLOCKED);
  }

  @Test
  void recordAudit_repeatedAfterALaterAudit_keepsTheLaterResult() throws IOException {
    AuditResult passed =
        AuditResult.of(AuditResult.Scope.TOTALS, cluster.test.getBank().takeSnapshot(), 0);
    TestCluster.waitUntilAsserted(
        () -> assertThat(createFailedAudit().timeMillis()).isGreaterThan(passed.timeMillis()));
    AuditResult failed = createFailedAudit();
    cluster.callBank(BankCalls.recordAudit(failed));

    assertThat(cluster.callBank(BankCalls.recordAudit(passed)).audits()).containsExactly(failed);
  }

  @Test
  void recordAudit_timeInTheFuture_isRefused() {
    AuditResult result =
        new AuditResult(
            AuditResult.Scope.FULL, 0, 1, 1_000 * System.currentTimeMillis(), 0, 0, 0, 0, 0, null);
    assertRefused(ErrorCode.INVALID_REQUEST, () -> cluster.callBank(BankCalls.recordAudit(result)));
  }

  private static AuditResult createFailedAudit() throws IOException {
    return AuditResult.of(AuditResult.Scope.TOTALS, cluster.test.getBank().takeSnapshot(), 1);
  }

  private static WalletDetails replaceKey(SampleWallet wallet, int expectedVersion)
      throws IOException {
    return cluster.callBank(
        BankCalls.replaceKey(
            wallet.id(), new KeyReplacement(expectedVersion, WalletKey.of(wallet.key()))));
  }

  private static <R> R callGateway(int gatewayId, ApiCall<R> call) throws IOException {
    try (ApiClient client = cluster.gateways.selectGateway(gatewayId).createBankClient()) {
      return client.withRetryTimeout(TestCluster.TIMEOUT).execute(call);
    }
  }
}
