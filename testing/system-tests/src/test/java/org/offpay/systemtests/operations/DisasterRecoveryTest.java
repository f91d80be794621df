package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.RelayStore;
import org.offpay.sdk.OffpayPhone;
import org.offpay.systemtests.operations.RecordedLoad.Settled;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.ClaimRecord;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary;
import org.offpay.wallet.store.MemoryWalletStore;

/**
 * Loses every node and gateway some time after the backup's end, and recovers with real wallets.
 */
class DisasterRecoveryTest {
  private static final long DEPOSIT = 10_000;
  private static final int LOST_WALLET_COUNT = 10;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));
  @TempDir private Path root;

  private final Map<Registration, WalletId> registrations = new LinkedHashMap<>();
  private LocalCluster cluster;
  private ApiClient publicApi;
  private ApiClient bankApi;
  private Wallet ann;
  private Wallet bob;
  private Wallet shop;
  private Wallet lateShop;

  @Test
  void restore_followedUnderLoad_keepsEverySavedReceiptAndRecoversTheRest() throws IOException {
    Path backup = root.resolve("backup");
    RecordedLoad load = new RecordedLoad(test);
    long savedUntilMillis;
    try (load) {
      load.addPayer(0, 1);
      load.addPayer(1, 2);
      try (FollowerProcess follower = new FollowerProcess(test.getCluster(), backup)) {
        follower.waitUntilSaved();
        runSavedOperations();
      }
      test.runCommand("keys", "rotate", "signing", "sealing");
      FollowerProcess resumed = new FollowerProcess(cluster, backup);
      try (resumed) {
        test.runCommand("topology", "add-shards", "--total=4");
        load.addPayer(3, 0);
        load.addPayer(2, 3);
        ServerId leader = cluster.waitForLeader(1);
        cluster.killServer(leader);
        resumed.waitUntilSaved();
        cluster.startServer(leader);
        cluster.waitUntilCaughtUp(leader);
        resumed.waitUntilSaved();
      }
      savedUntilMillis = resumed.readSavedUntilMillis();
      runLostOperations(5);
    }
    assertThat(new BackupDirectory(backup).listBases()).hasSize(1);

    try (LocalCluster restored = destroyAndRestore(backup);
        SampleBank bank = new SampleBank(restored.getDirectory())) {
      runCommand("audit", "--full").requireSuccess();
      assertSettledOnce(load, bank, savedUntilMillis);
      assertPhonesRecover();
    }
  }

  @Test
  void restore_plainBackup_recoversWhatFollowedIt() throws IOException {
    Path backup = root.resolve("backup");
    runSavedOperations();
    test.runCommand("backup", "create", backup.toString());
    runLostOperations(4);

    try (LocalCluster restored = destroyAndRestore(backup)) {
      assertThat(restored.getDirectory().readTopology().shards()).hasSize(4);
      assertPhonesRecover();
    }
  }

  private void runSavedOperations() throws IOException {
    connectClients(test.getCluster());
    ann = enrolPhone("ann", DEPOSIT);
    bob = enrolPhone("bob", DEPOSIT);
    shop = enrolPhone("shop", 0);
    connectPhone(ann).loadAllowance(AllowanceRequest.of(2_000));
    sellAndRefund(ann, 100, 10);
  }

  private void runLostOperations(int shardCount) throws IOException {
    sellAndRefund(ann, 200, 20);
    registerLostWallets("early-");
    test.runCommand("topology", "add-shards", "--total=" + shardCount);
    registerLostWallets("late-");
    test.runCommand("keys", "rotate", "signing", "sealing", "address");
    connectPhone(bob).loadAllowance(AllowanceRequest.of(2_000));
    sellAndRefund(bob, 400, 40);
    lateShop = enrolPhone("late-shop", 0);
    paySeller(ann, lateShop, 7);
    synchronizePhones(ann, bob, lateShop);
  }

  private LocalCluster destroyAndRestore(Path backup) throws IOException {
    for (ServerId server : cluster.getDirectory().listServers()) {
      cluster.wipeDisk(server);
    }
    CommandResult.runOffpay("backup", "verify", backup.toString()).requireSuccess();
    connectClients(LocalCluster.start(new LocalClusterOptions(3, 1), Restores.of(backup, cluster)));
    return cluster;
  }

  private static void assertSettledOnce(RecordedLoad load, SampleBank bank, long savedUntilMillis)
      throws IOException {
    List<Settled> all = load.listSettled();
    assertThat(all)
        .anyMatch(
            old ->
                old.receivedAtMillis() < savedUntilMillis
                    && old.payment().body().payer().shard() == 3);
    assertThat(load.sumPayeeBalances(bank)).as("restored payments").isLessThan(all.size());
    for (int start = 0; start < all.size(); start += 200) {
      List<Settled> batch = all.subList(start, Math.min(start + 200, all.size()));
      List<Verdict> verdicts =
          bank.uploadUntilDecided(0, batch.stream().map(old -> old.payment().packet()).toList());
      assertThat(verdicts).allMatch(Verdict::isReceipt);
      batch.stream()
          .filter(old -> old.receivedAtMillis() < savedUntilMillis)
          .forEach(old -> assertThat(verdicts).contains(old.receipt()));
    }
    assertThat(load.sumPayeeBalances(bank)).isEqualTo(all.size());
  }

  private void assertPhonesRecover() throws IOException {
    paySeller(bob, shop, 800);
    synchronizePhones(shop, ann, bob, shop);
    assertThat(bob.getSummary().computeSpendableAmount()).isZero();
    assertTakings(shop, 90 + 180);
    assertThat(shop.listClaims())
        .extracting(ClaimRecord::state)
        .containsExactly(ClaimRecord.State.FILED, ClaimRecord.State.FILED);
    assertLostWalletsKeepTheirIds();

    assertThat(runCommand("bank", "claims", "list").requireSuccess())
        .containsPattern("4.00.* receipt +open")
        .containsPattern("8.00.* allowance +open")
        .contains("Claims: 2.");
    bankApi.execute(
        BankCalls.withdrawFunds(TransactionRequest.of(bob.getId(), DEPOSIT - 1_000, "cash")));
    assertThat(runCommand("bank", "claims", "pay", "--all", "--override-hold").requireFailure())
        .contains("not applied: 1");
    runCommand("bank", "claims", "pay", "--all", "--override-hold", "--cover-shortfall")
        .requireSuccess();
    synchronizePhones(shop, bob);
    assertTakings(shop, 90 + 180 + 360 + 800);
    // The refund of 40 has reduced the shortfall of 200, and the next deposit repays the rest.
    assertThat(runCommand("bank", "claims", "writes").requireSuccess())
        .containsPattern("advance .*1.60");
    bankApi.execute(BankCalls.depositFunds(TransactionRequest.of(bob.getId(), 200, "salary")));
    runCommand("bank", "claims", "pay", "--all").requireSuccess();
    assertThat(readBalance(bob)).isEqualTo(40);

    runCommand("keys", "rotate", "signing", "sealing").requireSuccess();
    connectPhone(bob).loadAllowance(AllowanceRequest.of(40));
    sellAndRefund(bob, 30, 5);
    sellAndRefund(ann, 3, 1);
    assertTakings(shop, 90 + 180 + 360 + 800 + 25 + 2);
    runCommand("audit", "--full").requireSuccess();
  }

  private void assertLostWalletsKeepTheirIds() throws IOException {
    CommandResult audit = runCommand("audit", "--full");
    assertThat(audit.requireFailure() + audit.output())
        .contains(lateShop.getId() + " holds 7 but is not registered");
    for (Map.Entry<Registration, WalletId> registration : registrations.entrySet()) {
      assertThat(bankApi.execute(BankCalls.registerWallet(registration.getKey())).wallet())
          .isEqualTo(registration.getValue());
    }
    bankApi.execute(
        BankCalls.replaceKey(
            lateShop.getId(), new KeyReplacement(0, lateShop.getCertificate().key())));
    synchronizePhones(lateShop);
    assertTakings(lateShop, 7);
  }

  /** Asserts that the seller's phone and the bank agree on {@code expected}. */
  private void assertTakings(Wallet seller, long expected) throws IOException {
    WalletSummary.Totals totals = seller.getSummary().received();
    assertThat(totals.settled() - totals.refunded()).as("on the phone").isEqualTo(expected);
    assertThat(readBalance(seller)).as("at the bank").isEqualTo(expected);
  }

  private void sellAndRefund(Wallet payer, long amount, long refundAmount) throws IOException {
    PaymentId paymentId = paySeller(payer, shop, amount);
    synchronizePhones(shop);
    connectPhone(shop).refundPayment(paymentId, refundAmount);
  }

  private static PaymentId paySeller(Wallet payer, Wallet seller, long amount) {
    Acceptance acceptance = seller.acceptPayment(payer.payRequest(seller.requestPayment(amount)));
    assertThat(acceptance.getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
    return acceptance.payment().computeId();
  }

  private void synchronizePhones(Wallet... phones) {
    for (Wallet phone : phones) {
      TestCluster.waitUntilAsserted(
          () -> {
            new OffpayPhone(phone, RelayStore.VOLATILE, RelayOptions.createDefault(), publicApi)
                .synchronize();
            assertThat(phone.listPendingPayments()).isEmpty();
          });
    }
  }

  private void registerLostWallets(String prefix) throws IOException {
    for (int index = 0; index < LOST_WALLET_COUNT; index++) {
      registerWallet(prefix + index);
    }
  }

  private WalletId registerWallet(String name) throws IOException {
    Registration registration = new Registration(name, name, null);
    WalletId wallet = bankApi.execute(BankCalls.registerWallet(registration)).wallet();
    registrations.put(registration, wallet);
    return wallet;
  }

  private Wallet enrolPhone(String name, long deposit) throws IOException {
    WalletId wallet = registerWallet(name);
    if (deposit > 0) {
      bankApi.execute(BankCalls.depositFunds(TransactionRequest.of(wallet, deposit, "opening")));
    }
    SigningKey key =
        PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    String code = bankApi.execute(BankCalls.createEnrolmentCode(wallet, null)).code();
    BankId bankId = publicApi.execute(PublicCalls.getKeys()).bankId();
    return OnlineWallet.enrol(Device.of(new MemoryWalletStore(), key), publicApi, bankId, code);
  }

  private long readBalance(Wallet phone) throws IOException {
    return connectPhone(phone).getBalance(Consistency.STRONG).balance();
  }

  private OnlineWallet connectPhone(Wallet phone) {
    return new OnlineWallet(phone, publicApi);
  }

  private void connectClients(LocalCluster target) throws IOException {
    cluster = target;
    GatewayClients gateways = GatewayClients.load(target.getDirectory().configFile());
    publicApi = gateways.createPublicClient().withRetryTimeout(TestCluster.TIMEOUT);
    bankApi = gateways.createBankClient().withRetryTimeout(TestCluster.TIMEOUT);
  }

  private CommandResult runCommand(String... arguments) throws IOException {
    return CommandResult.runWithOption("--cluster=" + cluster.getDirectory().getPath(), arguments);
  }
}
