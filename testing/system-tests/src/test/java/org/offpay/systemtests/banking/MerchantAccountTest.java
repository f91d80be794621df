package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;
import static org.offpay.systemtests.banking.SharedCluster.createRefund;
import static org.offpay.systemtests.banking.SharedCluster.withNewKey;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.PaymentSearch;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletKey;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

/** Several devices on one wallet, and the statement that tells them apart. */
class MerchantAccountTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  private static final int GATE_COUNT = 500;

  @Test
  void enrol_secondPhone_neverLocksOutTheFirstAndIsRevokedAlone() throws IOException {
    SampleWallet owner = cluster.createFundedWallet(0, 100);
    SampleWallet till = withNewKey(owner);
    SampleWallet otherTill = addDevice(owner, "Till 2", true);
    assertThat(cluster.runOffpay("bank enrolment-code", owner.name()).requireFailure())
        .contains("add a device");
    String code =
        cluster.runOffpayJson("bank device add", owner.name(), "गल्ला 1").at("/0/code").asText();
    ApiCall<PayeeIdentity> enrolment = PublicCalls.enrolWallet(code, WalletKey.of(till.key()));

    PayeeIdentity identity = cluster.publicApi.execute(enrolment);
    assertThat(identity.certificate().key()).isEqualTo(WalletKey.of(till.key()));
    assertThat(identity.certificate().address()).isEqualTo(owner.address());
    assertThat(cluster.publicApi.execute(enrolment))
        .isEqualTo(identity)
        .isEqualTo(cluster.callWallet(till, WalletCalls::getPayeeCertificate));
    assertRefused(
        ErrorCode.INVALID_ENROLMENT_CODE,
        () ->
            cluster.publicApi.execute(
                PublicCalls.enrolWallet(code, WalletKey.of(SharedCluster.generateKey()))));

    // In its own process, to check that the script passes the name intact.
    cluster.test.runCommand("bank", "device", "revoke", owner.name(), "गल्ला 1");
    assertRefused(ErrorCode.UNAUTHENTICATED, () -> cluster.readBalance(till));
    assertRefused(ErrorCode.INVALID_ENROLMENT_CODE, () -> cluster.publicApi.execute(enrolment));
    assertThat(cluster.readBalance(owner)).isEqualTo(100);
    cluster.removeKey(owner);
    assertThat(cluster.readBalance(otherTill)).isEqualTo(100);
    assertThat(cluster.runOffpayJson("bank device list", owner.name()).findValuesAsText("status"))
        .containsExactly("active", "revoked");
  }

  @Test
  void addDevice_usedNameOrKey_isRefused() throws IOException {
    SampleWallet owner = cluster.test.createWallet(1);
    SampleWallet till = addDevice(owner, "till", true);
    assertRefused(
        ErrorCode.NOT_FOUND, () -> cluster.callBank(BankCalls.revokeDevice(owner.id(), "delayed")));

    assertRefused(ErrorCode.REFERENCE_CONFLICT, () -> addDevice(owner, "delayed", true));
    assertRefused(ErrorCode.REFERENCE_CONFLICT, () -> addDevice(owner, "till", true));
    assertRefused(ErrorCode.INVALID_REQUEST, () -> registerKey(till, "copy", true));
    assertRefused(ErrorCode.INVALID_REQUEST, () -> registerKey(owner, "copy", true));
    cluster.callBank(BankCalls.revokeDevice(owner.id(), "till"));
    assertThat(registerKey(till, "till", true).status())
        .isEqualTo(WalletDevice.DeviceStatus.REVOKED);
  }

  @Test
  void call_beyondTheDevicesRights_isForbiddenAndLeavesTheRefundIdUsable() throws IOException {
    SampleWallet owner = cluster.test.createPayer(2).wallet();
    SampleWallet gate = addDevice(owner, "gate", false);
    SampleWallet till = addDevice(owner, "till", true);
    Payment payment = settleSale(cluster.test.createPayer(0), 0, gate, 30);
    RefundRequest refund = createRefund(payment, 10);

    assertRefused(ErrorCode.FORBIDDEN, () -> cluster.refundPayment(gate, refund));
    assertRefused(
        ErrorCode.FORBIDDEN,
        () ->
            cluster.callWallet(
                till, calls -> calls.refundPayment(RefundRequest.of(payment, 1), 2)));
    assertRefused(
        ErrorCode.FORBIDDEN,
        () -> cluster.callWallet(till, calls -> calls.issueAllowance(AllowanceRequest.of(1), 2)));
    assertRefused(
        ErrorCode.FORBIDDEN,
        () -> readEntries(till, StatementQuery.of(null, 9).withDevice(getDeviceId(gate))));
    assertThat(cluster.callWallet(till, calls -> calls.listAllowances(0)).allowances()).isEmpty();
    assertThat(cluster.refundPayment(till, refund)).isEqualTo(cluster.refundPayment(owner, refund));
    assertThat(cluster.readBalance(owner)).isEqualTo(20);
  }

  @Test
  void refund_concurrentlyFrom500Devices_paysEachOnce() throws Exception {
    SampleWallet operator = cluster.test.createWallet(1);
    SamplePayer payer =
        cluster.createPayer(2, new AllowanceRequest(5_000, GATE_COUNT, null, null, null));
    List<byte[]> packets = new ArrayList<>();
    List<Callable<RefundResult>> refunds = new ArrayList<>();
    CyclicBarrier start = new CyclicBarrier(GATE_COUNT);
    for (int index = 0; index < GATE_COUNT; index++) {
      String name = "gate-" + index;
      SamplePayment payment = payer.createPayment(index, operator, 10);
      RefundRequest refund = createRefund(payment.body(), 4);
      packets.add(payment.packet());
      refunds.add(
          () -> {
            SampleWallet gate = addDevice(operator, name, true);
            start.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            return cluster.refundPayment(gate, refund);
          });
    }
    cluster.test.getBank().uploadUntilDecided(0, packets);

    ExecutorService gates = Executors.newFixedThreadPool(GATE_COUNT);
    try {
      for (Future<RefundResult> result : gates.invokeAll(refunds)) {
        assertThat(result.get().refundedTotal()).isEqualTo(4);
      }
    } finally {
      gates.shutdownNow();
    }

    assertThat(cluster.readBalance(operator)).isEqualTo(6L * GATE_COUNT);
    assertThat(cluster.runOffpayJson("bank device list", operator.name())).hasSize(GATE_COUNT);
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void getStatement_eachReader_seesOnlyItsEntriesAndNames() throws IOException {
    SampleWallet stall = cluster.createNamedWallet("Tea stall");
    SampleWallet till = addDevice(stall, "=till", true);
    SamplePayer payer =
        cluster
            .test
            .getBank()
            .createPayer(cluster.createNamedWallet("Ada"), 100, AllowanceRequest.of(100));
    Payment sale = settleSale(payer, 0, till, 30);
    settleSale(payer, 1, stall, 40);
    RefundRequest refund = createRefund(sale, 5);
    cluster.refundPayment(stall, refund);
    StatementQuery query = StatementQuery.of(null, 2);

    assertThat(readEntries(stall, query))
        .extracting(
            StatementEntry::balanceChange,
            StatementEntry::deviceId,
            StatementEntry::deviceName,
            StatementEntry::counterpartyName,
            StatementEntry::signedPayment)
        .containsExactlyInAnyOrder(
            tuple(30L, getDeviceId(till), "=till", null, null),
            tuple(40L, getDeviceId(stall), null, null, null),
            tuple(-5L, getDeviceId(stall), null, null, null));
    assertThat(readEntries(till, query.withSignedPayments()))
        .extracting(
            StatementEntry::requestId,
            StatementEntry::createdAtMillis,
            StatementEntry::refundId,
            entry -> entry.signedPayment() != null)
        .containsExactlyInAnyOrder(
            tuple(sale.requestId(), sale.createdAtMillis(), null, true),
            tuple(sale.requestId(), sale.createdAtMillis(), refund.refundId(), false));
    assertThat(readEntries(payer.wallet(), query))
        .filteredOn(entry -> entry.counterparty() != null)
        .hasSize(3)
        .extracting(StatementEntry::counterpartyName, StatementEntry::deviceId)
        .containsOnly(tuple("Tea stall", null));
    assertThat(
            cluster
                .runOffpay(
                    "bank statement --newest-first --from=2020-01-01 --zone=Asia/Kolkata --device",
                    "=till",
                    stall.name())
                .requireSuccess())
        .hasLineCount(3)
        .contains(
            "Ada",
            "'=till",
            Instant.ofEpochMilli(sale.createdAtMillis()).toString(),
            refund.refundId().toString());
    assertThat(cluster.runOffpay("bank statement --to=2020-01-01", stall.name()).requireSuccess())
        .hasLineCount(1);
  }

  @Test
  void getStatement_timeRangeAndOrder_selectFromAllShards() throws IOException {
    SampleWallet payee = cluster.test.createWallet(0);
    List<SamplePayer> payers =
        List.of(
            cluster.test.createPayer(0), cluster.test.createPayer(1), cluster.test.createPayer(2));
    for (int index = 0; index < 20; index++) {
      cluster.settlePayment(payers.get(index * index % 5 % 3), index, payee, 1 + index);
      cluster.settlePayment(payers.get(2), 20 + index, payee, 100 + index);
    }
    StatementQuery query = StatementQuery.of(null, 3);
    List<StatementEntry> all = readEntries(payee, query);
    long fromMillis = all.get(5).timeMillis();
    long toMillis = all.get(33).timeMillis();
    List<StatementEntry> expected = new ArrayList<>(all);
    expected.removeIf(entry -> entry.timeMillis() < fromMillis || entry.timeMillis() >= toMillis);
    StatementQuery range = query.withTimeRange(fromMillis, toMillis);

    assertThat(all).hasSize(40).extracting(StatementEntry::deviceId).containsOnlyNulls();
    assertThat(readEntries(payee, range)).isNotEmpty().isEqualTo(expected);
    Collections.reverse(expected);
    assertThat(readEntries(payee, range.withOrder(StatementOrder.NEWEST_FIRST)))
        .isEqualTo(expected);
  }

  @Test
  void findPayment_throughAPayeeWithPagesOfDoubleSpends_findsEachOrSaysWhyNot() throws Exception {
    SampleWallet payee = cluster.test.createWallet(0);
    List<Payment> rejected =
        Threads.callConcurrently(
            ListEvidence.MAX_ALLOWANCE_LIMIT + 5,
            index -> {
              SamplePayer payer = cluster.test.createPayer(index == 0 ? 2 : 1);
              cluster.settlePayment(payer, 0, payee, 1);
              return cluster.uploadPayment(payer, 0, payee, 2, Outcome.SERIAL_CONFLICT).payment();
            });
    BankSession bank =
        new BankSession(
            cluster.gateways,
            cluster.test.getBank().getBankApi(),
            cluster.callBank(BankCalls.getPolicy()));
    String lastId = rejected.get(0).computeId().toString();

    assertThat(
            new PaymentSearch(bank, TestCluster.TIMEOUT)
                .listRejected(payee.id(), PaymentRole.PAYEE))
        .extracting(details -> details.signedPayment().payment())
        .containsExactlyInAnyOrderElementsOf(rejected);
    assertThat(
            cluster
                .runOffpay("bank payment", payee.name(), lastId.substring(0, 8))
                .requireSuccess())
        .contains(lastId, "serial_conflict");
    assertThatThrownBy(() -> new PaymentSearch(bank, Duration.ZERO).findPayment(payee.id(), lastId))
        .hasMessageContainingAll("cannot tell", "timed out");
  }

  private static SampleWallet addDevice(SampleWallet owner, String name, boolean mayRefund)
      throws IOException {
    SampleWallet device = withNewKey(owner);
    registerKey(device, name, mayRefund);
    return device;
  }

  private static WalletDevice registerKey(SampleWallet device, String name, boolean mayRefund)
      throws IOException {
    return cluster.callBank(
        BankCalls.addDevice(
            device.id(), new DeviceRegistration(name, mayRefund, WalletKey.of(device.key()))));
  }

  private static DeviceId getDeviceId(SampleWallet device) {
    return DeviceId.of(WalletKey.of(device.key()));
  }

  /** Settles a payment that {@code device} requested an hour ago. */
  private static Payment settleSale(
      SamplePayer payer, int serialIndex, SampleWallet device, long amount) throws IOException {
    Payment draft = payer.createPayment(serialIndex, device, amount).body();
    return cluster.uploadPayment(
        payer,
        draft,
        draft.createdAtMillis() - TimeUnit.HOURS.toMillis(1),
        RequestId.generate(getDeviceId(device), new SecureRandom()),
        Outcome.SETTLED);
  }

  private static List<StatementEntry> readEntries(SampleWallet reader, StatementQuery query)
      throws IOException {
    StatementPage page = cluster.callWallet(reader, calls -> calls.getStatement(query));
    List<StatementEntry> entries = new ArrayList<>(page.entries());
    if (page.hasMore()) {
      entries.addAll(readEntries(reader, query.withCursor(page.nextCursor())));
    }
    return entries;
  }
}
