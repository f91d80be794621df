package org.offpay.simulator.phone;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.relay.Contact;
import org.offpay.relay.link.Fragmenter;
import org.offpay.simulator.phone.Turn.Kind;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.RelayBehavior;

/**
 * One phone's part in an encounter: the sale, if any, then a relay contact. The two sides share
 * nothing but {@link Turn}s, so they run alike in one process and in two.
 */
public final class EncounterSide {
  private final Phone phone;
  private final Encounter encounter;
  private final @Nullable Sale sale;
  private @Nullable Contact contact;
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
              getSale()
                  .payRequest(turn.decodeMessage(PaymentRequest.class))
                  .orElseGet(this::initiateContact);
          case REPLY -> getSale().acceptPayment(turn.decodeMessage(PaymentReply.class));
          case ACKNOWLEDGEMENT ->
              getSale()
                  .confirmPayment(turn.decodeMessage(Acknowledgement.class))
                  .orElseGet(this::initiateContact);
          case RELAY_FRAMES ->
              receiveFrames(turn) ? sendFrames() : new Turn(Kind.FINAL_RELAY_FRAMES, List.of());
          case FINAL_RELAY_FRAMES -> {
            receiveFrames(turn);
            yield null;
          }
        };
    return answer == null ? null : countTurn(answer);
  }

  /** Called after the final turn, on both sides. */
  public void finishEncounter() {
    requireNonNull(contact).close();
    phone
        .getContext()
        .metrics()
        .addToCounter(Counter.DENY_LIST_RADIO_BYTES, contact.getDenyListByteCount());
    phone.deliverVerdicts();
  }

  private Sale getSale() {
    return requireNonNull(sale);
  }

  private Turn initiateContact() {
    contact = phone.openContactRelay().initiateContact(getPeerId(), encounter.mtu());
    return sendFrames();
  }

  /** Returns false if the relay refused a frame. */
  private boolean receiveFrames(Turn turn) {
    if (contact == null) {
      contact = phone.openContactRelay().acceptContact(getPeerId(), encounter.mtu());
    }
    contactByteCount += turn.countRadioBytes(encounter.mtu());
    try {
      for (byte[] frame : turn.frames()) {
        contact.acceptFrame(frame);
      }
      return true;
    } catch (IOException e) {
      incrementCounter(Counter.FAILED_CONTACTS);
      return false;
    }
  }

  private Turn sendFrames() {
    Contact sender = requireNonNull(contact);
    List<byte[]> frames = new ArrayList<>();
    for (byte[] frame = sender.pollFrame(); frame != null; frame = sender.pollFrame()) {
      contactByteCount += frame.length + Fragmenter.FRAME_OVERHEAD;
      if (contactByteCount > encounter.maxByteCount()) {
        incrementCounter(Counter.CUT_CONTACTS);
        return new Turn(Kind.FINAL_RELAY_FRAMES, frames);
      }
      frames.add(phone.transmitFrame(frame));
    }
    // After a corrupted length prefix both sides wait for bytes, until a real link would time out.
    return new Turn(
        sender.isFinished() || frames.isEmpty() ? Kind.FINAL_RELAY_FRAMES : Kind.RELAY_FRAMES,
        frames);
  }

  private String getPeerId() {
    int peer = encounter.getPeer(phone.getIndex());
    return phone.getContext().scenario().getBehavior(peer) == RelayBehavior.FLOOD
        ? peer + "/" + encounter.id()
        : Integer.toString(peer);
  }

  private Turn countTurn(Turn turn) {
    phone.addRadioBytes(turn.countRadioBytes(encounter.mtu()));
    return turn;
  }

  private void incrementCounter(Counter counter) {
    phone.getContext().metrics().incrementCounter(counter);
  }
}
