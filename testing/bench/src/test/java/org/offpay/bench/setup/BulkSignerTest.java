package org.offpay.bench.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SignatureWithHint;

class BulkSignerTest {
  private static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;

  @Test
  void signMessage_acrossBatches_verifiesWithCorrectHintAndNewNonce() {
    SecretBytes privateKey = SecretBytes.generate(new Random(1));
    byte[] publicKey = CRYPTO.importP256Key(privateKey).getPublicKey();
    byte[] message = {1, 2, 3};
    BulkSigner signer = new BulkSigner();

    List<SignatureWithHint> results =
        Stream.generate(() -> signer.signMessage(privateKey, message)).limit(600).toList();

    assertThat(results)
        .doesNotHaveDuplicates()
        .allSatisfy(
            result -> {
              byte[] signature = result.signature();
              assertThat(CRYPTO.verifyP256(publicKey, message, signature)).isTrue();
              assertThat(result.hint())
                  .isEqualTo(ParityHint.compute(publicKey, message, signature));
            });
  }
}
