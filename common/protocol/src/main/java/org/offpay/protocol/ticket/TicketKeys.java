package org.offpay.protocol.ticket;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.TicketCertificate;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.BlockCipher;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;

/**
 * The two AES keys that the bank derives from a sealing key's secret, to issue tickets and to open
 * their packets. Thread-safe.
 */
public final class TicketKeys {
  /** The result of {@link #findWallet} for an id that no ticket has. No wallet has this id. */
  public static final long NO_WALLET = -1;

  /** No serial is longer, so only 1 of 2,048 random ids reaches AES-GCM and its slow exception. */
  private static final int SERIAL_BIT_COUNT = 53;

  private static final int BLOCK_LENGTH = 16;
  private static final int ID_OFFSET = PacketHeader.LENGTH;
  private static final int NONCE_OFFSET = ID_OFFSET + Ticket.ID_LENGTH;
  private static final int CIPHERTEXT_OFFSET = NONCE_OFFSET + TicketNonce.LENGTH;

  private final int sealingKeyId;
  private final Supplier<ThreadCiphers> threadCiphers;

  public TicketKeys(
      CryptoProvider crypto, BankId bankId, int sealingKeyId, SecretBytes sealingSecret) {
    byte[] idKey = Domain.TICKET_ID_KEY.deriveKey(bankId, sealingSecret);
    byte[] derivationKey = Domain.TICKET_DERIVATION_KEY.deriveKey(bankId, sealingSecret);
    this.sealingKeyId = sealingKeyId;
    this.threadCiphers =
        ThreadLocal.withInitial(() -> new ThreadCiphers(crypto, idKey, derivationKey))::get;
  }

  public int getSealingKeyId() {
    return sealingKeyId;
  }

  public Ticket issueTicket(WalletId wallet, long serial) {
    return new Ticket(sealingKeyId, encodeTickets(wallet, serial, 1), 0);
  }

  /** Returns a ticket for each serial of {@code allowance}. Equal arguments give equal bytes. */
  public TicketBook issueBook(Allowance allowance, BankSigner signer) {
    byte[] tickets =
        encodeTickets(allowance.wallet(), allowance.firstSerial(), allowance.serialCount());
    TicketCertificate certificate =
        signer.signTicketCertificate(
            allowance, sealingKeyId, new TicketTree(allowance.id(), tickets).getRoot());
    return new TicketBook(
        sealingKeyId, tickets, certificate.signingKeyId(), certificate.signature());
  }

  /**
   * Returns the wallet id in the ticket id of the packet at {@code offset}, or {@link #NO_WALLET}.
   * The result is not authenticated.
   */
  public long findWallet(byte[] source, int offset) {
    ThreadCiphers ciphers = threadCiphers.get();
    return ciphers.decryptId(source, offset + ID_OFFSET)
        ? Pack.bigEndianToLong(ciphers.walletAndSerial, 0)
        : NO_WALLET;
  }

  /**
   * Returns the signed payment and the hint in the packet at {@code offset}. Returns null unless
   * the ticket of that payment's wallet and serial sealed it.
   */
  public byte @Nullable [] openPacket(byte[] source, int offset) {
    ThreadCiphers ciphers = threadCiphers.get();
    if (!ciphers.decryptId(source, offset + ID_OFFSET)) {
      return null;
    }
    ciphers.keyDerivation.transformBlocks(source, offset + ID_OFFSET, ciphers.ticketKey);
    AesGcm.initializeCipher(
        ciphers.packetDecryption,
        Cipher.DECRYPT_MODE,
        ciphers.ticketKey,
        source,
        offset + NONCE_OFFSET);
    ciphers.packetDecryption.updateAAD(source, offset, NONCE_OFFSET);
    byte[] plaintext =
        AesGcm.decryptMessage(
            ciphers.packetDecryption,
            source,
            offset + CIPHERTEXT_OFFSET,
            PacketHeader.PACKET_LENGTH - CIPHERTEXT_OFFSET);
    return plaintext != null && matchesPayment(ciphers.walletAndSerial, plaintext)
        ? plaintext
        : null;
  }

  private static boolean matchesPayment(byte[] walletAndSerial, byte[] payment) {
    long wallet = Pack.bigEndianToLong(walletAndSerial, 0);
    long serial = Pack.bigEndianToLong(walletAndSerial, Long.BYTES);
    return wallet == Pack.bigEndianToLong(payment, PaymentLayout.PAYER_OFFSET)
        && serial == Pack.bigEndianToLong(payment, PaymentLayout.SERIAL_OFFSET);
  }

  private byte[] encodeTickets(WalletId wallet, long firstSerial, int count) {
    Protocol.requireRange("first_serial", firstSerial, 0, (1L << SERIAL_BIT_COUNT) - count);
    ByteBuffer blocks = ByteBuffer.allocate(count * BLOCK_LENGTH);
    for (int index = 0; index < count; index++) {
      blocks.putLong(wallet.value()).putLong(firstSerial + index);
    }
    ThreadCiphers ciphers = threadCiphers.get();
    byte[] ids = new byte[count * BLOCK_LENGTH];
    byte[] keys = new byte[count * BLOCK_LENGTH];
    ciphers.idEncryption.transformBlocks(blocks.array(), 0, ids);
    ciphers.keyDerivation.transformBlocks(ids, 0, keys);
    ByteBuffer tickets = ByteBuffer.allocate(count * Ticket.LENGTH);
    for (int offset = 0; offset < ids.length; offset += BLOCK_LENGTH) {
      tickets.put(ids, offset, BLOCK_LENGTH).put(keys, offset, BLOCK_LENGTH);
    }
    return tickets.array();
  }

  /** The ciphers and buffers of one thread. An AES key schedule costs more than 20 blocks. */
  private static final class ThreadCiphers {
    final BlockCipher idEncryption;
    final BlockCipher idDecryption;
    final BlockCipher keyDerivation;
    final Cipher packetDecryption;
    final byte[] walletAndSerial = new byte[BLOCK_LENGTH];
    final byte[] ticketKey = new byte[BLOCK_LENGTH];

    ThreadCiphers(CryptoProvider crypto, byte[] idKey, byte[] derivationKey) {
      idEncryption = BlockCipher.createEncryption(idKey);
      idDecryption = BlockCipher.createDecryption(idKey);
      keyDerivation = BlockCipher.createEncryption(derivationKey);
      packetDecryption = crypto.createAesGcmCipher();
    }

    /** Sets {@link #walletAndSerial}, and returns whether the bank can have issued the serial. */
    boolean decryptId(byte[] source, int idOffset) {
      idDecryption.transformBlocks(source, idOffset, walletAndSerial);
      return Pack.bigEndianToLong(walletAndSerial, Long.BYTES) >>> SERIAL_BIT_COUNT == 0;
    }
  }
}
