package org.offpay.simulator.phone;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.radio.PurchaseListener;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.Radio;
import org.offpay.radio.SaleTerms;
import org.offpay.radio.SellerListener;
import org.offpay.simulator.phone.Turn.Kind;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.Metrics;
import org.offpay.simulator.schedule.Draw;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;

/**
 * One phone's part in a payment. After a kill on either side, the two start again from the request.
 */
final class Sale implements SellerListener, PurchaseListener {
  private static final int MAX_KILL_COUNT = 3;
  private static final Turn RETRY = new Turn(Kind.RETRY, List.of());

  private final Phone phone;
  private final Encounter encounter;
  private final WalletApp app;
  private final Scenario scenario;
  private final Metrics metrics;
  private final SplittableRandom random;
  private @Nullable EncounterRadio radio;
  private @Nullable Acceptance acceptance;
  private @Nullable PurchaseResult result;
  private int killCount;
  private boolean isAcceptanceRecorded;

  Sale(Phone phone, Encounter encounter) {
    this.phone = phone;
    this.encounter = encounter;
    app = phone.selectApp();
    scenario = phone.getContext().scenario();
    metrics = phone.getContext().metrics();
    random = Draw.KILL.createRandom(scenario.activity().seed(), encounter.id(), phone.getIndex());
  }

  /** Starts the seller's radio, and returns the code on her screen. */
  Turn requestPayment() {
    String order = Long.toString(encounter.id());
    // The payer needs the same request to repeat his reply, even if it is already decided.
    Optional<PaymentRequest> request =
        runStep(
            wallet ->
                wallet
                    .findOrderRequest(order)
                    .orElseGet(() -> wallet.requestPayment(encounter.amount(), order)));
    if (request.isEmpty()) {
      return requestPayment();
    }
    phone.findRelayedDenyList().ifPresent(app.getWallet()::addDenyList);
    restartRadio().getRadio().startSelling(SaleTerms.forRequest(request.get()), this);
    return new Turn(Kind.REQUEST, List.of(request.get().encode()));
  }

  Turn answerBuyer(List<byte[]> frames) {
    Optional<Turn> answer = exchangeFrames(frames);
    if (answer.isEmpty()) {
      return requestPayment();
    }
    if (acceptance != null && acceptance.getStatus().isAccepted() && !isAcceptanceRecorded) {
      recordAcceptance(acceptance.payment());
    }
    return answer.get();
  }

  /** Scans the seller's code. Returns the payer's first turn, or nothing if the sale is over. */
  Optional<Turn> startPurchase(byte[] code) {
    restartRadio()
        .getRadio()
        .startPurchase(PeerMessage.decode(code), Radio.DEFAULT_PURCHASE_TIMEOUT, this);
    return answerSeller(List.of());
  }

  /** Returns the payer's answer, or nothing if the sale is over. */
  Optional<Turn> answerSeller(List<byte[]> frames) {
    Optional<Turn> answer = exchangeFrames(frames);
    if (answer.isEmpty()) {
      return Optional.of(RETRY);
    }
    if (result == null) {
      return answer;
    }
    recordPurchase(result);
    return Optional.empty();
  }

  @Override
  public void onPayment(Acceptance newAcceptance, SaleResult saleResult) {
    acceptance = newAcceptance;
  }

  @Override
  public void onOffer(Offer offer) {
    offer.confirm();
  }

  @Override
  public void onResult(PurchaseResult newResult) {
    result = newResult;
  }

  private EncounterRadio restartRadio() {
    acceptance = null;
    result = null;
    radio = new EncounterRadio(phone, app.getWallet(), encounter);
    return radio;
  }

  private Optional<Turn> exchangeFrames(List<byte[]> frames) {
    return runStep(wallet -> requireNonNull(radio).exchangeFrames(frames, Integer.MAX_VALUE))
        .map(answer -> new Turn(Kind.SALE_FRAMES, answer));
  }

  private void recordPurchase(PurchaseResult finished) {
    switch (finished.status()) {
      case PAID, EARLIER_PAYMENT_CONFIRMED, DECLINED -> {
        PaymentRecord payment = requireNonNull(finished.payment());
        if (payment.state().isPending()) {
          phone.addOwnPacket(payment.packet());
        } else {
          metrics.incrementCounter(Counter.REFUSED_SALES);
          phone.synchronizeOwnPackets();
        }
      }
      default -> {
        WalletException.Code code =
            finished.cause() instanceof WalletException refusal ? refusal.getCode() : null;
        // A conflict means that the app stored the seller's decline just before it was killed.
        if (code == WalletException.Code.NO_USABLE_ALLOWANCE
            || code == WalletException.Code.REQUEST_CONFLICT) {
          metrics.incrementCounter(Counter.REFUSED_SALES);
        } else if (code != WalletException.Code.ALREADY_PAID) {
          throw new IllegalStateException(
              "sale " + encounter.id() + " ended as " + finished.status(), finished.cause());
        }
      }
    }
  }

  private void recordAcceptance(Payment payment) {
    isAcceptanceRecorded = true;
    PaymentId paymentId = payment.computeId();
    byte[] packet = app.getWallet().findPayment(paymentId).orElseThrow().packet();
    phone.addOwnPacket(packet);
    if (requireNonNull(PacketHeader.tryParse(packet)).hasTicket()) {
      metrics.incrementCounter(Counter.TICKET_SALES);
    }
    metrics.recordAcceptance(paymentId, encounter.timeSeconds());
    metrics.incrementCounter(Counter.ACCEPTED_SALES);
    if (scenario.isGate(phone.getIndex())) {
      metrics.incrementCounter(Counter.TRANSIT_SALES);
    }
    if (scenario.isCloned(encounter.responder())) {
      phone.addClonedPayer(payment.payer());
    }
  }

  /** Returns the result of {@code step}, or nothing if the app was killed during it. */
  private <T> Optional<T> runStep(Function<Wallet, T> step) {
    if (killCount == MAX_KILL_COUNT || random.nextDouble() >= scenario.faults().killedSteps()) {
      return Optional.of(step.apply(app.getWallet()));
    }
    killCount++;
    metrics.incrementCounter(Counter.KILLED_APPS);
    app.killDuringStep(step, random);
    phone.restartRelay();
    return Optional.empty();
  }
}
