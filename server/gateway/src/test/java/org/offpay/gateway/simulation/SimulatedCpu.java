package org.offpay.gateway.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.offpay.crypto.Workers;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.PacketCrypto;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.transport.Scheduler;

/** A gateway's two cores. Work takes virtual time, and packets carry their outcome in clear. */
final class SimulatedCpu implements Workers, PacketCrypto {
  private static final int SHARD_OFFSET = 4;
  private static final int ID_OFFSET = 8;
  private static final int TIME_OFFSET = PaymentId.LENGTH;

  /** What the intake estimates for opening a packet and signing its verdict. */
  private static final double ESTIMATED_PACKET_SECONDS = 20e-6;

  private final Scheduler scheduler;
  private final double slowdown;
  private final long[] idleAtNanos = new long[2];

  SimulatedCpu(Scheduler scheduler, int packetsPerSecond) {
    this.scheduler = scheduler;
    slowdown = idleAtNanos.length / ESTIMATED_PACKET_SECONDS / packetsPerSecond;
  }

  /** Returns a packet with a ticket. It is junk if {@code id} is negative. */
  static byte[] createPacket(long id, int shard) {
    byte[] packet = new byte[PacketHeader.PACKET_LENGTH];
    ByteBuffer.wrap(packet)
        .putShort(1, (short) PacketHeader.TICKET_FLAG)
        .putInt(SHARD_OFFSET, shard)
        .putLong(ID_OFFSET, id);
    return packet;
  }

  /** Returns the id in a packet or in a verdict. */
  static long getId(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(ID_OFFSET);
  }

  /** Returns when the shard settled the payment of {@code verdict}, or 0 for a rejection. */
  static long getDecidedAtMillis(byte[] verdict) {
    return ByteBuffer.wrap(verdict).getLong(TIME_OFFSET);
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
  public boolean verifySignature(OnlineKeys keys, PacketOpening.Opened payment) {
    return true;
  }

  @Override
  public byte[] signVerdict(
      BankSigner signer, VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    byte[] verdict = Arrays.copyOf(subject.toBytes(), Verdict.LENGTH);
    ByteBuffer.wrap(verdict).putLong(TIME_OFFSET, decidedAtMillis);
    return verdict;
  }

  @Override
  public PacketOpening openPacket(OnlineKeys keys, int shardCount, byte[] packet) {
    PaymentId paymentId = new PaymentId(Arrays.copyOf(packet, PaymentId.LENGTH));
    byte[] payment = new byte[PaymentLayout.SIGNED_LENGTH];
    ByteBuffer.wrap(payment)
        .putLong(
            PaymentLayout.PAYER_OFFSET,
            WalletId.of(ByteBuffer.wrap(packet).getInt(SHARD_OFFSET), 1).value())
        .putLong(PaymentLayout.SERIAL_OFFSET, getId(packet));
    return getId(packet) < 0
        ? new PacketCheck.Rejected(paymentId, Outcome.TAMPERED, false)
        : new PacketOpening.Opened(paymentId, payment, ParityHint.EVEN, /* hasTicket= */ true);
  }
}
