package org.offpay.bench.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.crypto.NativeCryptoProvider;

class KeySequenceTest {
  @Test
  void computePublicKeys_anyRange_matchesTheLibrarysKeys() {
    KeySequence keys = new KeySequence("run");

    List<byte[]> publicKeys = keys.computePublicKeys(1_000_000, 1_000_300);

    assertThat(publicKeys).hasSize(300);
    for (int offset = 0; offset < publicKeys.size(); offset++) {
      assertThat(publicKeys.get(offset))
          .isEqualTo(
              NativeCryptoProvider.INSTANCE
                  .importP256Key(keys.getPrivateKey(1_000_000 + offset))
                  .getPublicKey());
    }
    assertThat(keys.computePublicKeys(5, 5)).isEmpty();
  }
}
