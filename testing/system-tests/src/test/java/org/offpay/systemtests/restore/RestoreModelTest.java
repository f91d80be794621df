package org.offpay.systemtests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.api.ApiException;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimStanding;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Controls;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.LimitProfile;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.AllowancePage.AllowanceUsage;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.io.FileIo;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.process.Distribution;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.restore.RandomHistory.Operation;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;
import org.offpay.wallet.Direction;
import org.offpay.wallet.PaymentRecord;

/**
 * Runs random histories with real wallets, loses their ends, and lets the phones, the bank's
 * systems and the operator repeat in random order. The restore and one server are killed on the
 * way. The old cluster is the model: it ran the same history without the loss. {@code
 * -Doffpay.restoreSeeds=FIRST-LAST} runs other seeds.
 */
class RestoreModelTest {
  private static final int HISTORY_COUNT = 8;
  private static final int MAX_PHASE_STEPS = 20;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));
  @TempDir private Path root;
  private final List<RandomHistory> histories = new ArrayList<>();
  private final List<ApiCall<?>> openCalls = new ArrayList<>();
  private Random random;
  private Random interruptions;
  private ModelBank bank;
  private int shardCount = 1;

  static LongStream listSeeds() {
    String[] range = System.getProperty("offpay.restoreSeeds", "1-2").split("-", 2);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restore_randomHistoryRepeatedInRandomOrder_givesTheBalancesWithoutTheLoss(long seed)
      throws Exception {
    random = new Random(seed);
    interruptions = new Random(~seed * 0x9e3779b97f4a7c15L);
    bank = new ModelBank(test.getCluster());
    Path backup = root.resolve("backup");
    Path offline = runHistories(backup, /* outdatesOffline= */ seed % 2 == 0);

    List<WalletDetails> expected = bank.readWallets();
    List<List<?>> expectedSettings = bank.readSettings();
    test.getCluster().getServers().stopAll();

    try (LocalCluster restored =
        LocalCluster.start(
            new LocalClusterOptions(1, 1),
            (directory, layout) ->
                restoreWithInterruption(
                    new Restores(backup, offline, List.of()), directory, layout))) {

      bank.connectTo(restored);
      repeatEverythingOnce(restored);

      finishRecovery();
      assertTotalsDifferOnlyByListedItems(expected);
      assertThat(bank.readWallets())
          .usingRecursiveFieldByFieldElementComparatorOnFields(
              "wallet", "status", "publicKey", "displayName")
          .containsExactlyElementsOf(expected);
      assertThat(bank.readSettings()).isEqualTo(expectedSettings);

      for (WalletDetails wallet : expected) {
        if (wallet.status() == AccountStatus.FROZEN) {
          bank.changeStatus(wallet.wallet(), AccountStatus.ACTIVE);
        }
      }

      finishRecovery();
      assertTotalsDifferOnlyByListedItems(expected);
      assertThat(listOpenClaims()).isEmpty();
      assertThat(listOpenWrites()).allSatisfy(this::assertIsRefundAfterRetirement);

      assertUnloadsAreRepeated();
      assertClaimsAreFoundBySerial();
      assertFraudIsProven(expected);
      bank.runCommand("audit --full").requireSuccess();
    }
  }

  /** Returns the offline directory for the restore. */
  private Path runHistories(Path backup, boolean outdatesOffline) throws Exception {

    configureBank();
    for (int index = 0; index < HISTORY_COUNT; index++) {
      histories.add(new RandomHistory(bank, "h" + index + "-", random.nextLong()));
    }

    CompletableFuture<Set<Operation>> interruptedPhase;
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), backup)) {
      follower.waitUntilSaved();
      runPhase();
      changeCluster(true);
      follower.waitUntilSaved();
      interruptedPhase = CompletableFuture.supplyAsync(this::runPhase);
      Thread.sleep(random.nextInt(2_000));
    }

    Set<Operation> lostOperations = interruptedPhase.join();
    Path offline = test.getCluster().getDirectory().getOfflineDirectory();
    Path outdated = root.resolve("offline");
    PathUtils.copyDirectory(offline, outdated);
    changeCluster(!outdatesOffline);
    do {
      lostOperations.addAll(runPhase());
    } while (lostOperations.size() < Operation.values().length);
    for (RandomHistory history : histories) {
      history.deliverPendingPayments();
    }
    return outdatesOffline ? outdated : offline;
  }

  private void configureBank() throws IOException {
    changeCluster(true);
    WalletId guarantee = bank.registerWallet("guarantee");
    bank.executeRepeatable(
        BankCalls.depositFunds(TransactionRequest.of(guarantee, 1_000_000, "fund")));
    VersionedPolicy current = bank.executeOnce(BankCalls.getPolicy());
    VersionedPolicy updated =
        bank.executeOnce(
            BankCalls.updatePolicy(
                current.version(),
                current
                    .policy()
                    .withAllowanceLimits(AllowanceLimits.UNRESTRICTED)
                    .withRetentionMillis(1_000)
                    .withExpiryMarginMillis(1_000L)
                    .withControls(
                        new Controls(
                            ModelBank.APPROVAL_THRESHOLD,
                            null,
                            List.of(
                                new LimitProfile(
                                    ModelBank.PROFILE, 100_000L, null, null, 100_000L))))
                    .withGuarantee(new Guarantee(guarantee, 70, 1_000_000))));
    TestCluster.waitUntilAsserted(
        () -> assertThat(bank.executeOnce(BankCalls.getCachedPolicy())).isEqualTo(updated));
  }

  private void changeCluster(boolean addsShard) {
    if (addsShard) {
      bank.runCommand("topology add-shards --total=" + ++shardCount).requireSuccess();
    }
    bank.runCommand("keys rotate signing sealing address").requireSuccess();
  }

  private Set<Operation> runPhase() {
    try {
      return Threads.callConcurrently(
              HISTORY_COUNT, index -> histories.get(index).runSteps(MAX_PHASE_STEPS))
          .stream()
          .flatMap(Set::stream)
          .collect(Collectors.toCollection(HashSet::new));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  /** The operator pays at any time, even at the bank's expense. */
  private void repeatEverythingOnce(LocalCluster restored) throws Exception {
    List<Callable<?>> actions = new ArrayList<>();
    for (ApiCall<?> call : bank.listRepeatableCalls()) {
      actions.add(() -> !repeatCall(call) && isLeftToSender(call) && openCalls.add(call));
    }
    histories.forEach(
        history -> history.listPhones().forEach(phone -> actions.add(phone::tryRecover)));
    for (String options : List.of("", "", " --cover-shortfall", " --cover-shortfall")) {
      actions.add(() -> bank.runCommand("bank claims pay --all" + options));
    }
    Collections.shuffle(actions, random);
    for (Callable<?> action :
        List.<Callable<?>>of(
            () -> bank.runCommand("topology add-shards --total=" + ++shardCount).requireSuccess(),
            () -> bank.runCommand("keys rotate signing sealing address enrolment").requireSuccess(),
            this::cancelNewWrite)) {
      actions.add(random.nextInt(actions.size()), action);
    }
    ServerId victim = interruptions.nextBoolean() ? ServerId.ofNode(0) : ServerId.ofGateway(0);
    actions.add(interruptions.nextInt(actions.size()), () -> killDuringPayout(restored, victim));
    for (Callable<?> action : actions) {
      action.call();
    }
  }

  /** Kills a restore that has begun to write the servers' directories, and repeats it. */
  private void restoreWithInterruption(
      Restores restores, ClusterDirectory directory, ClusterLayout layout) throws IOException {
    Process process =
        Distribution.createProcessBuilder(restores.listArguments(directory.getPath(), layout))
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("restore.log").toFile())
            .start();
    String fileName =
        List.of("", "offline/key-ring.json", "node-0/data").get(interruptions.nextInt(3));
    Path stagedFile = directory.getPath().resolve(".incomplete/cluster").resolve(fileName);
    try {
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> Files.exists(stagedFile) || !process.isAlive());
    } finally {
      process.destroyForcibly().onExit().join();
    }
    if (!Files.exists(directory.configFile())) {
      // The signal may have come between the final renames.
      if (FileIo.listDirectory(directory.getPath()).size() > 1) {
        assertThat(restores.runRestore(directory.getPath(), layout).requireFailure())
            .contains("interrupted restore");
        PathUtils.cleanDirectory(directory.getPath());
      }
      restores.writeCluster(directory, layout);
    }
  }

  private List<?> killDuringPayout(LocalCluster cluster, ServerId server) throws Exception {
    long delayMillis = interruptions.nextInt(300);
    return Threads.callConcurrently(
        2,
        index -> {
          if (index == 0) {
            return bank.runCommand("bank claims pay --all --cover-shortfall");
          }
          Thread.sleep(delayMillis);
          cluster.killServer(server);
          cluster.startServer(server);
          return cluster.getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
        });
  }

  /** A new request for an unregistered wallet is open too, and stays refused once cancelled. */
  private WalletId cancelNewWrite() throws IOException {
    ApiCall<?> deposit = BankCalls.depositFunds(new TransactionRequest(null, "late", 5, "mistake"));
    assertThat(repeatCall(deposit)).isFalse();
    for (OpenWriteDetails write : listOpenWrites()) {
      if (write.reference().equals("mistake")) {
        bank.runCommand("bank claims cancel " + write.id()).requireSuccess();
      }
    }
    WalletId wallet =
        bank.executeOnce(BankCalls.registerWallet(new Registration("late", "late", null))).wallet();
    assertThatThrownBy(() -> bank.executeOnce(deposit)).isInstanceOf(ApiException.class);
    assertThat(bank.readWallet(wallet).funds().balance()).isZero();
    return wallet;
  }

  /** Any other open call is sent only once, so that {@code claims pay --all} must apply it. */
  private static boolean isLeftToSender(ApiCall<?> call) {
    return call.target()
        .matches(".*/(deposits|withdrawals|transfers|chargebacks|compensations|closures)(\\?.*)?");
  }

  private boolean repeatCall(ApiCall<?> call) throws IOException {
    try {
      bank.executeOnce(call);
      return true;
    } catch (ApiException e) {
      // A later key or a revocation that is repeated first makes the earlier request obsolete.
      boolean isObsolete =
          call.target().matches(".*/(key-replacements|devices|device-revocations)");
      assertThat(e.getProblem().code())
          .as("%s: %s", call.target(), e.getMessage())
          .isIn(
              isObsolete
                  ? List.of("write_open", "stale_key_version", "reference_conflict", "not_found")
                  : List.of("write_open"));
      return false;
    }
  }

  /**
   * A phone enrols once its device is added. It refunds a declined payment once that is paid as a
   * claim.
   */
  private void finishRecovery() throws Exception {
    applyOpenItems("");
    for (int round = 0; round < 2; round++) {
      Threads.callConcurrently(
          HISTORY_COUNT,
          index -> {
            for (ModelPhone phone : histories.get(index).listPhones()) {
              assertThat(phone.tryRecover()).isTrue();
            }
            return null;
          });
      applyOpenItems(" --override-hold --cover-shortfall");
    }
  }

  /** A claim can fund a request of the bank's systems, and the reverse. */
  private void applyOpenItems(String options) throws IOException {
    int openCallCount;
    do {
      openCallCount = openCalls.size();
      bank.runCommand("bank claims pay --all" + options);
      for (ApiCall<?> call : List.copyOf(openCalls)) {
        if (repeatCall(call)) {
          openCalls.remove(call);
        }
      }
    } while (openCalls.size() < openCallCount);
  }

  private void assertTotalsDifferOnlyByListedItems(List<WalletDetails> expected)
      throws IOException {
    Map<WalletId, Long> totals = sumFunds(bank.readWallets());
    for (Claim claim : listOpenClaims()) {
      moveAmount(totals, claim.payer(), claim.payee(), claim.amount());
    }
    for (OpenWriteDetails write : listOpenWrites()) {
      switch (write.type()) {
        case WITHDRAWAL, ADVANCE -> totals.merge(write.wallet(), -write.amount(), Long::sum);
        case REFUND, CHARGEBACK, TRANSFER ->
            moveAmount(totals, write.wallet(), findRecipient(write), write.amount());
        default -> throw new AssertionError("still open: " + write);
      }
    }
    sumFunds(expected).forEach((wallet, total) -> totals.merge(wallet, -total, Long::sum));
    totals.values().removeIf(difference -> difference == 0);
    assertThat(totals)
        .as(
            () ->
                "unlisted differences, beside these claims:\n"
                    + bank.runCommand("bank claims list").output())
        .isEmpty();
  }

  private WalletId findRecipient(OpenWriteDetails write) throws IOException {
    return write.recipient() != null
        ? write.recipient()
        : bank.executeOnce(BankCalls.findWallet(write.recipientReference(), Consistency.STRONG))
            .wallet();
  }

  private void assertIsRefundAfterRetirement(OpenWriteDetails write) {
    assertThat(write.type()).as("%s", write).isIn(OpenWriteType.REFUND, OpenWriteType.CHARGEBACK);
    assertThat(write.cause()).contains("no record");
  }

  /** A total does not show whether money is in the balance or in escrow. */
  private void assertUnloadsAreRepeated() throws IOException {
    for (ModelPhone phone :
        histories.stream().flatMap(history -> history.listPhones().stream()).toList()) {
      List<AllowanceUsage> allowances =
          bank.executeOnce(BankCalls.listAllowances(phone.getWallet().getId(), 0)).allowances();
      for (PaymentRecord record : phone.getWallet().listPayments(Long.MAX_VALUE, 1_000)) {
        Payment unload = record.getPayment();
        if (record.direction() == Direction.UNLOADED
            && allowances.stream()
                .anyMatch(
                    usage ->
                        usage.allowance().signedAllowance().allowance().coversPayment(unload))) {
          assertThat(
                  bank.executeOnce(BankCalls.getPayment(unload.payer(), unload.serial())).outcome())
              .isEqualTo(Outcome.SETTLED);
        }
      }
    }
  }

  private void assertClaimsAreFoundBySerial() throws IOException {
    assertThat(bank.readList("bank claims list", Claim[].class))
        .isNotEmpty()
        .allSatisfy(
            claim ->
                assertThat(
                        bank.runCommand("bank payment " + claim.payer() + " " + claim.serial())
                            .errors())
                    .doesNotContain("not uploaded yet"));
  }

  private void assertFraudIsProven(List<WalletDetails> expected) {
    assertThat(bank.runCommand("bank fraud list").requireSuccess())
        .doesNotContain("INVALID")
        .contains(
            expected.stream()
                .filter(wallet -> wallet.status() == AccountStatus.BLOCKED)
                .map(wallet -> wallet.wallet().toString())
                .toList());
  }

  private List<Claim> listOpenClaims() throws IOException {
    return bank.readList("bank claims list", Claim[].class).stream()
        .filter(claim -> claim.paidAtMillis() == null && claim.standing() != ClaimStanding.REJECTED)
        .toList();
  }

  private List<OpenWriteDetails> listOpenWrites() throws IOException {
    return bank.readList("bank claims writes", OpenWriteDetails[].class);
  }

  private static Map<WalletId, Long> sumFunds(List<WalletDetails> wallets) {
    return wallets.stream()
        .collect(
            Collectors.toMap(
                WalletDetails::wallet,
                wallet -> wallet.funds().balance() + wallet.funds().escrow()));
  }

  private static void moveAmount(
      Map<WalletId, Long> totals, WalletId sender, WalletId recipient, long amount) {
    totals.merge(sender, -amount, Long::sum);
    totals.merge(recipient, amount, Long::sum);
  }
}
