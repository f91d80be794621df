package org.offpay.protocol.upload;

import java.util.Arrays;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Signature;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.ParityHint;

/** The result of decrypting a packet, before its signature and its payee are checked. */
public sealed interface PacketOpening permits PacketOpening.Opened, PacketCheck.Rejected {
  /**
   * The packet holds a well-formed payment with the id that its header names.
   *
   * @param hint {@code UNKNOWN} unless {@code hasTicket}
   * @param hasTicket the ticket of the payment's wallet and serial authenticated the packet
   */
  record Opened(PaymentId paymentId, byte[] signedPayment, ParityHint hint, boolean hasTicket)
      implements PacketOpening {
    public byte[] getPayerKey() {
      return copyField(PaymentLayout.PAYER_KEY_OFFSET, WalletKey.LENGTH);
    }

    public byte[] getSignature() {
      return copyField(PaymentLayout.BODY_LENGTH, Signature.LENGTH);
    }

    PayeeAddress getPayee() {
      return PayeeAddress.decode(copyField(PaymentLayout.PAYEE_OFFSET, PayeeAddress.LENGTH));
    }

    private byte[] copyField(int offset, int length) {
      return Arrays.copyOfRange(signedPayment, offset, offset + length);
    }
  }
}
