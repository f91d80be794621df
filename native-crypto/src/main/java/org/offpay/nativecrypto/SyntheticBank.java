package org.offpay.nativecrypto;

import java.util.Map;
import java.util.Random;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.upload.PacketVerifier;

/**
 * Throwaway bank keys and valid packets for them, for measurement and warm-up. No real bank accepts
 * its packets or signatures. Thread-safe if {@code random} is.
 */
public final class SyntheticBank {
  private static final int KEY_ID = 1;

  private final CryptoProvider crypto;
  private final Random random;
  private final BankId bankId;
  private final AddressKey addressKey;
  private final PacketSealer sealer;
  private final PacketVerifier verifier;
  private final BankSigner signer;

  public SyntheticBank(CryptoProvider crypto, Random random) {
    this.crypto = crypto;
    this.random = random;
    RootSigner root = new RootSigner(crypto.importEd25519Key(SecretBytes.generate(random)));
    AgreementKey sealingKey = crypto.importX25519Key(SecretBytes.generate(random));
    bankId = root.getBankId();
    addressKey = new AddressKey(bankId, KEY_ID, SecretBytes.generate(random));
    sealer =
        new PacketSealer(
            crypto,
            bankId,
            root.certifyKey(
                KeyPurpose.SEALING, KEY_ID, sealingKey.getPublicKey(), 0, Long.MAX_VALUE));
    verifier =
        new PacketVerifier(crypto, bankId, Map.of(KEY_ID, sealingKey), Map.of(KEY_ID, addressKey));
    signer = new BankSigner(bankId, KEY_ID, crypto.importEd25519Key(SecretBytes.generate(random)));
  }

  public PacketVerifier getVerifier() {
    return verifier;
  }

  public BankSigner getSigner() {
    return signer;
  }

  /** Returns a valid packet from a new payer on {@code shard}. */
  public byte[] createPacket(int shard) {
    SigningKey payerKey = crypto.importP256Key(SecretBytes.generate(random));
    Payment payment =
        new Payment(
            WalletId.of(shard, random.nextInt(Integer.MAX_VALUE)),
            AllowanceId.generate(random),
            1,
            WalletKey.of(payerKey),
            addressKey.issueAddress(WalletId.of(0, 1)),
            1,
            0,
            RequestId.generate(random),
            Nonce.generate(random));
    return sealer.sealPayment(payment.sign(bankId, payerKey), 0, SecretBytes.generate(random));
  }
}
