package org.offpay.gateway.packets;

import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.BigEndian;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.protocol.upload.PacketOpening.Opened;
import org.offpay.protocol.upload.PacketVerifier;

/** The cryptography of the packet path. Thread-safe. A simulation substitutes its cost. */
public interface PacketCrypto {
  PacketCrypto REAL = new PacketCrypto() {};

  /**
   * Returns the payment that its shard must verify and decide, or else the packet's rejection. The
   * gateway verifies a signature here only to choose between two rejections.
   */
  default PacketOpening openPacket(OnlineKeys keys, int shardCount, byte[] packet) {
    PacketVerifier verifier = keys.getPacketVerifier();
    PacketOpening opening = verifier.openPacket(packet, 0, packet.length);
    if (!(opening instanceof Opened payment)) {
      return opening;
    }
    PacketCheck payeeCheck = verifier.checkPayee(payment);
    if (payeeCheck instanceof PacketCheck.Verified && getShard(payment) < shardCount) {
      return payment;
    }
    if (!verifier.verifySignature(payment)) {
      return PacketVerifier.rejectForged(packet, 0, packet.length);
    }
    return payeeCheck instanceof Rejected rejection
        ? rejection
        : new Rejected(payment.paymentId(), Outcome.FORGED, /* provisional= */ true);
  }

  default boolean verifySignature(OnlineKeys keys, Opened payment) {
    return keys.getPacketVerifier().verifySignature(payment);
  }

  default byte[] signVerdict(
      BankSigner signer, VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    return signer.signVerdict(subject, outcome, decidedAtMillis).encode();
  }

  /** Returns the payer's shard. */
  static int getShard(Opened payment) {
    return WalletId.getShard(
        BigEndian.getLong(payment.signedPayment(), PaymentLayout.PAYER_OFFSET));
  }
}
