package org.offpay.gateway.routes;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;

class RevocationGuardTest {
  @Test
  void requireUnrevoked_serialOrHolderListed_refuses() {
    Identity holder = Identity.ofGateway(1);
    Set<BigInteger> numbers = TlsCredentials.getRevocationNumbers(BigInteger.TEN, holder);

    RevocationGuard.requireUnrevoked(
        numbers, List.of("b", Identity.encodeHolderRevocation("other")));
    for (String entry : List.of("a", Identity.encodeHolderRevocation(holder.name()))) {
      assertThatThrownBy(() -> RevocationGuard.requireUnrevoked(numbers, List.of(entry)))
          .hasMessageContaining("is revoked");
    }
  }
}
