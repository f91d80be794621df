package org.offpay.simulator.phone;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RelaySchedule;
import org.offpay.simulator.phone.Turn.Kind;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.schedule.Encounter;

/**
 * One phone's part in an encounter: the sale, if any, then a relay contact. The two sides share
 * nothing but {@link Turn}s, so they run alike in one process and in two.
 */
public final class EncounterSide {
  private static final RelaySchedule SCHEDULE = RelaySchedule.BATTERY;

  private final Phone phone;
  private final Encounter encounter;
  private final @Nullable Sale sale;
  private @Nullable EncounterRadio relayRadio;
  private int contactByteCount;

  public EncounterSide(Phone phone, Encounter encounter) {
    this.phone = phone;
    this.encounter = encounter;
    phone.advanceClock(encounter.timeSeconds());
    sale = encounter.isSale() ? new Sale(phone, encounter) : null;
  }

  /** Returns the initiator's first turn. */
  public Turn startEncounter() {
    incrementCounter(Counter.ENCOUNTERS);
    return countTurn(sale == null ? initiateContact() : sale.requestPayment());
  }

  /** Returns the answer to {@code turn}, or null if it is final. */
  public @Nullable Turn answerTurn(Turn turn) {
    Turn answer =
        switch (countTurn(turn).kind()) {
          case RETRY -> getSale().requestPayment();
          case REQUEST ->
              getSale().startPurchase(turn.frames().get(0)).orElseGet(this::initiateContact);
          case SALE_FRAMES ->
              phone.getIndex() == encounter.initiator()
                  ? getSale().answerBuyer(turn.frames())
                  : getSale().answerSeller(turn.frames()).orElseGet(this::initiateContact);
          case RELAY_FRAMES -> answerContact(turn);
          case FINAL_RELAY_FRAMES -> {
            exchangeFrames(turn.frames(), 0);
            yield null;
          }
        };
    return answer == null ? null : countTurn(answer);
  }

  /** Called after the final turn, on both sides. */
  public void finishEncounter() {
    requireNonNull(relayRadio).endEncounter();
    phone.deliverVerdicts();
  }

  private Sale getSale() {
    return requireNonNull(sale);
  }

  private Turn initiateContact() {
    startRelaying().finishScan(SCHEDULE);
    return answerContact(new Turn(Kind.RELAY_FRAMES, List.of()));
  }

  private EncounterRadio startRelaying() {
    relayRadio = new EncounterRadio(phone, phone.getPrimaryWallet(), encounter);
    relayRadio.getRadio().startRelaying(SCHEDULE);
    return relayRadio;
  }

  private Turn answerContact(Turn received) {
    contactByteCount += received.countRadioBytes();
    List<byte[]> frames =
        exchangeFrames(received.frames(), encounter.maxByteCount() - contactByteCount);
    boolean isCut = requireNonNull(relayRadio).isCut();
    if (isCut) {
      incrementCounter(Counter.CUT_CONTACTS);
    }
    // After a damaged length prefix both sides wait for bytes, until a real link would time out.
    Turn answer =
        new Turn(
            isCut || frames.isEmpty() ? Kind.FINAL_RELAY_FRAMES : Kind.RELAY_FRAMES,
            frames.stream().map(phone::transmitFrame).toList());
    contactByteCount += answer.countRadioBytes();
    return answer;
  }

  private List<byte[]> exchangeFrames(List<byte[]> frames, int maxByteCount) {
    return (relayRadio == null ? startRelaying() : relayRadio).exchangeFrames(frames, maxByteCount);
  }

  private Turn countTurn(Turn turn) {
    phone.addRadioBytes(turn.countRadioBytes());
    return turn;
  }

  private void incrementCounter(Counter counter) {
    phone.getContext().metrics().incrementCounter(counter);
  }
}
