package org.offpay.bench.history;

import static java.util.Objects.requireNonNull;

import org.offpay.bench.plan.Plan;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.VerdictSubject;

/** The bytes of every packet of a plan. */
public final class PacketStore {
  private final Plan plan;
  private final RecordArray packets;
  private final short[] lengths;

  PacketStore(Plan plan) {
    this.plan = plan;
    packets = new RecordArray(plan.getPacketCount(), PacketHeader.PACKET_LENGTH);
    lengths = new short[plan.getPacketCount()];
  }

  public void putPacket(int packet, byte[] bytes) {
    packets.write(packet, bytes);
    lengths[packet] = (short) bytes.length;
  }

  public byte[] getPacket(int packet) {
    return packets.read(packet, lengths[packet]);
  }

  /** Returns the id of an intact payment. */
  public PaymentId getPaymentId(int payment) {
    return requireNonNull(PacketHeader.tryParse(getFirstPacket(payment))).paymentId();
  }

  /** Returns what the verdicts on a payment must name. */
  public VerdictSubject getSubject(int payment) {
    return plan.payments().getKind(payment).isIntact()
        ? getPaymentId(payment)
        : PacketDigest.compute(getFirstPacket(payment));
  }

  private byte[] getFirstPacket(int payment) {
    return getPacket(plan.firstPackets()[payment]);
  }
}
