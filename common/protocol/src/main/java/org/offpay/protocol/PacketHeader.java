package org.offpay.protocol;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.encoding.ByteReader;

/**
 * The clear start of a packet. Only the bank can authenticate it, so relays identify packets by
 * {@link PacketDigest}. Packets themselves are plain byte arrays of {@link #PACKET_LENGTH}.
 *
 * @param sealingKeyId includes {@link #TICKET_FLAG} if a ticket of that key seals the packet
 * @param dropDay days since the Unix epoch; relays may drop the packet once that day has begun
 */
public record PacketHeader(int sealingKeyId, PaymentId paymentId, int dropDay) {
  /** The bit of {@code sealingKeyId} that distinguishes a ticket from HPKE. */
  public static final int TICKET_FLAG = 0x8000;

  public static final int PAYMENT_ID_OFFSET = 3;
  public static final int LENGTH = 39;
  public static final int PACKET_LENGTH =
      LENGTH + Hpke.OVERHEAD_LENGTH + PaymentLayout.SIGNED_LENGTH;

  private static final long MILLIS_PER_DAY = TimeUnit.DAYS.toMillis(1);

  /** Returns the header of {@code packet}, or null if its length or version is wrong. */
  public static @Nullable PacketHeader tryParse(byte[] packet) {
    if (packet.length != PACKET_LENGTH || packet[0] != Protocol.VERSION) {
      return null;
    }
    return ByteReader.parseMessage(
        "packet header",
        Arrays.copyOfRange(packet, 1, LENGTH),
        reader ->
            new PacketHeader(
                reader.readUint16(),
                new PaymentId(reader.readBytes(PaymentId.LENGTH)),
                reader.readInt32()));
  }

  /** Returns the {@code sealingKeyId} of the packet that starts at {@code offset}. */
  public static int readSealingKeyId(byte[] source, int offset) {
    return Pack.bigEndianToShort(source, offset + 1) & 0xffff;
  }

  /** Rounds an upload deadline up to a whole day, so that it does not identify the allowance. */
  public static int computeDropDay(long uploadDeadlineMillis) {
    return (int) Math.min(Integer.MAX_VALUE, -Math.floorDiv(-uploadDeadlineMillis, MILLIS_PER_DAY));
  }

  public boolean hasTicket() {
    return (sealingKeyId & TICKET_FLAG) != 0;
  }

  public long getDropAtMillis() {
    return dropDay * MILLIS_PER_DAY;
  }

  public byte[] encode() {
    return Protocol.startMessage(LENGTH)
        .writeUint16(sealingKeyId)
        .writeBytes(paymentId)
        .writeInt32(dropDay)
        .toBytes();
  }
}
