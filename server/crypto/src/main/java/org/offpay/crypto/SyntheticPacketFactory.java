package org.offpay.crypto;

import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.ticket.TicketKeys;
import org.offpay.protocol.ticket.TicketNonce;

/** Creates valid packets under a made-up allowance, for measurement and warm-up. Thread-safe. */
public final class SyntheticPacketFactory {
  private static final CryptoProvider CRYPTO = NativeCryptoProvider.INSTANCE;

  private final Random random = new Random();
  private final SigningKey key = CRYPTO.importP256Key(SecretBytes.generate(random));
  private final WalletKey publicKey = WalletKey.of(key);
  private final BankId bankId;
  private final PayeeAddress payee;
  private final PacketSealer sealer;
  private final TicketKeys ticketKeys;
  private final AtomicLong lastSerial = new AtomicLong();

  public SyntheticPacketFactory(OnlineKeys keys) {
    bankId = keys.getBankId();
    payee = keys.getAddressKey().issueAddress(WalletId.of(0, 1));
    sealer =
        new PacketSealer(
            CRYPTO,
            bankId,
            keys.getRing()
                .findCertificate(keys.getRing().getActiveKey(KeyKind.SEALING))
                .orElseThrow());
    ticketKeys = keys.getTicketKeys();
  }

  /** Returns the HPKE packet of a new payment from a wallet on {@code shard}. */
  public byte[] createPacket(int shard) {
    return sealer.sealPayment(signPayment(shard), 0, SecretBytes.generate(random));
  }

  /**
   * Returns the ticket packet, with a correct hint, of a new payment from a wallet on {@code
   * shard}.
   */
  public byte[] createTicketPacket(int shard) {
    SignedPayment signed = signPayment(shard);
    return ticketKeys
        .issueTicket(signed.payment().payer(), signed.payment().serial())
        .sealPayment(
            CRYPTO.createAesGcmCipher(),
            signed.encode(),
            signed.computeHint(bankId),
            0,
            TicketNonce.generate(random));
  }

  private SignedPayment signPayment(int shard) {
    Payment payment =
        new Payment(
            WalletId.of(shard, 2),
            AllowanceId.generate(random),
            lastSerial.incrementAndGet(),
            publicKey,
            payee,
            1,
            0,
            RequestId.generate(random),
            Nonce.generate(random));
    return payment.sign(bankId, key);
  }
}
