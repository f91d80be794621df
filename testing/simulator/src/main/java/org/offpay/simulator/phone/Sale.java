package org.offpay.simulator.phone;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.simulator.phone.Turn.Kind;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.Metrics;
import org.offpay.simulator.schedule.Draw;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;

/**
 * One phone's part in a payment. After a kill on either side, the two start again from the request.
 */
final class Sale {
  private static final int MAX_KILL_COUNT = 3;
  private static final Turn RETRY = new Turn(Kind.RETRY, List.of());

  private final Phone phone;
  private final Encounter encounter;
  private final WalletApp app;
  private final Scenario scenario;
  private final Metrics metrics;
  private final SplittableRandom random;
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

  Turn requestPayment() {
    String order = Long.toString(encounter.id());
    // The payer needs the same request to repeat his reply, even if it is already decided.
    return runStep(
            wallet ->
                wallet
                    .findOrderRequest(order)
                    .orElseGet(() -> wallet.requestPayment(encounter.amount(), order)))
        .map(request -> Turn.ofMessage(Kind.REQUEST, request))
        .orElseGet(this::requestPayment);
  }

  /** Returns the payer's answer, or nothing if the sale is over. */
  Optional<Turn> payRequest(PaymentRequest request) {
    try {
      return Optional.of(
          runStep(wallet -> wallet.payRequest(request))
              .map(reply -> Turn.ofMessage(Kind.REPLY, reply))
              .orElse(RETRY));
    } catch (WalletException e) {
      // A conflict means that the app stored the seller's decline just before it was killed.
      if (e.getCode() == WalletException.Code.NO_USABLE_ALLOWANCE
          || e.getCode() == WalletException.Code.REQUEST_CONFLICT) {
        metrics.incrementCounter(Counter.REFUSED_SALES);
      } else if (e.getCode() != WalletException.Code.ALREADY_PAID) {
        throw e;
      }
      return Optional.empty();
    }
  }

  Turn acceptPayment(PaymentReply reply) {
    phone.findRelayedDenyList().ifPresent(app.getWallet()::addDenyList);
    Optional<Acceptance> acceptance = runStep(wallet -> wallet.acceptPayment(reply));
    if (acceptance.isEmpty()) {
      return requestPayment();
    }
    if (acceptance.get().getStatus().isAccepted() && !isAcceptanceRecorded) {
      recordAcceptance(acceptance.get().payment());
    }
    return Turn.ofMessage(Kind.ACKNOWLEDGEMENT, acceptance.get().acknowledgement());
  }

  /** Returns the payer's answer, or nothing if the sale is over. */
  Optional<Turn> confirmPayment(Acknowledgement acknowledgement) {
    Optional<PaymentRecord> record = runStep(wallet -> wallet.confirmPayment(acknowledgement));
    if (record.isEmpty()) {
      return Optional.of(RETRY);
    }
    if (record.get().state().isPending()) {
      phone.addOwnPacket(record.get().packet());
    } else {
      metrics.incrementCounter(Counter.REFUSED_SALES);
      phone.synchronizeOwnPackets();
    }
    return Optional.empty();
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
