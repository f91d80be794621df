package org.offpay.gateway.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.PacketCrypto;
import org.offpay.gateway.packets.Workers;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.upload.PacketCheck;

/** A gateway's two cores. Work takes virtual time, and packets carry their outcome in clear. */
final class SimulatedCpu implements Workers, PacketCrypto {
  private static final int ID_OFFSET = 8;

  /** What the pipeline estimates for verifying and signing one packet. */
  private static final double ESTIMATED_PACKET_SECONDS = 20e-6;

  private final VirtualScheduler scheduler;
  private final double slowdown;
  private final long[] idleAtNanos = new long[2];

  SimulatedCpu(VirtualScheduler scheduler, int packetsPerSecond) {
    this.scheduler = scheduler;
    slowdown = idleAtNanos.length / ESTIMATED_PACKET_SECONDS / packetsPerSecond;
  }

  /** Returns a packet with a ticket. It is junk if {@code id} is negative. */
  static byte[] createPacket(long id) {
    byte[] packet = new byte[PacketHeader.LENGTH];
    ByteBuffer.wrap(packet).putShort(1, (short) PacketHeader.TICKET_FLAG).putLong(ID_OFFSET, id);
    return packet;
  }

  static long getId(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(ID_OFFSET);
  }

  @Override
  public int getThreadCount() {
    return idleAtNanos.length;
  }

  @Override
  public void queueWork(long estimatedMicros, Runnable work) {
    Arrays.sort(idleAtNanos);
    idleAtNanos[0] =
        Math.max(idleAtNanos[0], scheduler.getNowNanos())
            + (long) (estimatedMicros * 1e3 * slowdown);
    scheduler.scheduleTask(work, idleAtNanos[0] - scheduler.getNowNanos());
  }

  @Override
  public int getPreferredBatchSize() {
    return 1_024;
  }

  @Override
  public PacketCheck[] checkPackets(OnlineKeys keys, List<byte[]> packets) {
    return packets.stream().map(SimulatedCpu::checkPacket).toArray(PacketCheck[]::new);
  }

  @Override
  public byte[] signVerdict(
      BankSigner signer, VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    return Arrays.copyOf(new byte[] {Protocol.VERSION}, Verdict.LENGTH);
  }

  private static PacketCheck checkPacket(byte[] packet) {
    PaymentId paymentId = new PaymentId(Arrays.copyOf(packet, PaymentId.LENGTH));
    byte[] payment = new byte[PaymentLayout.SIGNED_LENGTH];
    ByteBuffer.wrap(payment).putLong(PaymentLayout.SERIAL_OFFSET, getId(packet));
    return getId(packet) < 0
        ? new PacketCheck.Rejected(paymentId, Outcome.TAMPERED, false)
        : new PacketCheck.Verified(paymentId, payment);
  }
}
