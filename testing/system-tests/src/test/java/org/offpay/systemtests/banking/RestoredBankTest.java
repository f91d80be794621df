package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.FeedConsumers.FeedConsumer;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.MemoryWalletStore;

/** The bank's systems and devices return with what they learned after the backup had ended. */
class RestoredBankTest {
  @RegisterExtension
  static final SharedCluster cluster =
      new SharedCluster(new TestCluster(new LocalClusterOptions(1, 1)));

  @TempDir private static Path directory;
  private static WalletId saver;
  private static EventPage savedFeed;
  private static EventPage lostFeed;
  private static SampleWallet shop;
  private static Wallet owner;
  private static Wallet till;
  private static Wallet cancellingSeller;
  private static Wallet claimingBuyer;
  private static Wallet sellerUnderKey2;
  private static Wallet buyerUnderKey2;
  private static Wallet sellerToLostKey;
  private static WalletDetails lostEnrolment;
  private static JsonNode lostLockout;

  @BeforeAll
  static void loseWritesInRestore() throws IOException {
    cluster.runOffpay("topology add-shards --total=2").requireSuccess();
    saver = cluster.createFundedWallet(1, 1).id();
    shop = cluster.createFundedWallet(0, 1_000);
    owner = enrolPhone(cluster.removeKey(shop), null);
    cluster.callBank(BankCalls.addDevice(shop.id(), new DeviceRegistration("Till", true, null)));
    till = enrolPhone(shop.id(), "Till");
    Wallet buyer = enrolPhone(cluster.removeKey(cluster.createFundedWallet(1, 400)), null);
    new OnlineWallet(buyer, cluster.publicApi).loadAllowance(AllowanceRequest.of(400));
    cancellingSeller = enrolPhone(cluster.removeKey(cluster.createFundedWallet(0, 1)), null);
    claimingBuyer = enrolPhone(cluster.removeKey(cluster.createFundedWallet(1, 50)), null);
    sellerUnderKey2 = enrolPhone(cluster.removeKey(cluster.createFundedWallet(0, 1)), null);
    buyerUnderKey2 = enrolPhone(cluster.removeKey(cluster.createFundedWallet(1, 50)), null);
    sellerToLostKey = enrolPhone(cluster.removeKey(cluster.createFundedWallet(0, 1)), null);
    WalletId keyless = cluster.removeKey(cluster.createFundedWallet(1, 50));
    WalletId stolen = cluster.test.createWallet(0).id();
    savedFeed = readFeed(null);
    cluster.callBank(BankCalls.commitCursor("core", savedFeed.nextCursor()));
    cluster.runOffpay("backup create", directory.resolve("backup")).requireSuccess();

    depositAmounts(2, 3);
    lostFeed = readFeed(savedFeed.nextCursor());
    cluster.runOffpay("bank export", directory.resolve("lost-export")).requireSuccess();
    sellAndRefund(buyer, till, 10);
    sellAndRefund(buyer, till, 20);
    sellAndRefund(buyer, owner, 40);
    OnlineWallet online = new OnlineWallet(claimingBuyer, cluster.publicApi);
    online.loadAllowance(AllowanceRequest.of(50));
    PaymentRequest request = cancellingSeller.requestPayment(30);
    claimingBuyer.payRequest(request);
    cancellingSeller.cancelRequest(request.terms().requestId());
    online.synchronize();
    cluster.runOffpay("keys rotate signing").requireSuccess();
    new OnlineWallet(buyerUnderKey2, cluster.publicApi).loadAllowance(AllowanceRequest.of(50));
    buyerUnderKey2.payRequest(sellerUnderKey2.requestPayment(30));
    new OnlineWallet(buyerUnderKey2, cluster.publicApi).synchronize();

    lostLockout = cluster.runOffpayJson("bank replace-key", stolen);
    Wallet lateBuyer = enrolPhone(keyless, null);
    lostEnrolment = cluster.callBank(BankCalls.getWallet(keyless, Consistency.STRONG));
    new OnlineWallet(lateBuyer, cluster.publicApi).loadAllowance(AllowanceRequest.of(50));
    sellerToLostKey.acceptPayment(lateBuyer.payRequest(sellerToLostKey.requestPayment(20)));
    new OnlineWallet(sellerToLostKey, cluster.publicApi).synchronize();

    cluster.restoreCluster(directory.resolve("backup"));
    cluster.runOffpay("keys revoke signing 2").requireSuccess();
    // The new feed is longer than the lost one.
    depositAmounts(4, 5, 6);
  }

  @Test
  void call_cursorAfterLostEvents_isRefused() throws IOException {
    Cursor lost = lostFeed.nextCursor();
    for (ApiCall<?> call :
        List.of(
            BankCalls.readFeed(lost, null, 100),
            BankCalls.readFeed(null, lost, 100),
            BankCalls.getStatement(saver, lost, null, 100),
            BankCalls.getStatement(saver, null, lost, 100),
            BankCalls.commitCursor("core", lost))) {
      assertRefused(ErrorCode.CURSOR_LOST, () -> cluster.callBank(call));
    }
    assertThat(
            cluster
                .runOffpay("audit --full --baseline", directory.resolve("lost-export"))
                .requireFailure())
        .contains("from before a restore");
  }

  @Test
  void readFeed_cursorAtEndOfBackup_returnsEveryNewEventAtAnUnusedPosition() throws IOException {
    List<LedgerEvent> events = readFeed(savedFeed.nextCursor()).events();

    assertThat(events)
        .filteredOn(event -> event.wallet().equals(saver))
        .extracting(LedgerEvent::amount)
        .containsExactly(4L, 5L, 6L);
    assertThat(events)
        .extracting(LedgerEvent::position)
        .doesNotContainAnyElementsOf(
            lostFeed.events().stream().map(LedgerEvent::position).toList());
    // A repeated commit does not show that the consumer has seen the restore.
    cluster.callBank(BankCalls.commitCursor("core", savedFeed.nextCursor()));
    FeedConsumer suspended =
        cluster.callBank(BankCalls.commitCursor("core", null)).consumers().get(0);
    assertThat(suspended.lostFrom()).isEqualTo(savedFeed.nextCursor());
    assertRefused(ErrorCode.CURSOR_LOST, () -> readFeed(suspended.cursor()));
    assertThat(cluster.runOffpay("bank feed read --consumer core").requireFailure())
        .contains("cursor_lost", "feed commit core " + suspended.resumeCursor());
    cluster.callBank(BankCalls.commitCursor("core", suspended.resumeCursor()));
    assertThat(cluster.callBank(BankCalls.listConsumers()).consumers())
        .containsExactly(new FeedConsumer("core", savedFeed.nextCursor(), events.size()));
    // It reads the saved events again, so it must not keep them.
    FeedConsumer lagging =
        cluster.callBank(BankCalls.commitCursor("lagging", null)).consumers().get(1);
    assertThat(lagging.lostFrom()).isNotNull().isNotEqualTo(savedFeed.nextCursor());
    cluster.callBank(BankCalls.commitCursor("lagging", savedFeed.nextCursor()));
    assertThat(commitCursor("lagging", lagging.resumeCursor()).cursor())
        .isEqualTo(lagging.lostFrom());
    assertThat(commitCursor("reader", null).lostFrom()).isNotNull();
    assertThat(commitCursor("reader", readFeed(null).nextCursor()).lostFrom()).isNull();
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void updatePolicy_latestOfSeveralLostVersions_appliesAndOutranksTheEarlierOne()
      throws IOException {
    VersionedPolicy saved = cluster.callBank(BankCalls.getPolicy());
    Policy earlier = saved.policy().withRetentionMillis(saved.policy().retentionMillis() + 1);
    Policy latest = saved.policy().withRetentionMillis(saved.policy().retentionMillis() + 2);

    cluster.callBank(BankCalls.updatePolicy(saved.version() + 2, latest));

    assertRefused(
        ErrorCode.VERSION_CONFLICT,
        () -> cluster.callBank(BankCalls.updatePolicy(saved.version() + 1, earlier)));
    assertThat(cluster.callBank(BankCalls.getPolicy()))
        .isEqualTo(new VersionedPolicy(saved.version() + 3, latest));
  }

  @ParameterizedTest
  @EnumSource(StatementOrder.class)
  void getStatement_pagesAcrossTheRestore_returnsEachEntryOnce(StatementOrder order)
      throws IOException {
    StatementQuery query = StatementQuery.of(null, 1).withOrder(order);
    List<Long> amounts = new ArrayList<>();
    StatementPage page;
    do {
      page = cluster.callBank(BankCalls.getStatement(saver, query));
      assertThat(page.truncated()).isFalse();
      page.entries().forEach(entry -> amounts.add(entry.amount()));
      query = query.withCursor(page.nextCursor());
    } while (page.hasMore());

    assertThat(amounts)
        .isEqualTo(
            order == StatementOrder.OLDEST_FIRST
                ? List.of(1L, 4L, 5L, 6L)
                : List.of(6L, 5L, 4L, 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeStatus_repeatedWithoutTimes_freezesAndHoldsTheActivation(boolean freezesFirst)
      throws IOException {
    WalletId wallet = cluster.test.createWallet(1).id();
    ApiCall<?> freeze =
        BankCalls.changeStatus(wallet, new StatusChange(AccountStatus.FROZEN, "freeze"));
    ApiCall<?> activation =
        BankCalls.changeStatus(wallet, new StatusChange(AccountStatus.ACTIVE, "activation"));
    if (freezesFirst) {
      cluster.callBank(freeze);
      assertRefused(ErrorCode.WRITE_OPEN, () -> cluster.callBank(activation));
    } else {
      cluster.callBank(activation);
      cluster.callBank(freeze);
    }

    cluster.runOffpay("bank claims pay --all --override-hold").requireSuccess();
    List<OpenWriteDetails> held = listHeldWrites(wallet);
    assertThat(held).extracting(OpenWriteDetails::type).containsExactly(OpenWriteType.ACTIVATION);
    cluster.callBank(BankCalls.decideOpenWrite(held.get(0).id(), false));
    assertThat(readStatus(wallet)).isEqualTo(AccountStatus.FROZEN);

    cluster.runOffpay("bank claims pay", held.get(0).id()).requireSuccess();
    cluster.callBank(freeze);
    assertThat(readStatus(wallet)).isEqualTo(AccountStatus.ACTIVE);
    assertThat(listHeldWrites(wallet)).isEmpty();
  }

  @Test
  void importPayouts_dryRunOfRowsThatWouldStayOpen_countsNoneAsRefused(@TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("payouts.csv"),
            "wallet_reference,amount,payout_reference\n%s,50,p-1\nunregistered,20,p-2"
                .formatted(cluster.test.createWallet(0).name()));

    assertThat(cluster.runOffpay("bank import-payouts --dry-run --json", file).output())
        .contains("\"refused_row_count\" : 0", "\"open_row_count\" : 2");
  }

  @Test
  void changeStatus_byCommands_appliesTheLatestAndHoldsNothing() throws IOException {
    WalletId wallet = cluster.test.createWallet(0).id();
    cluster.runOffpay("bank activate --applied-at=2020-01-02T00:00Z", wallet).requireSuccess();
    cluster.runOffpay("bank freeze --applied-at=2020-01-01T00:00Z", wallet).requireSuccess();
    assertThat(readStatus(wallet)).isEqualTo(AccountStatus.ACTIVE);

    cluster.runOffpay("bank freeze", wallet).requireSuccess();
    assertThat(readStatus(wallet)).isEqualTo(AccountStatus.FROZEN);
    cluster.runOffpay("bank activate", wallet).requireSuccess();
    assertThat(readStatus(wallet)).isEqualTo(AccountStatus.ACTIVE);
    assertThat(listHeldWrites(wallet)).isEmpty();
  }

  @Test
  void synchronize_revokedKeysWithLostRefunds_listsThemForTheOperator() throws IOException {
    cluster.callBank(BankCalls.revokeDevice(shop.id(), "Till"));
    cluster.runOffpay("bank replace-key", shop.id()).requireSuccess();
    synchronizeRevokedPhones();
    cluster.runOffpay("bank claims pay --all --override-hold").requireSuccess();

    List<OpenWriteDetails> held = listHeldWrites(shop.id());
    assertThat(held).extracting(OpenWriteDetails::amount).containsExactly(10L, 20L, 40L);
    assertThat(held.get(0).cause()).contains("revoked device Till");
    assertThat(
            cluster.callBank(BankCalls.getWallet(shop.id(), Consistency.STRONG)).funds().balance())
        .isEqualTo(1_300);

    cluster.runOffpay("bank claims pay", held.get(0).id()).requireSuccess();
    cluster.runOffpay("bank claims cancel", held.get(1).id()).requireSuccess();
    cluster.runOffpay("bank claims pay", held.get(2).id()).requireSuccess();
    synchronizeRevokedPhones();
    assertThat(listHeldWrites(shop.id())).isEmpty();
    assertThat(
            cluster.callBank(BankCalls.getWallet(shop.id(), Consistency.STRONG)).funds().balance())
        .isEqualTo(1_250);
    assertThat(till.getSummary().received().refunded()).isEqualTo(10);
  }

  @Test
  void synchronize_unscannedPaymentOfCancelledSaleIsPaidAsClaim_refundsIt() throws IOException {
    new OnlineWallet(claimingBuyer, cluster.publicApi).synchronize();
    cluster.runOffpay("bank claims pay --all").requireSuccess();

    new OnlineWallet(cancellingSeller, cluster.publicApi).synchronize();

    assertThat(cancellingSeller.getSummary().received().refunded()).isEqualTo(30);
    assertThat(
            cluster
                .callBank(BankCalls.getWallet(claimingBuyer.getId(), Consistency.STRONG))
                .funds()
                .balance())
        .isEqualTo(50);
  }

  @Test
  void synchronize_lostReceiptUnderARevokedKey_isPaidOnlyAfterApproval() throws IOException {
    new OnlineWallet(buyerUnderKey2, cluster.publicApi).synchronize();
    cluster.runOffpay("bank claims pay --all").requireSuccess();
    assertThat(readBalance(sellerUnderKey2)).isOne();

    List<OpenWriteDetails> held = listHeldWrites(buyerUnderKey2.getId());
    assertThat(held).extracting(OpenWriteDetails::amount).containsExactly(30L);
    cluster.runOffpay("bank claims pay", held.get(0).id()).requireSuccess();
    cluster.runOffpay("bank claims pay --all --override-hold").requireSuccess();

    assertThat(readBalance(sellerUnderKey2)).isEqualTo(31);
  }

  @Test
  void synchronize_claimUnderARevokedKeyBeforeItsPayersKey_isPaidOnceThatReturns()
      throws IOException {
    new OnlineWallet(sellerToLostKey, cluster.publicApi).synchronize();
    List<OpenWriteDetails> held = listHeldWrites(lostEnrolment.wallet());
    assertThat(held).extracting(OpenWriteDetails::amount).containsExactly(20L);
    assertThat(cluster.runOffpay("bank claims pay", held.get(0).id()).requireFailure())
        .contains("has never been");

    cluster.callBank(
        BankCalls.replaceKey(
            lostEnrolment.wallet(),
            new KeyReplacement(lostEnrolment.keyVersion() - 1, lostEnrolment.publicKey())));
    cluster.runOffpay("bank claims pay", held.get(0).id()).requireSuccess();
    cluster.runOffpay("bank claims pay --all").requireSuccess();

    assertThat(readBalance(sellerToLostKey)).isEqualTo(21);
  }

  @Test
  void replaceKey_ofTheVersionThatWasRead_outranksLostKeyChanges() throws IOException {
    SampleWallet wallet = cluster.test.createWallet(1);
    int version =
        cluster.callBank(BankCalls.getWallet(wallet.id(), Consistency.STRONG)).keyVersion();
    cluster.callBank(BankCalls.replaceKey(wallet.id(), new KeyReplacement(version, null)));

    assertLostKeyChangeIsRefused(wallet);
  }

  @Test
  void replaceKey_byCommand_outranksLostKeyChanges() throws IOException {
    SampleWallet wallet = cluster.test.createWallet(0);
    cluster.runOffpay("bank replace-key", wallet.id()).requireSuccess();

    assertLostKeyChangeIsRefused(wallet);
  }

  @Test
  void replaceKey_repeatedByCommand_keepsItsEnrolmentCode() throws IOException {
    String wallet = lostLockout.get("wallet").asText();
    cluster
        .runOffpay(
            "bank replace-key --replaced-version", lostLockout.get("replaced_version"), wallet)
        .requireSuccess();

    assertThat(redeemCode(lostLockout.get("code").asText()).getId()).hasToString(wallet);
  }

  @Test
  void updatePolicy_byCommandToTheCurrentValue_outranksLostVersions() throws IOException {
    cluster.runOffpay("bank policy --max-escrow 1000000").requireSuccess();
    VersionedPolicy saved = cluster.callBank(BankCalls.getPolicy());

    cluster.runOffpay("bank policy --max-escrow 1000000").requireSuccess();

    assertRefused(
        ErrorCode.VERSION_CONFLICT,
        () ->
            cluster.callBank(
                BankCalls.updatePolicy(saved.version(), saved.policy().withRetentionMillis(7))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"deposit", "payout"})
  void importTransactions_lostWalletWithTwoSpellings_listsNoWrite(
      String kind, @TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "wallet_reference,amount,%s_reference\nCafe\u0301,25,decomposed".formatted(kind));

    assertThat(cluster.runOffpay("bank import-" + kind + "s --json", file).output())
        .contains("\"refused_row_count\" : 0", "\"open_row_count\" : 1");
    assertThat(cluster.runOffpay("bank claims writes").requireSuccess())
        .doesNotContain("decomposed");
  }

  @Test
  void importWallets_refusedFormerWallet_isPredictedAndLeavesNoOpenWrite(@TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("wallets.csv"),
            "external_reference,opening_balance,former_wallet\nmistyped,9," + saver);

    for (String command : List.of("bank import-wallets --dry-run", "bank import-wallets")) {
      assertThat(cluster.runOffpay(command, file).requireFailure()).contains("cannot be the id");
    }
    assertThat(cluster.runOffpay("bank claims writes").requireSuccess()).doesNotContain("mistyped");
  }

  @Test
  void updatePolicy_byCommand_outranksLostVersions() throws IOException {
    VersionedPolicy saved = cluster.callBank(BankCalls.getPolicy());
    cluster.runOffpay("bank policy --max-escrow 1000000").requireSuccess();

    for (long lostVersion : List.of(0L, 1L, 500L)) {
      assertRefused(
          ErrorCode.VERSION_CONFLICT,
          () -> cluster.callBank(BankCalls.updatePolicy(lostVersion, saved.policy())));
    }
    assertThat(cluster.callBank(BankCalls.getPolicy()).version()).isEqualTo(saved.version() + 1);
  }

  @Test
  void importDeposits_beforeImportWallets_staysOpenUntilItIsRunAgain(@TempDir Path directory)
      throws IOException {
    Path deposits =
        Files.writeString(
            directory.resolve("deposits.csv"),
            "wallet_reference,amount,deposit_reference\nlate,20,d-1");
    Path wallets =
        Files.writeString(
            directory.resolve("wallets.csv"), "external_reference,opening_balance\nlate,5");

    assertThat(cluster.runOffpay("bank import-deposits --json", deposits).output())
        .contains("\"refused_row_count\" : 0", "\"open_row_count\" : 1");
    cluster.runOffpay("bank import-wallets", wallets).requireSuccess();
    assertThat(cluster.runOffpay("bank claims writes").requireSuccess())
        .doesNotContain("opening-balance");
    cluster.runOffpay("bank claims pay --all --override-hold").requireSuccess();
    assertThat(cluster.runOffpay("bank show late").requireSuccess()).doesNotContain("25.00");
    cluster.runOffpay("bank import-deposits", deposits).requireSuccess();

    assertThat(cluster.runOffpay("bank show late").requireSuccess()).contains("25.00");
    assertThat(cluster.runOffpay("bank claims writes").requireSuccess()).doesNotContain("d-1");
  }

  @Test
  void payAll_failedWithdrawalsAreFundedLater_leavesThemToTheirSenderOrAnApproval()
      throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(1, 100);
    List<ApiCall<?>> withdrawals = new ArrayList<>();
    for (long amount : List.of(1_000L, 2_000L, 4_000L)) {
      ApiCall<?> call =
          BankCalls.withdrawFunds(TransactionRequest.of(wallet.id(), amount, "cash-" + amount));
      assertRefused(ErrorCode.WRITE_OPEN, () -> cluster.callBank(call));
      withdrawals.add(call);
    }
    cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(wallet.id(), 8_000, "salary")));

    cluster.runOffpay("bank claims pay --all --override-hold --cover-shortfall").requireSuccess();
    List<OpenWriteDetails> held = listHeldWrites(wallet.id());
    cluster.callBank(BankCalls.decideOpenWrite(held.get(0).id(), false));
    assertThat(cluster.readBalance(wallet)).isEqualTo(8_100);

    cluster.callBank(withdrawals.get(0));
    cluster.runOffpay("bank claims pay", held.get(1).id(), held.get(2).id()).requireSuccess();
    assertThat(cluster.readBalance(wallet)).isEqualTo(1_100);
    assertThat(listHeldWrites(wallet.id())).isEmpty();
  }

  private static void assertLostKeyChangeIsRefused(SampleWallet wallet) {
    KeyReplacement lost =
        new KeyReplacement(1, WalletKey.of(SharedCluster.withNewKey(wallet).key()));
    assertRefused(
        ErrorCode.STALE_KEY_VERSION,
        () -> cluster.callBank(BankCalls.replaceKey(wallet.id(), lost)));
  }

  private static FeedConsumer commitCursor(String name, @Nullable Cursor cursor)
      throws IOException {
    return cluster.callBank(BankCalls.commitCursor(name, cursor)).consumers().stream()
        .filter(consumer -> consumer.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static long readBalance(Wallet phone) throws IOException {
    return cluster
        .callBank(BankCalls.getWallet(phone.getId(), Consistency.STRONG))
        .funds()
        .balance();
  }

  private static void synchronizeRevokedPhones() {
    for (Wallet phone : List.of(till, owner)) {
      assertRefused(
          ErrorCode.UNAUTHENTICATED, new OnlineWallet(phone, cluster.publicApi)::synchronize);
    }
  }

  private static Wallet enrolPhone(WalletId wallet, @Nullable String deviceName)
      throws IOException {
    return redeemCode(
        cluster.callBank(BankCalls.createEnrolmentCode(wallet, null, deviceName)).code());
  }

  private static Wallet redeemCode(String code) throws IOException {
    return OnlineWallet.enrol(
        Device.of(new MemoryWalletStore(), SharedCluster.generateKey()),
        cluster.publicApi,
        cluster.gateways.bankId(),
        code);
  }

  private static void sellAndRefund(Wallet buyer, Wallet seller, long refundAmount)
      throws IOException {
    PaymentId paymentId =
        seller.acceptPayment(buyer.payRequest(seller.requestPayment(100))).payment().computeId();
    OnlineWallet online = new OnlineWallet(seller, cluster.publicApi);
    online.synchronize();
    online.refundPayment(paymentId, refundAmount);
  }

  /** Returns the listed writes of {@code wallet} by amount, and asserts that all are held. */
  private static List<OpenWriteDetails> listHeldWrites(WalletId wallet) throws IOException {
    byte[] json =
        cluster
            .runOffpay("bank claims writes --json")
            .requireSuccess()
            .getBytes(StandardCharsets.UTF_8);
    List<OpenWriteDetails> writes =
        Stream.of(ApiJson.readResponse(json, OpenWriteDetails[].class))
            .filter(write -> wallet.equals(write.wallet()))
            .sorted(Comparator.comparingLong(OpenWriteDetails::amount))
            .toList();
    assertThat(writes).allMatch(write -> write.state() == OpenWriteDetails.State.HELD);
    return writes;
  }

  private static AccountStatus readStatus(WalletId wallet) throws IOException {
    return cluster.callBank(BankCalls.getWallet(wallet, Consistency.STRONG)).status();
  }

  private static EventPage readFeed(@Nullable Cursor cursor) throws IOException {
    return cluster.callBank(BankCalls.readFeed(cursor, null, 1_000));
  }

  private static void depositAmounts(long... amounts) throws IOException {
    for (long amount : amounts) {
      cluster.callBank(
          BankCalls.depositFunds(TransactionRequest.of(saver, amount, "deposit-" + amount)));
    }
  }
}
