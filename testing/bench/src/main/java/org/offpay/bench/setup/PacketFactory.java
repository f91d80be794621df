package org.offpay.bench.setup;

import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import org.offpay.bench.history.AllowanceLog.Issue;
import org.offpay.bench.history.History;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.ticket.TicketNonce;

/** Signs, seals and, where the plan says so, damages payments. Thread-safe. */
final class PacketFactory {
  /** Long enough that no two garbage packets are equal. */
  private static final int MIN_GARBAGE_LENGTH = 16;

  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(NativeCryptoProvider.INSTANCE::createAesGcmCipher);

  private record HintedPayment(SignedPayment signed, ParityHint hint) {}

  private final GeneratorWallets wallets;
  private final History history;
  private final Plan plan;
  private final PaymentTable payments;
  private final BankId bankId;
  private final PacketSealer sealer;
  private final PlannedTickets tickets;
  private final long createdAtMillis;

  PacketFactory(GeneratorWallets wallets, History history, BankKeys keys, PlannedTickets tickets) {
    this.tickets = tickets;
    this.wallets = wallets;
    this.history = history;
    plan = history.plan();
    payments = plan.payments();
    bankId = keys.getBankId();
    createdAtMillis = wallets.getBankTimeMillis();
    KeyCertificate sealingKey =
        keys.findCurrentKey(KeyPurpose.SEALING, createdAtMillis).orElseThrow();
    sealer = new PacketSealer(NativeCryptoProvider.INSTANCE, bankId, sealingKey);
  }

  /** Stores every packet of these payments in the history, using all cores. */
  void createPackets(int[] paymentIndexes) {
    IntStream.of(paymentIndexes).parallel().forEach(this::createPacketsOfPayment);
  }

  private void createPacketsOfPayment(int payment) {
    int firstPacket = plan.firstPackets()[payment];
    if (!payments.getKind(payment).isIntact()) {
      history.packets().putPacket(firstPacket, createDamagedPacket(payment));
      return;
    }
    HintedPayment hinted = signPayment(payment);
    for (int packet = firstPacket; packet < plan.firstPackets()[payment + 1]; packet++) {
      history.packets().putPacket(packet, sealPayment(payment, packet, hinted));
    }
  }

  /** Forged and tampered packets keep the original's header, to expose a cache that trusts it. */
  private byte[] createDamagedPacket(int payment) {
    int original = payments.getOriginal(payment);
    if (original == PaymentTable.NO_ORIGINAL) {
      return createGarbage();
    }
    HintedPayment hinted = signPayment(original);
    int packet = plan.firstPackets()[original];
    if (payments.getKind(payment) == PaymentKind.TAMPERED) {
      return corruptBytes(sealPayment(original, packet, hinted), PacketHeader.LENGTH);
    }
    // Only s changes, so R stays on the curve and the forgery enters a batch: the costliest case.
    Signature forgery =
        new Signature(corruptBytes(hinted.signed().signature().toBytes(), Signature.LENGTH / 2));
    return sealPayment(
        original,
        packet,
        new HintedPayment(new SignedPayment(hinted.signed().payment(), forgery), hinted.hint()));
  }

  private HintedPayment signPayment(int payment) {
    Payment body = createBody(payment);
    SignatureWithHint result =
        BulkSigner.getForThread()
            .signMessage(
                wallets.derivePrivateScalar(plan.getPayer(payment)),
                Domain.PAYMENT.bindMessage(bankId, body.encode()));
    return new HintedPayment(
        new SignedPayment(body, new Signature(result.signature())), result.hint());
  }

  /** The body is a function of the payment's index, so a damaged packet can repeat it. */
  private Payment createBody(int payment) {
    Issue issue = getIssue(payment);
    int payer = plan.getPayer(payment);
    boolean isExpired = payments.getKind(payment) == PaymentKind.EXPIRED;
    Random random = new Random(issue.id().low() + payment);
    return new Payment(
        history.getWalletId(payer),
        issue.id(),
        issue.firstSerial() + payments.getSerialOffset(payment),
        wallets.getPublicKey(payer),
        wallets.getPayeeAddress(payments.getPayee(payment)),
        payments.getAmount(payment),
        isExpired ? issue.expiresAtMillis() + 1 : createdAtMillis,
        RequestId.generate(random),
        Nonce.generate(random));
  }

  private byte[] sealPayment(int payment, int packet, HintedPayment hinted) {
    Random random = ThreadLocalRandom.current();
    long deadlineMillis = getIssue(payment).uploadDeadlineMillis();
    Ticket ticket = plan.isSealedWithHpke(packet) ? null : tickets.findTicket(payment);
    return ticket == null
        ? sealer.sealPayment(hinted.signed(), deadlineMillis, SecretBytes.generate(random))
        : ticket.sealPayment(
            CIPHERS.get(),
            hinted.signed().encode(),
            hinted.hint(),
            deadlineMillis,
            TicketNonce.generate(random));
  }

  private Issue getIssue(int payment) {
    return history.allowances().getIssue(payments.getAllowance(payment));
  }

  private static byte[] createGarbage() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int shortLength = random.nextInt(MIN_GARBAGE_LENGTH, PacketHeader.PACKET_LENGTH);
    byte[] garbage = new byte[random.nextBoolean() ? PacketHeader.PACKET_LENGTH : shortLength];
    random.nextBytes(garbage);
    return garbage;
  }

  /** Flips one bit at or after {@code firstIndex}. */
  private static byte[] corruptBytes(byte[] bytes, int firstIndex) {
    bytes[ThreadLocalRandom.current().nextInt(firstIndex, bytes.length)] ^= 1;
    return bytes;
  }
}
