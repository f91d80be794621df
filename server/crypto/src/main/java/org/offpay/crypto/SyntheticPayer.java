package org.offpay.crypto;

import java.util.Random;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.PacketSealer;

/** Creates valid packets under a made-up allowance, for measurement and warm-up. Thread-safe. */
public final class SyntheticPayer {
  private static final CryptoProvider CRYPTO = NativeCryptoProvider.INSTANCE;

  private final Random random = new Random();
  private final SigningKey key = CRYPTO.importP256Key(SecretBytes.generate(random));
  private final WalletKey publicKey = WalletKey.of(key);
  private final BankId bankId;
  private final PayeeAddress payee;
  private final PacketSealer sealer;

  public SyntheticPayer(KeyCertificate sealingKey, AddressKey addressKey) {
    bankId = addressKey.bankId();
    payee = addressKey.issueAddress(WalletId.of(0, 1));
    sealer = new PacketSealer(CRYPTO, bankId, sealingKey);
  }

  /** Returns the packet of a new payment from a wallet on {@code shard}. */
  public byte[] createPacket(int shard) {
    Payment payment =
        new Payment(
            WalletId.of(shard, 2),
            AllowanceId.generate(random),
            1,
            publicKey,
            payee,
            1,
            0,
            RequestId.generate(random),
            Nonce.generate(random));
    return sealer.sealPayment(payment.sign(bankId, key), 0, SecretBytes.generate(random));
  }
}
