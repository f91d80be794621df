package org.offpay.protocol.upload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.ticket.TicketKeys;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketOpening.Opened;

/**
 * Opens and checks packets under one immutable set of the bank's secret keys. Thread-safe.
 *
 * <p>{@link #verifyPacket} runs three stages in the order of their outcomes' precedence: {@link
 * #openPacket}, {@link #verifySignature} and {@link #checkPayee}. A caller that verifies signatures
 * in batches calls the stages itself, in that order.
 */
public final class PacketVerifier {
  /** The result of {@link #findPayer} for a packet whose payer cannot be told from outside. */
  public static final long NO_PAYER = TicketKeys.NO_WALLET;

  private record SealingKey(AgreementKey hpkeKey, TicketKeys ticketKeys) {}

  private final CryptoProvider crypto;
  private final Hpke hpke;
  private final byte[] signedMessagePrefix;
  private final Supplier<Cipher> threadCipher;
  private final Map<Integer, SealingKey> sealingKeysById = new HashMap<>();
  private final Map<Integer, AddressKey> addressKeysByVersion;

  public PacketVerifier(
      CryptoProvider crypto,
      BankId bankId,
      Map<Integer, SecretBytes> sealingSecretsById,
      Map<Integer, AddressKey> addressKeysByVersion) {
    this.crypto = crypto;
    this.hpke = Domain.PACKET.createHpke(bankId);
    this.signedMessagePrefix = Domain.PAYMENT.bindMessage(bankId, new byte[0]);
    this.threadCipher = ThreadLocal.withInitial(crypto::createAesGcmCipher)::get;
    this.addressKeysByVersion = Map.copyOf(addressKeysByVersion);
    sealingSecretsById.forEach(
        (id, secret) ->
            sealingKeysById.put(
                id,
                new SealingKey(
                    crypto.importX25519Key(secret), new TicketKeys(crypto, bankId, id, secret))));
  }

  /** Applies the gateway's rows of the decision table to any bytes. */
  public PacketCheck verifyPacket(byte[] packet) {
    PacketOpening opening = openPacket(packet, 0, packet.length);
    if (!(opening instanceof Opened opened)) {
      return (Rejected) opening;
    }
    return verifySignature(opened) ? checkPayee(opened) : rejectForged(packet, 0, packet.length);
  }

  /**
   * Decrypts any {@code length} bytes from {@code offset}. The result does not share {@code
   * buffer}.
   */
  public PacketOpening openPacket(byte[] buffer, int offset, int length) {
    boolean hasUnknownVersion = length > 0 && buffer[offset] != Protocol.VERSION;
    if (length != PacketHeader.PACKET_LENGTH || hasUnknownVersion) {
      return rejectPacket(buffer, offset, length, Outcome.TAMPERED, hasUnknownVersion);
    }
    SealingKey key = findSealingKey(buffer, offset);
    if (key == null) {
      return rejectPacket(buffer, offset, length, Outcome.TAMPERED, true);
    }
    boolean hasTicket = hasTicket(buffer, offset);
    byte[] plaintext =
        hasTicket
            ? key.ticketKeys().openPacket(buffer, offset)
            : hpke.open(
                key.hpkeKey(),
                Arrays.copyOfRange(buffer, offset, offset + length),
                PacketHeader.LENGTH,
                threadCipher.get());
    Opened opened = plaintext == null ? null : parsePlaintext(plaintext, buffer, offset, hasTicket);
    return opened == null ? rejectPacket(buffer, offset, length, Outcome.TAMPERED, false) : opened;
  }

  /** Returns whether the library accepts the payer's signature. */
  public boolean verifySignature(Opened opened) {
    return crypto.verifyP256(
        opened.getPayerKey(), encodeSignedMessage(opened), opened.getSignature());
  }

  /** Returns the bytes whose SHA-256 the payer signed. */
  public byte[] encodeSignedMessage(Opened opened) {
    byte[] message =
        Arrays.copyOf(signedMessagePrefix, signedMessagePrefix.length + PaymentLayout.BODY_LENGTH);
    System.arraycopy(
        opened.signedPayment(), 0, message, signedMessagePrefix.length, PaymentLayout.BODY_LENGTH);
    return message;
  }

  /** Returns the rejection of a packet whose payer's signature is invalid. */
  public static Rejected rejectForged(byte[] buffer, int offset, int length) {
    return rejectPacket(buffer, offset, length, Outcome.FORGED, false);
  }

  /**
   * Checks the payee address. Its rejection is final for the payment, so verify the signature
   * first.
   */
  public PacketCheck checkPayee(Opened opened) {
    PayeeAddress payee = opened.getPayee();
    if (!verifyAddress(payee)) {
      return new Rejected(
          opened.paymentId(),
          Outcome.UNKNOWN_PAYEE,
          !addressKeysByVersion.containsKey(payee.keyVersion()));
    }
    return new PacketCheck.Verified(opened.paymentId(), opened.signedPayment());
  }

  /** Returns whether one of the bank's address keys issued {@code address}. */
  public boolean verifyAddress(PayeeAddress address) {
    AddressKey addressKey = addressKeysByVersion.get(address.keyVersion());
    return addressKey != null && addressKey.verifyAddress(address);
  }

  /**
   * Returns the wallet id that a packet's ticket id names, at the cost of one AES block. It is not
   * authenticated, but if the packet opens, this is its payer. Returns {@link #NO_PAYER} for HPKE,
   * an unknown key and nearly all random bytes; the rest may name a shard that does not exist.
   */
  public long findPayer(byte[] buffer, int offset, int length) {
    if (length != PacketHeader.PACKET_LENGTH
        || buffer[offset] != Protocol.VERSION
        || !hasTicket(buffer, offset)) {
      return NO_PAYER;
    }
    SealingKey key = findSealingKey(buffer, offset);
    return key == null ? NO_PAYER : key.ticketKeys().findWallet(buffer, offset);
  }

  private @Nullable SealingKey findSealingKey(byte[] buffer, int offset) {
    return sealingKeysById.get(
        PacketHeader.readSealingKeyId(buffer, offset) & ~PacketHeader.TICKET_FLAG);
  }

  private static boolean hasTicket(byte[] buffer, int offset) {
    return (PacketHeader.readSealingKeyId(buffer, offset) & PacketHeader.TICKET_FLAG) != 0;
  }

  /**
   * Returns null unless {@code plaintext} is the payment that the header at {@code offset} names.
   */
  private static @Nullable Opened parsePlaintext(
      byte[] plaintext, byte[] buffer, int offset, boolean hasTicket) {
    byte[] id = Sha256.computeDigest(plaintext, 0, PaymentLayout.BODY_LENGTH);
    ByteBuffer headerId =
        ByteBuffer.wrap(buffer, offset + PacketHeader.PAYMENT_ID_OFFSET, PaymentId.LENGTH);
    if (!Payment.isWellFormed(plaintext) || !headerId.equals(ByteBuffer.wrap(id))) {
      return null;
    }
    ParityHint hint =
        hasTicket
            ? ParityHint.fromCode(Pack.bigEndianToInt(plaintext, PaymentLayout.SIGNED_LENGTH))
            : ParityHint.UNKNOWN;
    return new Opened(
        new PaymentId(id), Arrays.copyOf(plaintext, PaymentLayout.SIGNED_LENGTH), hint, hasTicket);
  }

  private static Rejected rejectPacket(
      byte[] buffer, int offset, int length, Outcome outcome, boolean provisional) {
    return new Rejected(
        new PacketDigest(Sha256.computeDigest(buffer, offset, length)), outcome, provisional);
  }
}
