package org.offpay.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;

class NativeCipherTest {
  @Test
  void createAesGcmCipher_reusedAfterEachDamagedByte_opensOnlyIntactMessage() {
    CryptoProvider crypto = NativeCryptoProvider.INSTANCE;
    Random random = new Random(1);
    AgreementKey key = crypto.importX25519Key(SecretBytes.generate(random));
    byte[] header = {1, 2, 3};
    byte[] plaintext = new byte[236];
    random.nextBytes(plaintext);
    Hpke hpke = new Hpke(new byte[0]);
    byte[] sealed =
        hpke.seal(
            PortableCryptoProvider.INSTANCE,
            key.getPublicKey(),
            SecretBytes.generate(random),
            header,
            plaintext);
    Cipher cipher = crypto.createAesGcmCipher();

    for (int offset = 0; offset < sealed.length; offset++) {
      byte[] damaged = sealed.clone();
      damaged[offset] ^= 1;
      assertThat(hpke.open(key, damaged, header.length, cipher)).isNull();
      assertThat(hpke.open(key, sealed, header.length, cipher)).isEqualTo(plaintext);
    }
  }
}
