package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.PaymentProof;
import org.offpay.protocol.peer.TicketProof;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.ticket.TicketBook;
import org.offpay.protocol.ticket.TicketNonce;
import org.offpay.wallet.store.StoreTransaction;

/** The sealing tickets of the wallet's allowances, within one store transaction. */
record TicketBooks(Device device, StoreTransaction rows) {
  /** A book is a row of its own, so that a payment does not write it again. */
  record StoredBook(AllowanceId allowanceId, TicketBook book) {
    static StoredBook readFrom(ByteReader reader) {
      return new StoredBook(AllowanceId.readFrom(reader), TicketBook.readFrom(reader));
    }

    byte[] encode() {
      return new ByteWriter().writeBytes(allowanceId.toBytes()).writeBytes(book.encode()).toBytes();
    }
  }

  /** Stores the book of {@code issued} if it has one that payees would accept. */
  void storeBook(IssuedAllowance issued) {
    TicketBook book = issued.ticketBook();
    Allowance terms = issued.signedAllowance().allowance();
    if (book != null
        && getKeys()
            .verifyAllowanceSignature(device.crypto(), book.computeCertificate(terms), terms)) {
      Schema.TICKET_BOOKS.put(rows, terms.id(), new StoredBook(terms.id(), book));
    }
  }

  /**
   * Returns whether one of {@code packets} may be under a spendable allowance and not be stored.
   */
  boolean mayHaveForgotten(List<byte[]> packets) {
    return Schema.ALLOWANCES
        .scanAll(rows)
        .filter(AllowanceRecord::spendable)
        .anyMatch(record -> mayHaveForgotten(packets, record));
  }

  private boolean mayHaveForgotten(List<byte[]> packets, AllowanceRecord record) {
    Allowance terms = record.getTerms();
    int dropDay = PacketHeader.computeDropDay(terms.uploadDeadlineMillis());
    TicketBook book = null;
    Set<ByteBuffer> unusedIds = null;
    for (byte[] packet : packets) {
      PacketHeader header = PacketHeader.tryParse(packet);
      if (header == null
          || header.dropDay() != dropDay
          || Schema.PAYMENTS.find(rows, header.paymentId()).isPresent()) {
        continue;
      }
      if (book == null || unusedIds == null) {
        book = Schema.TICKET_BOOKS.find(rows, terms.id()).map(StoredBook::book).orElse(null);
        if (book == null) {
          return true;
        }
        unusedIds = listUnusedTicketIds(book, record);
      }
      if (header.sealingKeyId() != (book.getSealingKeyId() | PacketHeader.TICKET_FLAG)
          || unusedIds.contains(ByteBuffer.wrap(packet, PacketHeader.LENGTH, Ticket.ID_LENGTH))) {
        return true;
      }
    }
    return false;
  }

  private static Set<ByteBuffer> listUnusedTicketIds(TicketBook book, AllowanceRecord record) {
    Set<ByteBuffer> ids = new HashSet<>();
    for (long serial = record.getNextSerial(); record.getTerms().containsSerial(serial); serial++) {
      ids.add(
          ByteBuffer.wrap(
              book.getTicket(record.getTerms(), serial).exposeBytes(), 0, Ticket.ID_LENGTH));
    }
    return ids;
  }

  /** Returns the proof of {@code payment}, unless its allowance has no usable tickets. */
  Optional<PaymentProof> createProof(SignedPayment payment, Allowance terms) {
    BankKeys keys = getKeys();
    return findUsableBook(terms)
        .flatMap(
            book ->
                keys.findKey(KeyPurpose.SIGNING, book.getSigningKeyId())
                    .map(
                        signingKey ->
                            TicketProof.create(
                                keys.getBankId(),
                                payment,
                                terms,
                                book,
                                signingKey,
                                TicketNonce.generate(device.random()))));
  }

  /**
   * Deletes the books that no payment will use, which is all of them unless {@code isEnabled}, and
   * returns the allowances that need a new one.
   */
  List<Allowance> planRefresh(boolean isEnabled) {
    long nowMillis = new BankClock(device.clock(), rows).estimateTimeMillis();
    List<Allowance> spendable =
        Schema.ALLOWANCES
            .scanAll(rows)
            .filter(record -> isEnabled && record.isUsableAt(nowMillis))
            .map(AllowanceRecord::getTerms)
            .collect(toList());
    Schema.TICKET_BOOKS
        .scanAll(rows)
        .map(StoredBook::allowanceId)
        .filter(id -> spendable.stream().noneMatch(terms -> terms.id().equals(id)))
        .forEach(id -> Schema.TICKET_BOOKS.delete(rows, id));
    int currentKeyId =
        getKeys()
            .findCurrentKey(KeyPurpose.SEALING, nowMillis)
            .map(KeyCertificate::keyId)
            .orElse(0);
    return spendable.stream()
        .filter(
            terms ->
                findUsableBook(terms)
                    .map(book -> book.getSealingKeyId() < currentKeyId)
                    .orElse(true))
        .collect(toList());
  }

  private Optional<TicketBook> findUsableBook(Allowance terms) {
    BankKeys keys = getKeys();
    return Schema.TICKET_BOOKS
        .find(rows, terms.id())
        .map(StoredBook::book)
        .filter(book -> !keys.isRevoked(KeyPurpose.SEALING, book.getSealingKeyId()))
        .filter(book -> !keys.isRevoked(KeyPurpose.SIGNING, book.getSigningKeyId()));
  }

  private BankKeys getKeys() {
    return Schema.BANK_KEYS.get(rows);
  }
}
