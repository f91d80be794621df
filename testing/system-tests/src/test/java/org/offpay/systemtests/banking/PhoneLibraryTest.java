package org.offpay.systemtests.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.DeclineRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.cluster.config.FileNames;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.radio.PurchaseListener;
import org.offpay.radio.PurchaseListener.Offer;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.Radio;
import org.offpay.radio.RadioThread;
import org.offpay.radio.RelaySchedule;
import org.offpay.radio.SaleTerms;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.RelayStore;
import org.offpay.sdk.OffpayPhone;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.WeakLink;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.SyncResult;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary.Totals;

/** Apps that embed the phone libraries, against a real cluster. */
class PhoneLibraryTest {
  @RegisterExtension
  static final SharedCluster cluster =
      SharedCluster.createWithRoles(ClusterProvisioner::createCluster, 2, List.of(2));

  private static final long DEPOSIT_AMOUNT = 500_000;

  @TempDir static Path directory;
  private static OffpayPhone earlySeller;

  @BeforeAll
  static void changeCurrencyAfterAnEnrolment() throws IOException {
    earlySeller = enrolPhone(createCode(registerWallet("Early"), null));
    cluster.runOffpay("bank policy --currency=JPY --minor-unit-digits=0").requireSuccess();
    for (int gatewayId = 0; gatewayId < 2; gatewayId++) {
      ApiClient gateway = cluster.gateways.selectGateway(gatewayId).createPublicClient();
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(gateway.execute(PublicCalls.getKeys()).currency().code())
                  .isEqualTo("JPY"));
    }
  }

  @AfterAll
  static void auditLedger() throws IOException {
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void payRequest_sellerHasTheFormerCurrency_isRefusedUntilSheSynchronizes() throws IOException {
    OffpayPhone buyer = createBuyer(60_000);

    assertThatThrownBy(() -> sellFor(earlySeller, buyer, parseAmount(earlySeller, "500")))
        .hasMessageContaining("not in JPY");
    earlySeller.synchronize();
    assertThat(sellFor(earlySeller, buyer, parseAmount(earlySeller, "500")).payment().amount())
        .isEqualTo(500);
  }

  @Test
  void synchronize_declinedAndUnscannedPayments_agreesWithTheBank() throws IOException {
    String shopName = "श्री गणेश किराना एवं जनरल स्टोर";
    OffpayPhone shop = enrolPhone(createCode(registerWallet(shopName), null));
    OffpayPhone buyer = createBuyer(5_000);
    sellFor(shop, buyer, 1_150);
    buyer.getWallet().payRequest(shop.getWallet().requestPayment(750));
    shop.getWallet().setPayerLimit(0);
    assertThat(sellFor(shop, buyer, 1_000).evaluateSale(1_000)).isEqualTo(SaleResult.DECLINED);

    synchronizeInOrder(buyer, shop, buyer);

    assertThat(
            List.of(
                shop.getWallet().getSummary().received(), buyer.getWallet().getSummary().sent()))
        .containsOnly(new Totals(0, 2_900, 0, 0, 1_000, 0));
    assertThat(readBalance(shop)).isEqualTo(1_900);
    assertThat(readBalance(buyer)).isEqualTo(DEPOSIT_AMOUNT - 4_000);
    assertThat(buyer.getWallet().listPayments(1, 1).get(0).payeeName()).isEqualTo(shopName);
  }

  @Test
  void synchronize_afterAChargebackAndATransfer_countsOnlyTheChargebackAsARefund()
      throws IOException {
    OffpayPhone shop = createSeller();
    OffpayPhone buyer = createBuyer(5_000);
    Payment sale = sellFor(shop, buyer, 1_000).payment();
    synchronizeInOrder(buyer, shop);

    cluster.callBank(BankCalls.chargeBack(ChargebackRequest.of(sale, 300, "dispute")));
    cluster.callBank(
        BankCalls.transferFunds(
            TransferRequest.of(sale.payee().wallet(), sale.payer(), 50, "goodwill")));
    synchronizeInOrder(buyer, shop);

    assertThat(
            List.of(
                shop.getWallet().getSummary().received(), buyer.getWallet().getSummary().sent()))
        .containsOnly(new Totals(0, 1_000, 0, 0, 300, 0));
    assertThat(readBalance(shop)).isEqualTo(650);
  }

  @Test
  void synchronize_sellerWithoutABalanceHasDeclined_refundsInOneCall() throws IOException {
    OffpayPhone shop = createSeller();
    shop.getWallet().setPayerLimit(0);
    // With several buyers, some credits come from another shard.
    for (int index = 0; index < 6; index++) {
      OffpayPhone buyer = createBuyer(500);
      assertThat(sellFor(shop, buyer, 350).evaluateSale(350)).isEqualTo(SaleResult.DECLINED);

      assertThat(shop.synchronize().refundRefusals()).isEmpty();

      assertThat(shop.getWallet().listPayments(Long.MAX_VALUE, 1).get(0).refundedAmount())
          .isEqualTo(350);
    }
  }

  @Test
  void synchronize_frozenSellerHasDeclined_uploadsOnlyOnceSheCanRefund() throws IOException {
    OffpayPhone shop = createSeller();
    shop.getWallet().setPayerLimit(0);
    assertThat(sellFor(shop, createBuyer(500), 350).evaluateSale(350))
        .isEqualTo(SaleResult.DECLINED);
    WalletId shopId = shop.getWallet().getId();
    cluster.callBank(BankCalls.changeStatus(shopId, new StatusChange(AccountStatus.FROZEN, "off")));

    shop.synchronize();

    assertThat(readBalance(shop)).isZero();
    cluster.callBank(BankCalls.changeStatus(shopId, new StatusChange(AccountStatus.ACTIVE, "on")));
    shop.synchronize();
    assertThat(shop.getWallet().getSummary().received().refunded()).isEqualTo(350);
  }

  @Test
  void unloadAllowances_afterMergedLoads_returnsAllThatIsNotSigned() throws IOException {
    OffpayPhone shop = createSeller();
    OffpayPhone buyer = createBuyer(200);
    buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(300));
    assertThat(sellFor(shop, buyer, 350).evaluateSale(350)).isEqualTo(SaleResult.PAID);
    // The whole balance, which is above the limit for one payment.
    buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(DEPOSIT_AMOUNT - 500));

    buyer.getOnlineWallet().unloadAllowances();

    assertThat(readBalance(buyer)).isEqualTo(DEPOSIT_AMOUNT - 350);
    synchronizeInOrder(shop);
    assertThat(readBalance(shop)).isEqualTo(350);
  }

  @Test
  void synchronize_devicesOfOneAccount_eachSettlesAndRefundsItsOwnSales() throws IOException {
    OffpayPhone owner = createSeller();
    OffpayPhone till = enrolPhone(addDevice(owner, "till", true));
    OffpayPhone gate = enrolPhone(addDevice(owner, "gate", false));
    OffpayPhone buyer = createBuyer(5_000);
    sellFor(owner, buyer, 1);
    till.getWallet().setPayerLimit(0);
    gate.getWallet().setPayerLimit(50);
    sellFor(till, buyer, 20);
    Payment declinedAtGate = sellFor(gate, buyer, 300).payment();

    synchronizeInOrder(buyer, till, gate, owner);
    assertThat(Stream.of(owner, till, gate).map(phone -> phone.getWallet().getSummary().received()))
        .containsExactly(
            new Totals(0, 1, 0), new Totals(0, 20, 0, 0, 20, 0), new Totals(0, 300, 0, 0, 0, 300));
    assertThatThrownBy(() -> till.getOnlineWallet().loadAllowance(AllowanceRequest.of(1)))
        .hasMessageContaining("may not load");

    Decline expected =
        new Decline(
            declinedAtGate.payer(),
            declinedAtGate.serial(),
            declinedAtGate.computeId(),
            "gate",
            300);
    assertThat(owner.synchronize().deviceDeclines()).containsExactly(expected);
    SigningKey key =
        PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    cluster.publicApi.execute(
        PublicCalls.enrolWallet(addDevice(owner, "other gate", false), WalletKey.of(key)));
    WalletCalls otherCalls =
        new WalletCalls(
            cluster.gateways.bankId(), owner.getWallet().getId(), key, System.currentTimeMillis());
    assertThat(cluster.publicApi.execute(otherCalls.listDeclines()).declines()).isEmpty();
    SharedCluster.assertRefused(
        ErrorCode.FORBIDDEN,
        () ->
            cluster.publicApi.execute(otherCalls.reportDecline(DeclineRequest.of(declinedAtGate))));

    owner.getOnlineWallet().refundPayment(RefundRequest.of(declinedAtGate, 100));
    owner
        .getOnlineWallet()
        .refundPayment(owner.synchronize().deviceDeclines().get(0).createRefundRequest());
    gate.synchronize();
    assertThat(owner.synchronize().deviceDeclines()).isEmpty();
    assertThat(gate.getWallet().getSummary().received().refundDue()).isZero();

    sellFor(gate, buyer, 40);
    cluster.callBank(BankCalls.revokeDevice(owner.getWallet().getId(), "gate"));
    SharedCluster.assertRefused(ErrorCode.UNAUTHENTICATED, gate::synchronize);
    TestCluster.waitUntilAsserted(() -> assertThat(readBalance(till)).isEqualTo(41));
  }

  @Test
  void synchronize_connectionsCutAfter50Kilobytes_settles200Sales() throws IOException {
    OffpayPhone shop = createSeller();
    OffpayPhone buyer = createBuyer(1_000);
    buyer.getOnlineWallet().loadAllowance(new AllowanceRequest(1, 200, null, null, null));
    for (int sale = 0; sale < 200; sale++) {
      sellFor(shop, buyer, 1);
    }

    try (WeakLink link = new WeakLink(cluster.gateways.listPublicUris().get(0), 50_000);
        ApiClient client = new ApiClient(List.of(link.getUri()), cluster.gateways.publicTls())) {
      // Each run starts without any knowledge of the link, as the command does.
      TestCluster.waitUntilAsserted(
          () ->
              assertThatCode(new OnlineWallet(shop.getWallet(), client)::synchronize)
                  .doesNotThrowAnyException());
    }
    TestCluster.waitUntilAsserted(() -> assertThat(readBalance(shop)).isEqualTo(200));
  }

  @Test
  void createRadio_saleThenRelaying_bringsTheSellerHerReceipt() throws Exception {
    OffpayPhone buyer = createBuyer(100);
    OffpayPhone seller = createSeller();
    PairedRadioAdapter adapter = new PairedRadioAdapter();
    CompletableFuture<PurchaseResult> purchase = new CompletableFuture<>();
    CompletableFuture<OffpayPhone.TransferResult> contact = new CompletableFuture<>();
    PurchaseListener screen =
        new PurchaseListener() {
          @Override
          public void onOffer(Offer offer) {
            offer.confirm();
          }

          @Override
          public void onResult(PurchaseResult result) {
            purchase.complete(result);
          }
        };
    try (RadioThread thread = new RadioThread(contact::completeExceptionally);
        Radio buyerRadio = buyer.createRadio(adapter, thread, result -> {});
        Radio sellerRadio = seller.createRadio(adapter.getPeer(), thread, contact::complete)) {
      sellerRadio.startSelling(SaleTerms.forPrice(40), (acceptance, result) -> {});
      buyerRadio.startPurchase(
          Radio.createStallCode(seller.getWallet()), TestCluster.TIMEOUT, screen);
      assertThat(purchase)
          .succeedsWithin(TestCluster.TIMEOUT)
          .returns(PurchaseResult.Status.PAID, PurchaseResult::status);

      buyer.synchronize();
      buyerRadio.startRelaying(RelaySchedule.MAINS);
      sellerRadio.startRelaying(RelaySchedule.MAINS);

      assertThat(contact).succeedsWithin(TestCluster.TIMEOUT);
    }
    assertThat(contact.get().decidedPayments()).hasSize(1);
    assertThat(seller.getWallet().getSummary().received().settled()).isEqualTo(40);
  }

  @Test
  void acceptPayment_whileASynchronizationHangs_completes() throws IOException {
    OffpayPhone buyer = createBuyer(100);
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ApiClient client =
            new ApiClient(
                List.of(URI.create("https://localhost:" + silent.getLocalPort())),
                cluster.gateways.publicTls())) {
      OffpayPhone shop =
          new OffpayPhone(
              createSeller().getWallet(),
              RelayStore.VOLATILE,
              RelayOptions.createDefault(),
              client.withResponseTimeout(TestCluster.TIMEOUT));
      FutureTask<SyncResult> synchronization = new FutureTask<>(shop::synchronize);
      new Thread(synchronization).start();
      try (Socket connection = silent.accept()) {
        assertThat(connection.getInputStream().read()).isNotNegative();
        assertThat(sellFor(shop, buyer, 100).evaluateSale(100)).isEqualTo(SaleResult.PAID);
        assertThat(synchronization).isNotDone();
      }
    }
  }

  @Test
  void main_appMinifiedByR8_makesEveryCall() throws Exception {
    Path app = AppMinifier.buildApp(MinifiedApp.class, directory);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                app.toString(),
                MinifiedApp.class.getName(),
                directory.toString(),
                cluster.gateways.listPublicUris().get(0).toString(),
                cluster
                    .test
                    .getCluster()
                    .getDirectory()
                    .getOperatorDirectory()
                    .resolve(FileNames.TLS_AUTHORITIES)
                    .toString(),
                cluster.gateways.bankId().toString(),
                createCode(registerFundedWallet(), null),
                addDevice(createSeller(), "till", true))
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("insufficient_funds", "350 settled, 50 refunded")
        .doesNotContain(Wallet.class.getName());
    assertThat(process.waitFor()).isZero();
  }

  private static Acceptance sellFor(OffpayPhone seller, OffpayPhone buyer, long amount) {
    return seller.acceptPayment(
        buyer.getWallet().payRequest(seller.getWallet().requestPayment(amount)));
  }

  private static void synchronizeInOrder(OffpayPhone... phones) {
    for (OffpayPhone phone : phones) {
      TestCluster.waitUntilAsserted(
          () -> {
            phone.synchronize();
            assertThat(phone.hasUndecidedPackets()).isFalse();
          });
    }
  }

  @Test
  void requestPayment_salesBlocked_isRefusedFromTheNextSynchronizationUntilAllowed()
      throws IOException {
    OffpayPhone shop = createSeller();
    OffpayPhone buyer = createBuyer(5_000);
    WalletId wallet = shop.getWallet().getId();
    cluster.callBank(BankCalls.changeSalesBlock(wallet, new SalesBlockChange(true, "block", null)));
    sellFor(shop, buyer, 700);

    synchronizeInOrder(shop, shop);
    assertThatThrownBy(() -> shop.getWallet().requestPayment(1))
        .hasMessageContaining("stopped this wallet's sales");
    assertThat(readBalance(shop)).isEqualTo(700);
    cluster.callBank(
        BankCalls.changeSalesBlock(wallet, new SalesBlockChange(false, "allow", null)));
    shop.synchronize();
    assertThat(shop.getWallet().requestPayment(1).terms().amount()).isOne();
    cluster.callBank(
        BankCalls.amendWallet(
            new AmendmentRequest(wallet, null, "rename", "New name", null, null)));
    shop.synchronize();

    assertThat(shop.getWallet().requestPayment(1).terms().payee().displayName())
        .isEqualTo("New name");
  }

  private static long parseAmount(OffpayPhone phone, String text) {
    return phone.getWallet().getCurrency().parseAmount(text);
  }

  private static long readBalance(OffpayPhone phone) throws IOException {
    return phone.getOnlineWallet().getBalance(Consistency.STRONG).balance();
  }

  private static OffpayPhone createSeller() throws IOException {
    return enrolPhone(createCode(registerWallet("Seller"), null));
  }

  private static OffpayPhone createBuyer(long loadedAmount) throws IOException {
    OffpayPhone buyer = enrolPhone(createCode(registerFundedWallet(), null));
    buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(loadedAmount));
    return buyer;
  }

  private static OffpayPhone enrolPhone(String code) throws IOException {
    return MinifiedApp.enrolPhone(
        Files.createTempDirectory(directory, "phone"),
        cluster.publicApi,
        cluster.gateways.bankId(),
        code);
  }

  private static WalletId registerFundedWallet() throws IOException {
    WalletId wallet = registerWallet("Buyer");
    cluster.callBank(
        BankCalls.depositFunds(TransactionRequest.of(wallet, DEPOSIT_AMOUNT, "funding")));
    return wallet;
  }

  private static WalletId registerWallet(String name) throws IOException {
    return cluster
        .callBank(
            BankCalls.registerWallet(new Registration(UUID.randomUUID().toString(), name, null)))
        .wallet();
  }

  /** Returns the device's enrolment code. */
  private static String addDevice(OffpayPhone owner, String name, boolean mayRefund)
      throws IOException {
    WalletId wallet = owner.getWallet().getId();
    cluster.callBank(BankCalls.addDevice(wallet, new DeviceRegistration(name, mayRefund, null)));
    return createCode(wallet, name);
  }

  private static String createCode(WalletId wallet, String deviceName) throws IOException {
    return cluster.callBank(BankCalls.createEnrolmentCode(wallet, null, deviceName)).code();
  }
}
