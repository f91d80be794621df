package org.offpay.protocol.upload;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import javax.crypto.Cipher;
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
import org.offpay.protocol.Signature;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.keys.AddressKey;

/** Opens and checks packets under one immutable set of the bank's secret keys. Thread-safe. */
public final class PacketVerifier {
  private final CryptoProvider crypto;
  private final BankId bankId;
  private final Hpke hpke;
  private final Supplier<Cipher> threadCipher;
  private final Map<Integer, AgreementKey> sealingKeysById;
  private final Map<Integer, AddressKey> addressKeysByVersion;

  public PacketVerifier(
      CryptoProvider crypto,
      BankId bankId,
      Map<Integer, AgreementKey> sealingKeysById,
      Map<Integer, AddressKey> addressKeysByVersion) {
    this.crypto = crypto;
    this.bankId = bankId;
    this.hpke = Domain.PACKET.createHpke(bankId);
    this.threadCipher = ThreadLocal.withInitial(crypto::createAesGcmCipher)::get;
    this.sealingKeysById = Map.copyOf(sealingKeysById);
    this.addressKeysByVersion = Map.copyOf(addressKeysByVersion);
  }

  /** Applies the gateway's rows of the decision table to any bytes. */
  public PacketCheck verifyPacket(byte[] packet) {
    PacketHeader header = PacketHeader.tryParse(packet);
    if (header == null) {
      return rejectPacket(
          packet, Outcome.TAMPERED, packet.length > 0 && packet[0] != Protocol.VERSION);
    }
    AgreementKey sealingKey = sealingKeysById.get(header.sealingKeyId());
    byte[] payment =
        sealingKey == null
            ? null
            : hpke.open(sealingKey, packet, PacketHeader.LENGTH, threadCipher.get());
    if (payment == null
        || !Payment.isWellFormed(payment)
        || !PaymentId.compute(payment, 0).equals(header.paymentId())) {
      return rejectPacket(packet, Outcome.TAMPERED, sealingKey == null);
    }
    if (!verifySignature(payment)) {
      return rejectPacket(packet, Outcome.FORGED, false);
    }
    PayeeAddress payee =
        PayeeAddress.decode(copyField(payment, PaymentLayout.PAYEE_OFFSET, PayeeAddress.LENGTH));
    AddressKey addressKey = addressKeysByVersion.get(payee.keyVersion());
    if (addressKey == null || !addressKey.verifyAddress(payee)) {
      return new PacketCheck.Rejected(
          header.paymentId(), Outcome.UNKNOWN_PAYEE, addressKey == null);
    }
    return new PacketCheck.Verified(header.paymentId(), payment);
  }

  private boolean verifySignature(byte[] payment) {
    return crypto.verifyP256(
        copyField(payment, PaymentLayout.PAYER_KEY_OFFSET, WalletKey.LENGTH),
        Domain.PAYMENT.bindMessage(bankId, copyField(payment, 0, PaymentLayout.BODY_LENGTH)),
        copyField(payment, PaymentLayout.BODY_LENGTH, Signature.LENGTH));
  }

  private static byte[] copyField(byte[] payment, int offset, int length) {
    return Arrays.copyOfRange(payment, offset, offset + length);
  }

  private static PacketCheck rejectPacket(byte[] packet, Outcome outcome, boolean provisional) {
    return new PacketCheck.Rejected(PacketDigest.compute(packet), outcome, provisional);
  }
}
