package org.offpay.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.offpay.api.ApiException;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.WalletCalls;
import org.offpay.client.WalletClient;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.simulator.concurrent.TaskPool;
import org.offpay.simulator.phone.CrowdCrypto;
import org.offpay.simulator.phone.Phone;
import org.offpay.simulator.phone.PhoneContext;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.PhoneRange;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.simulator.schedule.Schedule;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;

/** Registers and funds a partition's wallets, and loads each visitor's allowance. */
final class CrowdEnrolment {
  private static final int BATCH_SIZE = 1_000;
  private static final int MAX_CONCURRENT_BATCH_COUNT = 4;
  private static final int SPARE_SERIAL_COUNT = 50;
  private static final Duration SPARE_LIFETIME = Duration.ofDays(1);

  private final BankClientPool bank;
  private final PhoneContext context;
  private final String runId;
  private final AllowanceRequest allowance;
  private final SecureRandom random = new SecureRandom();

  private record Account(WalletId wallet, SigningKey key) {}

  CrowdEnrolment(BankClientPool bank, PhoneContext context, String runId, AllowanceLimits limits) {
    this.bank = bank;
    this.context = context;
    this.runId = runId;
    Scenario scenario = context.scenario();
    int durationSeconds = scenario.schedule().getDurationSeconds();
    double meanPaymentCount =
        scenario.activity().paymentsPerDay() * durationSeconds / Schedule.SECONDS_PER_DAY;
    int serialCount = SPARE_SERIAL_COUNT + (int) (4 * meanPaymentCount);
    allowance =
        new AllowanceRequest(
            Math.min(limits.maxCeiling(), (long) serialCount * Encounter.MAX_AMOUNT),
            serialCount,
            SPARE_LIFETIME.plusSeconds(durationSeconds).toMillis(),
            null,
            null);
  }

  /** Returns what each visitor deposits and moves to escrow. */
  long getDepositAmount() {
    return allowance.ceiling();
  }

  List<Phone> enrolPhones(PhoneRange range, ProgressLog progress) {
    Account[] accounts = new Account[range.getPhoneCount()];
    try (TaskPool batchPool = new TaskPool("registration", MAX_CONCURRENT_BATCH_COUNT)) {
      batchPool.runForEach(
          (accounts.length + BATCH_SIZE - 1) / BATCH_SIZE,
          batch -> {
            int start = range.start() + batch * BATCH_SIZE;
            Account[] opened =
                openAccounts(new PhoneRange(start, Math.min(range.end(), start + BATCH_SIZE)));
            System.arraycopy(opened, 0, accounts, batch * BATCH_SIZE, opened.length);
          });
    }
    Phone[] phones = new Phone[accounts.length];
    bank.getPool()
        .runForEach(
            phones.length,
            offset -> {
              int index = range.start() + offset;
              phones[offset] = new Phone(index, context);
              installWallet(phones[offset], accounts[offset]);
              progress.reportPeriodically(
                  () -> "enrolled " + offset + " of " + phones.length + " phones");
            });
    return List.of(phones);
  }

  private Account[] openAccounts(PhoneRange range) throws IOException {
    List<SigningKey> keys = range.streamPhones().mapToObj(this::createKey).toList();
    List<Registration> registrations =
        range
            .streamPhones()
            .mapToObj(phone -> createRegistration(phone, keys.get(phone - range.start())))
            .toList();
    List<BatchItem<RegisteredWallet>> wallets =
        bank.getBankApi().execute(BankCalls.registerWallets(registrations));
    Account[] accounts = new Account[keys.size()];
    try {
      Arrays.setAll(
          accounts,
          offset -> new Account(wallets.get(offset).requireResult().wallet(), keys.get(offset)));
    } catch (ApiException e) {
      throw new IOException(
          "cannot register the wallets of run '"
              + runId
              + "'; each run on a cluster needs a new run id",
          e);
    }
    List<TransactionRequest> deposits =
        range
            .streamPhones()
            .filter(context.scenario()::isVisitor)
            .mapToObj(
                phone ->
                    TransactionRequest.of(
                        accounts[phone - range.start()].wallet(), getDepositAmount(), "simulation"))
            .toList();
    if (!deposits.isEmpty()) {
      bank.getBankApi().execute(BankCalls.depositBatch(deposits)).forEach(BatchItem::requireResult);
    }
    return accounts;
  }

  private Registration createRegistration(int phone, SigningKey key) {
    String name = context.scenario().isGate(phone) ? "transit" : "phone-" + phone;
    return new Registration("simulation-" + runId + "-" + name, name, WalletKey.of(key));
  }

  /**
   * All gates derive one primary key for their account, so their registrations are repeats of one.
   */
  private SigningKey createKey(int phone) {
    return CrowdCrypto.INSTANCE.importP256Key(
        context.scenario().isGate(phone)
            ? new SecretBytes(Sha256.computeDigest(runId.getBytes(UTF_8)))
            : SecretBytes.generate(random));
  }

  private void installWallet(Phone phone, Account account) throws IOException {
    SigningKey key = account.key();
    if (context.scenario().isGate(phone.getIndex())) {
      key = CrowdCrypto.INSTANCE.importP256Key(SecretBytes.generate(random));
      new TransitAccount(bank).addGate(account.wallet(), phone.getIndex(), key);
    }
    phone.installWallet(key, device -> enrolDevice(phone.getIndex(), account.wallet(), device));
  }

  private void enrolDevice(int phone, WalletId walletId, Device device) throws IOException {
    ApiClient gateways = bank.getWalletApi(phone);
    PayeeCertificate certificate =
        new WalletClient(
                gateways, context.keys().getBankId(), walletId, device.key(), device.clock())
            .execute(WalletCalls::getPayeeCertificate)
            .certificate();
    Wallet wallet = Wallet.create(device, context.keys(), context.currency(), certificate);
    OnlineWallet online = new OnlineWallet(wallet, gateways);
    if (context.scenario().isVisitor(phone)) {
      online.loadAllowance(allowance);
    } else {
      online.synchronize();
    }
  }
}
