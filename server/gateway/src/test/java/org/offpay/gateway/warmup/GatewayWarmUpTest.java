package org.offpay.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.Listeners;
import org.offpay.testsupport.TestAuthority;

class GatewayWarmUpTest {
  @Test
  void sendRequests_withoutAnyNode_getsOnlySuccessfulResponses(@TempDir Path directory)
      throws IOException {
    Identity identity = Identity.ofGateway(0);
    new TestAuthority().writeCredentials(directory, identity.toSubject());
    try (CryptoWorkers workers = new CryptoWorkers(2);
        BatchVerifier batchVerifier = BatchVerifier.start(NativeCryptoProvider.INSTANCE);
        Listeners listeners =
            new Listeners(TlsCredentials.load(directory), 2, ByteBudget.createForHeap(), () -> 1)) {
      GatewayWarmUp warmUp =
          new GatewayWarmUp(
              listeners, workers, batchVerifier, directory, identity, directory.resolve("warm-up"));

      AtomicInteger connectionCount = new AtomicInteger();

      assertThat(warmUp.sendRequests(() -> connectionCount.incrementAndGet() > 400)).isPositive();
    }
  }
}
