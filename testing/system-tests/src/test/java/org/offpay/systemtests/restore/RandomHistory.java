package org.offpay.systemtests.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.offpay.api.ApiException;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.policy.LimitProfile;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;

/**
 * Draws the writes of a few customers who pay only each other. They keep little money, so most
 * debits depend on recent credits.
 */
final class RandomHistory {
  enum Operation {
    REGISTER,
    DEPOSIT,
    WITHDRAW,
    TRANSFER,
    CHARGE_BACK,
    LOAD,
    UNLOAD,
    SELL,
    SYNCHRONIZE,
    REFUND,
    DECLINE,
    ADD_DEVICE,
    REVOKE_DEVICE,
    REPLACE_KEY,
    CHANGE_STATUS,
    AMEND,
    CLOSE,
    EXPIRE,
    CHEAT
  }

  private static final List<Operation> WEIGHTED_OPERATIONS =
      Stream.of(
              List.of(Operation.values()),
              Collections.nCopies(6, Operation.SELL),
              Collections.nCopies(4, Operation.REFUND),
              Collections.nCopies(3, Operation.CHEAT),
              Collections.nCopies(2, Operation.LOAD),
              Collections.nCopies(2, Operation.WITHDRAW))
          .flatMap(List::stream)
          .toList();
  private static final int CHEATER_CEILING = 100;

  private final ModelBank bank;
  private final String prefix;
  private final Random random;
  private final List<Customer> customers = new ArrayList<>();
  private final List<ModelPhone> phones = new ArrayList<>();
  private final List<Sale> sales = new ArrayList<>();

  private final Deque<Step> cheatingSteps = new ArrayDeque<>();
  private int nameCount;

  private record Customer(String name, WalletId id, ModelPhone owner, List<ModelPhone> tills) {}

  private record Sale(Customer seller, ModelPhone phone, Payment payment) {}

  private interface Step {
    void runStep() throws IOException;
  }

  RandomHistory(ModelBank bank, String prefix, long seed) {
    this.bank = bank;
    this.prefix = prefix;
    random = new Random(seed);
  }

  List<ModelPhone> listPhones() {
    return phones;
  }

  /** Runs up to {@code maxStepCount} operations, and returns the kinds that were not refused. */
  Set<Operation> runSteps(int maxStepCount) throws IOException {
    Set<Operation> completed = new HashSet<>();
    while (customers.size() < 2) {
      customers.add(createCustomer(1_000));
      pickLast(customers).owner().connectWallet().loadAllowance(AllowanceRequest.of(800));
    }
    for (int remaining = random.nextInt(maxStepCount / 2, maxStepCount);
        remaining > 0;
        remaining--) {
      Operation operation = pickItem(WEIGHTED_OPERATIONS);
      try {
        if (tryOperation(operation, pickItem(customers))) {
          completed.add(operation);
        }
      } catch (WalletException refused) {
        // The phone has nothing to spend.
      } catch (ApiException e) {
        assertThat(e.getProblem().code())
            .as(e.getMessage())
            .isIn("insufficient_funds", "wallet_frozen", "limit_exceeded", "payment_not_eligible");
      }
    }
    return completed;
  }

  /** Delivers the pending packets as a relay would, so that no phone learns a verdict. */
  void deliverPendingPayments() throws IOException {
    for (ModelPhone phone : phones) {
      for (PaymentRecord record : phone.getWallet().listPendingPayments()) {
        TestCluster.waitUntilAsserted(
            () ->
                assertThat(
                        bank.getPublicApi()
                            .execute(PublicCalls.uploadPackets(List.of(record.packet()))))
                    .hasOnlyElementsOfType(UploadResult.Decided.class));
      }
    }
  }

  private boolean tryOperation(Operation operation, Customer customer) throws IOException {
    switch (operation) {
      case REGISTER -> customers.add(createCustomer(100));
      case DEPOSIT ->
          bank.executeRepeatable(
              BankCalls.depositFunds(createTransaction(customer, random.nextInt(1, 300))));
      case WITHDRAW ->
          bank.executeRepeatable(
              BankCalls.withdrawFunds(createTransaction(customer, drawMostOfBalance(customer))));
      case TRANSFER ->
          bank.executeRepeatable(
              BankCalls.transferFunds(createTransfer(customer, pickOther(customer))));
      case CHARGE_BACK -> {
        return !sales.isEmpty() && tryChargeback(pickItem(sales));
      }
      case LOAD ->
          customer
              .owner()
              .connectWallet()
              .loadAllowance(AllowanceRequest.of(drawMostOfBalance(customer)));
      case UNLOAD -> {
        return !customer.owner().connectWallet().unloadAllowances().isEmpty();
      }
      case SELL ->
          sellTo(customer.owner().getWallet(), pickOther(customer), random.nextInt(1, 120));
      case SYNCHRONIZE -> pickPhone(customer).synchronizeWallet();
      case REFUND -> {
        return !sales.isEmpty() && tryRefund(pickItem(sales));
      }
      case DECLINE -> {
        return tryDecline(customer, pickOther(customer));
      }
      case ADD_DEVICE -> addTill(customer);
      case REVOKE_DEVICE -> {
        return tryRevokeTill(customer);
      }
      case REPLACE_KEY -> {
        bank.executeRepeatable(
            BankCalls.replaceKey(
                customer.id(),
                new KeyReplacement(bank.readWallet(customer.id()).keyVersion(), null)));
        customer.owner().enrolNewKey();
      }
      case CHANGE_STATUS ->
          bank.changeStatus(
              customer.id(), isActive(customer) ? AccountStatus.FROZEN : AccountStatus.ACTIVE);
      case AMEND -> amendWallet(customer);
      case CLOSE -> closeLargeAccount();
      case EXPIRE -> sellUnderShortAllowance(customer);
      case CHEAT -> {
        if (cheatingSteps.isEmpty()) {
          planCheating(customer, pickOther(customer));
        }
        cheatingSteps.remove().runStep();
        return cheatingSteps.isEmpty();
      }
    }
    return true;
  }

  private Customer createCustomer(long deposit) throws IOException {
    String name = createName();
    WalletId id = bank.registerWallet(name);
    Customer customer = new Customer(name, id, new ModelPhone(bank, id, null), new ArrayList<>());
    phones.add(customer.owner());
    bank.executeRepeatable(BankCalls.depositFunds(createTransaction(customer, deposit)));
    if (random.nextBoolean()) {
      addTill(customer);
    }
    return customer;
  }

  private void amendWallet(Customer customer) throws IOException {
    AmendmentRequest amendment =
        new AmendmentRequest(
            null,
            customer.name(),
            createName(),
            createName(),
            random.nextBoolean() ? ModelBank.PROFILE : LimitProfile.DEFAULT_NAME,
            null);
    bank.amendWallet(
        timeMillis -> BankCalls.amendWallet(amendment.withAppliedAtMillis(timeMillis)));
  }

  /** Its deposit and its sweep each need a second person. */
  private void closeLargeAccount() throws IOException {
    WalletId wallet = bank.registerWallet(createName());
    bank.executeRepeatable(
        BankCalls.depositFunds(
            TransactionRequest.of(wallet, ModelBank.APPROVAL_THRESHOLD + 1, "large")));
    for (boolean isBlocked : List.of(random.nextBoolean(), random.nextBoolean())) {
      String reference = createName();
      bank.amendWallet(
          timeMillis ->
              BankCalls.changeSalesBlock(
                  wallet, new SalesBlockChange(isBlocked, reference, timeMillis)));
    }
    bank.closeWallet(wallet);
  }

  private void addTill(Customer customer) throws IOException {
    String name = createName();
    bank.executeRepeatable(
        BankCalls.addDevice(customer.id(), new DeviceRegistration(name, true, null)));
    customer.tills().add(new ModelPhone(bank, customer.id(), name));
    phones.add(pickLast(customer.tills()));
  }

  private boolean tryRevokeTill(Customer customer) throws IOException {
    if (customer.tills().isEmpty()) {
      return false;
    }
    // Only a phone that has seen a revoked device's refunds can repeat them.
    customer.owner().synchronizeWallet();
    customer.tills().remove(0).revokeDevice();
    return true;
  }

  private Sale sellTo(Wallet payer, Customer seller, long amount) {
    ModelPhone phone = pickPhone(seller);
    Acceptance acceptance =
        phone.getWallet().acceptPayment(payer.payRequest(phone.getWallet().requestPayment(amount)));
    // A frozen payer's allowance is on the deny list, and a declined payment is not uploaded.
    payer.confirmPayment(acceptance.acknowledgement());
    sales.add(new Sale(seller, phone, acceptance.payment()));
    return pickLast(sales);
  }

  private boolean tryRefund(Sale sale) throws IOException {
    if (sale.phone().isRevoked()) {
      return false;
    }
    sale.phone().synchronizeWallet();

    pickItem(List.of(sale.phone(), sale.seller().owner()))
        .connectWallet()
        .refundPayment(
            RefundRequest.of(sale.payment(), random.nextLong(1, sale.payment().amount() / 2 + 2)));
    return true;
  }

  private boolean tryChargeback(Sale sale) throws IOException {
    if (sale.phone().isRevoked()) {
      return false;
    }
    sale.phone().synchronizeWallet();
    bank.executeRepeatable(
        BankCalls.chargeBack(
            ChargebackRequest.of(
                sale.payment(),
                random.nextLong(1, sale.payment().amount() / 2 + 2),
                createName())));
    // A phone that has seen the chargeback must not repeat it as its own refund.
    sale.phone().synchronizeWallet();
    return true;
  }

  private TransferRequest createTransfer(Customer sender, Customer recipient) throws IOException {
    long amount = drawMostOfBalance(sender);
    return random.nextBoolean()
        ? TransferRequest.of(sender.id(), recipient.id(), amount, createName())
        : new TransferRequest(
            null, sender.name(), null, recipient.name(), amount, createName(), null);
  }

  private boolean tryDecline(Customer payer, Customer seller) throws IOException {
    if (!isActive(seller)) {
      return false;
    }
    ModelPhone phone = pickPhone(seller);
    PaymentRequest request = phone.getWallet().requestPayment(random.nextInt(1, 50));
    PaymentReply reply = payer.owner().getWallet().payRequest(request);
    phone.getWallet().cancelRequest(request.terms().requestId());
    phone.getWallet().acceptPayment(reply);
    payer.owner().synchronizeWallet();
    phone.synchronizeWallet();
    return true;
  }

  /** The allowance is released, and retires, within seconds. */
  private void sellUnderShortAllowance(Customer seller) throws IOException {
    ModelPhone payer = createCustomer(100).owner();
    payer.connectWallet().loadAllowance(new AllowanceRequest(100, null, 2_000L, 0L, null));
    sellTo(payer.getWallet(), seller, random.nextInt(1, 100)).phone().synchronizeWallet();
    payer.synchronizeWallet();
  }

  /** The steps are spread over the history, so that the backup can end between any two. */
  private void planCheating(Customer seller, Customer victim) throws IOException {
    ModelPhone cheater = createCustomer(CHEATER_CEILING).owner();
    cheater.connectWallet().loadAllowance(AllowanceRequest.of(CHEATER_CEILING));
    Wallet clone = cheater.cloneWallet();
    if (random.nextBoolean()) {
      // Skipping the serial makes the second payment an overspend instead of a conflict.
      clone.payRequest(victim.owner().getWallet().requestPayment(1));
    }
    cheatingSteps.add(
        () ->
            sellTo(cheater.getWallet(), seller, random.nextInt(51, CHEATER_CEILING))
                .phone()
                .synchronizeWallet());
    cheatingSteps.add(
        () -> {
          Sale rejected = sellTo(clone, victim, random.nextInt(51, CHEATER_CEILING));
          rejected.phone().synchronizeWallet();
          SignedPayment signed =
              rejected
                  .phone()
                  .getWallet()
                  .findPayment(rejected.payment().computeId())
                  .orElseThrow()
                  .signedPayment();
          if (random.nextInt(4) > 0) {
            bank.executeRepeatable(BankCalls.compensatePayee(signed));
          }
        });
    if (random.nextBoolean()) {
      cheatingSteps.remove().runStep();
    } else {
      cheatingSteps.addFirst(() -> {});
    }
  }

  private TransactionRequest createTransaction(Customer customer, long amount) {
    return random.nextBoolean()
        ? TransactionRequest.of(customer.id(), amount, createName())
        : new TransactionRequest(null, customer.name(), amount, createName());
  }

  private long drawMostOfBalance(Customer customer) throws IOException {
    long balance = bank.readWallet(customer.id()).funds().balance();
    return Math.max(1, balance - random.nextLong(balance / 4 + 1));
  }

  private boolean isActive(Customer customer) throws IOException {
    return bank.readWallet(customer.id()).status() == AccountStatus.ACTIVE;
  }

  private Customer pickOther(Customer customer) {
    return pickItem(customers.stream().filter(other -> !other.equals(customer)).toList());
  }

  private ModelPhone pickPhone(Customer customer) {
    return pickItem(Stream.concat(Stream.of(customer.owner()), customer.tills().stream()).toList());
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static <T> T pickLast(List<T> items) {
    return items.get(items.size() - 1);
  }

  private String createName() {
    return prefix + nameCount++;
  }
}
