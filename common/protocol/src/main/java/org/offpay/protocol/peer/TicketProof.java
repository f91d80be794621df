package org.offpay.protocol.peer;

import java.util.ArrayList;
import java.util.List;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.TicketCertificate;
import org.offpay.protocol.TicketHash;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.ticket.TicketBook;
import org.offpay.protocol.ticket.TicketNonce;
import org.offpay.protocol.ticket.TicketTree;

/**
 * The proof of a payment that a ticket seals. One bank signature covers the allowance and its
 * tickets, and the encoding omits the fields of {@code terms} that the payment has.
 *
 * @param signature of the {@link TicketCertificate}, by {@code signingKey}
 */
public record TicketProof(
    SignedPayment payment,
    Allowance terms,
    Ticket ticket,
    List<TicketHash> path,
    Signature signature,
    KeyCertificate signingKey,
    ParityHint hint,
    TicketNonce nonce)
    implements PaymentProof {
  static final int MAX_PATH_LENGTH = TicketTree.computeDepth(Allowance.MAX_SERIAL_COUNT);

  private static final int LENGTH_WITHOUT_PATH = 505;

  public TicketProof {
    int depth = TicketTree.computeDepth(terms.serialCount());
    Protocol.requireRange("ticket path length", path.size(), depth, depth);
  }

  /** Returns the proof of {@code payment}, with the ticket of its serial in {@code book}. */
  public static TicketProof create(
      BankId bankId,
      SignedPayment payment,
      Allowance terms,
      TicketBook book,
      KeyCertificate signingKey,
      TicketNonce nonce) {
    long serial = payment.payment().serial();
    return new TicketProof(
        payment,
        terms,
        book.getTicket(terms, serial),
        book.computePath(terms, serial),
        book.getSignature(),
        signingKey,
        payment.computeHint(bankId),
        nonce);
  }

  public static TicketProof decode(byte[] encoded) {
    return ByteReader.parseMessage("ticket proof", encoded, TicketProof::readFrom);
  }

  static int computeLength(int pathLength) {
    return LENGTH_WITHOUT_PATH + pathLength * TicketHash.LENGTH;
  }

  @Override
  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter(computeLength(path.size()))
            .writeBytes(payment.encode())
            .writeBytes(terms.encodeLimits())
            .writeUint16(ticket.getSealingKeyId())
            .writeBytes(ticket.exposeBytes());
    path.forEach(writer::writeBytes);
    return writer
        .writeBytes(signature)
        .writeBytes(signingKey.encode())
        .writeUint8(hint.getCode())
        .writeBytes(nonce)
        .toBytes();
  }

  @Override
  public AllowanceCertificate computeCertificate() {
    TicketHash root = TicketTree.computeRoot(terms, payment.payment().serial(), ticket, path);
    return new TicketCertificate(
        terms, ticket.getSealingKeyId(), root, signingKey.keyId(), signature);
  }

  @Override
  public List<KeyCertificate> listCertificates() {
    return List.of(signingKey);
  }

  @Override
  public boolean verifyChain(CryptoProvider crypto, BankKeys keys) {
    long serial = payment.payment().serial();
    if (!terms.containsSerial(serial)) {
      return false;
    }
    AllowanceCertificate certificate = computeCertificate();
    return keys.tryAddCertificates(crypto, listCertificates())
            .filter(extended -> extended.verifyAllowanceSignature(crypto, certificate, terms))
            .isPresent()
        && payment.verifySignature(crypto, keys.getBankId());
  }

  @Override
  public byte[] sealPacket(CryptoProvider crypto, BankId bankId) {
    return ticket.sealPayment(
        crypto.createAesGcmCipher(), payment.encode(), hint, terms.uploadDeadlineMillis(), nonce);
  }

  private static TicketProof readFrom(ByteReader reader) {
    SignedPayment signed = SignedPayment.readFrom(reader);
    Payment payment = signed.payment();
    Allowance terms =
        Allowance.readLimits(payment.payer(), payment.allowanceId(), payment.payerKey(), reader);
    Ticket ticket = new Ticket(reader.readUint16(), reader.readBytes(Ticket.LENGTH), 0);
    List<TicketHash> path = new ArrayList<>();
    while (path.size() < TicketTree.computeDepth(terms.serialCount())) {
      path.add(new TicketHash(reader.readBytes(TicketHash.LENGTH)));
    }
    return new TicketProof(
        signed,
        terms,
        ticket,
        path,
        Signature.readFrom(reader),
        KeyCertificate.readFrom(reader),
        reader.readCode("hint", ParityHint.values(), ParityHint::getCode),
        new TicketNonce(reader.readBytes(TicketNonce.LENGTH)));
  }
}
