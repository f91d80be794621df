package org.offpay.protocol.ticket;

import static org.bouncycastle.util.Arrays.concatenate;

import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.ByteWriter;

/** The public id and the secret key that seal the payment with one serial of one wallet. */
public final class Ticket {
  public static final int ID_LENGTH = 16;

  /** The id, followed by the key. */
  public static final int LENGTH = ID_LENGTH + AesGcm.KEY_LENGTH;

  private final int sealingKeyId;
  private final byte[] encoded;

  /** Copies the ticket that starts at {@code offset} in {@code source}. */
  public Ticket(int sealingKeyId, byte[] source, int offset) {
    Protocol.requireRange("sealing_key_id", sealingKeyId, 0, PacketHeader.TICKET_FLAG - 1);
    Protocol.requireRange("ticket offset", offset, 0, source.length - LENGTH);
    this.sealingKeyId = sealingKeyId;
    this.encoded = Arrays.copyOfRange(source, offset, offset + LENGTH);
  }

  /** Returns the id of the sealing key from which the bank derives this ticket. */
  public int getSealingKeyId() {
    return sealingKeyId;
  }

  /** Returns the id and the secret key. */
  public byte[] exposeBytes() {
    return encoded.clone();
  }

  /**
   * Returns the packet of the encoded {@code signedPayment}. Equal arguments give equal bytes.
   *
   * @param cipher an instance of AES-GCM whose previous message had another key or nonce
   */
  public byte[] sealPayment(
      Cipher cipher,
      byte[] signedPayment,
      ParityHint hint,
      long uploadDeadlineMillis,
      TicketNonce nonce) {
    PacketHeader header =
        new PacketHeader(
            sealingKeyId | PacketHeader.TICKET_FLAG,
            PaymentId.compute(signedPayment, 0),
            PacketHeader.computeDropDay(uploadDeadlineMillis));
    byte[] associatedData = concatenate(header.encode(), Arrays.copyOf(encoded, ID_LENGTH));
    byte[] plaintext =
        new ByteWriter(signedPayment.length + Integer.BYTES)
            .writeBytes(signedPayment)
            .writeInt32(hint.getCode())
            .toBytes();
    AesGcm.initializeCipher(
        cipher,
        Cipher.ENCRYPT_MODE,
        Arrays.copyOfRange(encoded, ID_LENGTH, LENGTH),
        nonce.toBytes(),
        0);
    cipher.updateAAD(associatedData);
    return concatenate(associatedData, nonce.toBytes(), AesGcm.encryptMessage(cipher, plaintext));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Ticket ticket
        && sealingKeyId == ticket.sealingKeyId
        && MessageDigest.isEqual(encoded, ticket.encoded);
  }

  @Override
  public int hashCode() {
    return Pack.bigEndianToInt(encoded, 0);
  }

  @Override
  public String toString() {
    return "Ticket[id=" + ByteText.encodeHex(Arrays.copyOf(encoded, ID_LENGTH)) + "]";
  }
}
