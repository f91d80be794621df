package org.offpay.systemtests.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.offpay.admin.GatewayClients;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.ClientTls;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.TestCluster;

/** Draws the actions of four wallets, two of each kind, and of two tills that may not refund. */
final class PhoneHistory implements AutoCloseable {
  private static final long DEPOSIT_AMOUNT = 2_000;

  private enum Action {
    LOAD(4),
    UNLOAD(1),
    SELL(5),
    SELL_UNSCANNED(2),
    SELL_CANCELLED(2),
    SCAN_LATE(2),
    REFUND(3),
    SYNCHRONIZE(5),
    REPEAT_WRITES(2),
    SEND_HELD_REQUEST(2),
    SAVE_STORE(2),
    RESTORE_STORE(1),
    REPLACE_KEY(1);

    private final int weight;

    Action(int weight) {
      this.weight = weight;
    }
  }

  private record Exchange(PhoneUser payer, PhoneUser seller, String reply) {}

  private final TestCluster test;
  private final Random random;
  private final FaultyProxy proxy;
  private final ApiClient gateways;
  private final Process driver;
  private final List<PhoneUser> users = new ArrayList<>();
  private final List<Exchange> unscanned = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private final Set<Long> loadedAmounts = new HashSet<>();
  private final Set<String> paymentIds = new HashSet<>();
  private long refundCount;
  private boolean isBackedUp;
  private boolean isBankRestored;

  PhoneHistory(TestCluster test, String prefix, long seed) throws IOException {
    this.test = test;
    random = new Random(seed);
    GatewayClients clients = loadClients();
    proxy = new FaultyProxy(clients);
    gateways = new ApiClient(List.of(proxy.getUri()), ClientTls.trustPlatform());
    driver = WebPhone.startDriver(proxy.getUri());
    for (int index = 0; index < 6; index++) {
      boolean isTill = index >= 4;
      boolean isWeb = isTill ? random.nextBoolean() : index % 2 == 1;
      String name = prefix + (isWeb ? "web" : "java") + (isTill ? "-till" : "") + index;
      ScriptedPhone phone =
          isWeb ? new WebPhone(driver, name) : new JavaPhone(gateways, clients.bankId());
      WalletId wallet =
          isTill
              ? users.get(index - 4).wallet
              : callBank(BankCalls.registerWallet(new Registration(name, name, null))).wallet();
      PhoneUser user = new PhoneUser(name, wallet, phone, isTill);
      users.add(user);
      if (isTill) {
        callBank(BankCalls.addDevice(wallet, new DeviceRegistration(name, false, null)));
      } else {
        callBank(BankCalls.depositFunds(TransactionRequest.of(wallet, DEPOSIT_AMOUNT, "first")));
      }
      enrolKey(user, false);
      if (!isTill) {
        requireDone(user.loadAmount(drawLoadAmount()));
      }
    }
  }

  void runSteps(int stepCount) throws IOException {
    List<Action> weighted =
        Stream.of(Action.values())
            .flatMap(action -> Collections.nCopies(action.weight, action).stream())
            .toList();
    for (int index = 0; index < stepCount; index++) {
      Action action = pickItem(weighted);
      PhoneUser user = pickItem(users);
      if (random.nextBoolean()) {
        proxy.failAfter(random.nextInt(4), random.nextInt(3) > 0);
      }
      steps.add(user.name + " " + action);
      runAction(action, user);
      proxy.stopFailing();
    }
  }

  /** The bank would have to repeat a key replacement that its backup lacks. */
  void recordBackup() {
    isBackedUp = true;
  }

  void assertLoadCounts() throws IOException {
    for (PhoneUser owner : listOwners()) {
      compareWithBank(owner).assertLoadCount(owner);
    }
  }

  void connectToRestoredBank() throws IOException {
    isBankRestored = true;
    steps.add("the bank is restored");
    proxy.connectTo(loadClients());
    for (PhoneUser owner : listOwners()) {
      owner.recordBankRestore(compareWithBank(owner).countLoads());
    }
  }

  /** Funds every claim and due refund. */
  void depositToAll() throws IOException {
    for (PhoneUser owner : listOwners()) {
      callBank(BankCalls.depositFunds(TransactionRequest.of(owner.wallet, 100_000, "last")));
    }
  }

  /** Lets every user finish what she has started, without faults. */
  void synchronizeAll() throws IOException {
    for (PhoneUser user : users) {
      steps.add(user.name + " finishes");
      requireDone(user.phone.synchronizeWallet());
      user.repeatWrites().forEach(this::recordAnswer);
    }
    for (PhoneUser owner : listOwners()) {
      requireDone(owner.phone.refundDeviceDeclines());
    }
  }

  void assertPhonesEqualBank() throws IOException {
    assertThat(users).noneMatch(PhoneUser::hasUnfinishedWrite);
    for (PhoneUser owner : listOwners()) {
      compareWithBank(owner)
          .assertPhonesAgree(
              users.stream().filter(user -> user.wallet.equals(owner.wallet)).toList());
    }
  }

  String formatSteps() {
    return String.join("\n", steps);
  }

  @Override
  public void close() {
    driver.destroyForcibly();
    gateways.close();
    proxy.close();
  }

  private void runAction(Action action, PhoneUser user) throws IOException {
    PhoneUser owner = user.isTill ? pickItem(listOwners()) : user;
    switch (action) {
      case LOAD -> recordAnswer(owner.loadAmount(drawLoadAmount()));
      case UNLOAD -> recordAnswer(owner.phone.unloadAllowances());
      case SELL, SELL_UNSCANNED, SELL_CANCELLED -> runSale(action, user);
      case SCAN_LATE -> {
        if (!unscanned.isEmpty()) {
          scanReply(unscanned.remove(random.nextInt(unscanned.size())));
        }
      }
      case REFUND -> refundSale(owner);
      case SYNCHRONIZE -> {
        ScriptedPhone.Answer answer = recordAnswer(user.phone.synchronizeWallet());
        assertThat(answer.status()).as(answer.text()).isNotEqualTo(ScriptedPhone.Status.REFUSED);
      }
      case REPEAT_WRITES -> owner.repeatWrites().forEach(this::recordAnswer);
      case SEND_HELD_REQUEST -> proxy.sendHeldRequest(random);
      case SAVE_STORE -> {
        user.phone.saveBackup();
        user.hasBackup = true;
      }
      case RESTORE_STORE -> {
        if (user.hasBackup) {
          user.phone.restoreBackup();
          user.recordStoreLoss(isBankRestored);
        }
      }
      case REPLACE_KEY -> replaceKey(owner);
    }
    if (!owner.equals(user)) {
      steps.add("  (the owner is " + owner.name + ")");
    }
  }

  private void runSale(Action action, PhoneUser seller) throws IOException {
    PhoneUser payer =
        pickItem(
            listOwners().stream().filter(other -> !other.wallet.equals(seller.wallet)).toList());
    String request = requireDone(seller.phone.requestPayment(random.nextInt(20, 200)));
    ScriptedPhone.Answer reply = payer.phone.payRequest(request);
    if (!reply.isDone()) {
      steps.add("  " + payer.name + " cannot pay: " + reply.text());
      return;
    }
    ScriptedPhone.Entry payment =
        payer.phone.readHoldings().entries().stream()
            .filter(entry -> paymentIds.add(entry.paymentId()))
            .findAny()
            .orElseThrow();
    steps.add("  " + payer.name + " pays " + payment);
    Exchange exchange = new Exchange(payer, seller, reply.text());
    if (action == Action.SELL_CANCELLED) {
      requireDone(seller.phone.cancelRequest(request));
    }
    if (action == Action.SELL) {
      scanReply(exchange);
      seller.saleIds.add(payment.paymentId());
    } else {
      unscanned.add(exchange);
    }
  }

  /** Only a phone that has lost its record of the exchange may refuse a message. */
  private void scanReply(Exchange exchange) throws IOException {
    steps.add("  " + exchange.seller().name + " scans " + exchange.payer().name);
    ScriptedPhone.Answer answer = exchange.seller().phone.acceptPayment(exchange.reply());
    assertThat(answer.isDone() || exchange.seller().hasLostRecords).as(answer.text()).isTrue();
    if (answer.isDone() && random.nextInt(4) > 0) {
      answer = exchange.payer().phone.confirmPayment(answer.text());
      boolean mayRefuse = exchange.payer().hasLostRecords || exchange.seller().keyCount > 2;
      assertThat(answer.isDone() || mayRefuse).as(answer.text()).isTrue();
    }
  }

  private void refundSale(PhoneUser owner) throws IOException {
    List<ScriptedPhone.Entry> sales =
        owner.phone.readHoldings().entries().stream()
            .filter(entry -> owner.saleIds.contains(entry.paymentId()))
            .filter(entry -> entry.state().equals("settled") && !entry.isDeclined())
            .sorted(Comparator.comparingInt(entry -> owner.saleIds.indexOf(entry.paymentId())))
            .toList();
    if (!sales.isEmpty()) {
      // A new amount each time, so that no older store takes it for a retry.
      String paymentId = pickItem(sales).paymentId();
      steps.add("  " + ++refundCount + " of " + paymentId);
      recordAnswer(owner.refundPayment(paymentId, refundCount));
    }
  }

  private void replaceKey(PhoneUser owner) throws IOException {
    if (isBackedUp) {
      return;
    }
    proxy.stopFailing();
    int keyVersion = callBank(BankCalls.getWallet(owner.wallet, Consistency.STRONG)).keyVersion();
    callBank(BankCalls.replaceKey(owner.wallet, new KeyReplacement(keyVersion, null)));
    // A new Java wallet does not list the payments of an earlier key.
    boolean replacesStore = random.nextBoolean() && owner.phone instanceof WebPhone;
    enrolKey(owner, replacesStore);
    owner.hasBackup = false;
    if (replacesStore) {
      steps.add("  on a new phone");
      owner.recordStoreLoss(false);
    }
  }

  private void enrolKey(PhoneUser user, boolean replacesStore) throws IOException {
    String deviceName = user.isTill ? user.name : null;
    String code = callBank(BankCalls.createEnrolmentCode(user.wallet, null, deviceName)).code();
    requireDone(user.phone.enrolKey(code, replacesStore));
    user.keyCount++;
  }

  /** Many exceed what the balance can fund beside the phone's remainder. None is drawn twice. */
  private long drawLoadAmount() {
    return random
        .longs(100, DEPOSIT_AMOUNT / 2)
        .filter(loadedAmounts::add)
        .findFirst()
        .orElseThrow();
  }

  private ScriptedPhone.Answer recordAnswer(ScriptedPhone.Answer answer) {
    steps.add("  " + answer.status() + " " + answer.text());
    return answer;
  }

  private static String requireDone(ScriptedPhone.Answer answer) {
    assertThat(answer.status()).as(answer.text()).isEqualTo(ScriptedPhone.Status.DONE);
    return answer.text();
  }

  private BankComparison compareWithBank(PhoneUser owner) throws IOException {
    return new BankComparison(test.getBank().getBankApi(), owner.wallet);
  }

  private List<PhoneUser> listOwners() {
    return users.stream().filter(user -> !user.isTill).toList();
  }

  private GatewayClients loadClients() throws IOException {
    return GatewayClients.load(test.getCluster().getDirectory().configFile());
  }

  private <R> R callBank(ApiCall<R> call) throws IOException {
    return test.getBank().getBankApi().execute(call);
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
