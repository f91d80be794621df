package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.WalletSummary.Totals;

/** Random steps of two sellers and three customers, of whom the last spends his money twice. */
class ReconciliationPropertyTest {
  private static final int STEP_COUNT = 200;
  private static final List<String> REQUIRED_CASES =
      List.of(
          "sold",
          "sold and rejected",
          "declined",
          "declined and settled",
          "unscanned and settled",
          "returned");

  @Property(seed = "1", tries = 20, shrinking = ShrinkingMode.OFF)
  void synchronize_afterAnyHistory_agreesWithTheBank(@ForAll long seed) throws IOException {
    try (TestBank bank = new TestBank()) {
      Market market = new Market(bank, new Random(seed));
      for (int step = 0; step < STEP_COUNT; step++) {
        market.runFaultyStep();
      }
      market.synchronizeAll();

      market.phones.forEach(phone -> assertTotalsMatch(bank.ledger, phone.wallet));
      market.attempts.forEach(attempt -> assertFairOutcome(bank.ledger, attempt));
    }
    Statistics.coverage(
        coverage -> REQUIRED_CASES.forEach(name -> coverage.check(name).count(count -> count > 0)));
  }

  private static void assertTotalsMatch(TestLedger ledger, Wallet wallet) {
    WalletId id = wallet.getId();
    WalletSummary summary = wallet.getSummary();
    Predicate<LedgerEvent> isDebit =
        event -> id.equals(event.wallet()) && !id.equals(event.recipient());
    Predicate<LedgerEvent> isCredit =
        event -> !id.equals(event.wallet()) && id.equals(event.recipient());
    assertFinalTotals(
        summary.sent(),
        ledger.sumEvents(EventType.PAYMENT, isDebit),
        ledger.sumEvents(EventType.REFUND, isCredit));
    assertFinalTotals(
        summary.received(),
        ledger.sumEvents(EventType.PAYMENT, isCredit),
        ledger.sumEvents(EventType.REFUND, isDebit));
    if (!wallet.getCertificate().displayName().equals(Market.CHEATER_NAME)) {
      long unsignedAmount =
          summary.allowances().stream().mapToLong(AllowanceRecord::getRemainingAmount).sum();
      assertThat(unsignedAmount + summary.sent().declined())
          .as("escrow")
          .isEqualTo(ledger.getEscrow(id));
      assertThat(summary.sent().rejected()).isZero();
    }
  }

  private static void assertFinalTotals(Totals totals, long settledAmount, long refundedAmount) {
    assertThat(totals)
        .extracting(Totals::pending, Totals::refundDue, Totals::settled, Totals::refunded)
        .containsExactly(0L, 0L, settledAmount, refundedAmount);
  }

  private static void assertFairOutcome(TestLedger ledger, PaymentAttempt attempt) {
    long paidAmount = ledger.sumEvents(EventType.PAYMENT, attempt.record.computeId());
    long refundedAmount = ledger.sumEvents(EventType.REFUND, attempt.record.computeId());
    if (attempt.acceptanceCount > 0) {
      assertThat(attempt.acceptanceCount).isOne();
      assertThat(attempt.wasDeclined).isFalse();
      assertThat(refundedAmount).as("refund of a sale").isZero();
      Statistics.collect(paidAmount > 0 ? "sold" : "sold and rejected");
    } else if (attempt.wasDeclined) {
      assertThat(refundedAmount).as("refund of a decline").isEqualTo(paidAmount);
      Statistics.collect(paidAmount > 0 ? "declined and settled" : "declined");
    } else if (paidAmount > 0) {
      Statistics.collect(refundedAmount > 0 ? "returned" : "unscanned and settled");
    }
  }

  private record Offer(TestPhone seller, PaymentRequest request) {}

  /** One payment, and what its seller was shown. */
  private static final class PaymentAttempt {
    TestPhone customer;
    TestPhone seller;
    PaymentReply reply;
    PaymentRecord record;
    final List<Acknowledgement> acknowledgements = new ArrayList<>();
    int acceptanceCount;
    boolean wasDeclined;
  }

  private static final class Market {
    static final String CHEATER_NAME = "Cheater";
    private static final int SELLER_COUNT = 2;

    final List<TestPhone> phones = new ArrayList<>();
    final List<PaymentAttempt> attempts = new ArrayList<>();
    private final List<CrashingStore> stores = new ArrayList<>();
    private final List<Offer> offers = new ArrayList<>();
    private final TestBank bank;
    private final Random random;

    Market(TestBank bank, Random random) throws IOException {
      this.bank = bank;
      this.random = random;
      for (String name : List.of("Stall", "Shop", "Ann", "Bob", CHEATER_NAME)) {
        CrashingStore store = new CrashingStore(random);
        TestPhone phone = TestPhone.createWithCounter(bank, name, store);
        phone.loadAmount(3_000);
        stores.add(store);
        phones.add(phone);
      }
      addOffer(phones.get(0));
      payOffer(phones.get(SELLER_COUNT));
    }

    void runFaultyStep() {
      setFaults(0.01, random.nextInt(10) == 0);
      try {
        runStep();
      } catch (CrashingStore.CrashException | WalletException | IOException ignored) {
        // A user abandons a step that crashed, was refused or got no answer.
      }
    }

    /**
     * Customers upload in the first round, sellers refund in the second, and the third reads that.
     */
    void synchronizeAll() throws IOException {
      setFaults(0, false);
      for (int round = 0; round < 3; round++) {
        for (TestPhone phone : phones) {
          phone.online.synchronize();
        }
      }
    }

    private void runStep() throws IOException {
      TestPhone seller = phones.get(random.nextInt(SELLER_COUNT));
      TestPhone customer = phones.get(random.nextInt(SELLER_COUNT, phones.size()));
      PaymentAttempt attempt = drawRecent(attempts);
      switch (random.nextInt(26)) {
        case 0, 1, 2, 3 -> addOffer(seller);
        case 4, 5, 6, 7, 8 -> payOffer(customer);
        case 9, 10, 11, 12, 13 -> scanReply(attempt, attempt.reply);
        case 14 ->
            scanReply(
                attempt, attempt.seller.redirectReply(attempt.reply, addOffer(attempt.seller)));
        case 15 -> attempt.acknowledgements.forEach(attempt.customer.wallet::confirmPayment);
        case 16 -> seller.wallet.setPayerLimit(random.nextInt(1_000));
        case 17 -> seller.wallet.findOpenRequestId().ifPresent(seller.wallet::cancelRequest);
        case 18 ->
            attempt.seller.wallet.applyVerdicts(
                List.of(bank.decidePacket(attempt.record.packet())));
        case 19 -> phones.get(phones.size() - 1).resetAllowances();
        case 20 -> customer.loadAmount(500);
        case 21 -> returnUnscanned(seller);
        default -> phones.get(random.nextInt(phones.size())).online.synchronize();
      }
    }

    private PaymentRequest addOffer(TestPhone seller) {
      PaymentRequest request = seller.wallet.requestPayment(100L * random.nextInt(1, 4));
      offers.add(new Offer(seller, request));
      return request;
    }

    private void payOffer(TestPhone customer) {
      Offer offer = drawRecent(offers);
      PaymentAttempt attempt = new PaymentAttempt();
      attempt.customer = customer;
      attempt.seller = offer.seller();
      attempt.reply = customer.wallet.payRequest(offer.request());
      attempt.record = customer.wallet.findPayment(attempt.reply.getRequestId()).orElseThrow();
      if (attempts.stream().noneMatch(other -> other.reply.equals(attempt.reply))
          && attempt.record.awaitsVerdict()) {
        attempts.add(attempt);
      }
    }

    private void scanReply(PaymentAttempt attempt, PaymentReply reply) {
      Acceptance acceptance = attempt.seller.wallet.acceptPayment(reply);
      attempt.acknowledgements.add(acceptance.acknowledgement());
      attempt.acceptanceCount += acceptance.getStatus() == AcceptanceStatus.ACCEPTED ? 1 : 0;
      attempt.wasDeclined |= !acceptance.getStatus().isAccepted();
    }

    private void returnUnscanned(TestPhone seller) throws IOException {
      for (PaymentRecord record : seller.wallet.listPayments(Long.MAX_VALUE, 2)) {
        if (record.isUnscanned() && record.refundedAmount() == 0) {
          seller.online.refundPayment(record.computeId(), record.getPayment().amount());
        }
      }
    }

    private <T> T drawRecent(List<T> items) {
      return items.get(random.nextInt(Math.max(0, items.size() - 4), items.size()));
    }

    private void setFaults(double crashProbability, boolean dropsAnswers) {
      stores.forEach(store -> store.crashProbability = crashProbability);
      bank.setDropsAnswers(dropsAnswers);
    }
  }
}
