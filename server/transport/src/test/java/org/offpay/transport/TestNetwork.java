package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.testsupport.TestAuthority;

/** Transports with real credentials on the loopback interface, closed after each test. */
public final class TestNetwork implements AfterEachCallback {
  public static final Address FREE_PORT = new Address("127.0.0.1", 0);
  public static final long TIMEOUT_MILLIS = 30_000;

  private final TestAuthority authority = new TestAuthority();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Map<Identity, String> serialNumbers = new HashMap<>();
  private final Supplier<Path> directory;

  public TestNetwork(Supplier<Path> directory) {
    this.directory = directory;
  }

  public static <T> T awaitResult(CompletableFuture<T> future) {
    return future.copy().orTimeout(2 * TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  public static <E extends Throwable> E awaitFailure(CompletableFuture<?> future, Class<E> type) {
    Throwable failure = awaitResult(future.handle((result, error) -> error));
    assertThat(failure).as("the failure of the future").isNotNull();
    assertThat(Futures.unwrapError(failure)).isInstanceOf(type);
    return type.cast(Futures.unwrapError(failure));
  }

  public static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofMillis(TIMEOUT_MILLIS))
        .pollInterval(Duration.ofMillis(10))
        .until(condition::getAsBoolean);
  }

  public TestAuthority getAuthority() {
    return authority;
  }

  public Path getDirectory(Identity identity) {
    return directory.get().resolve(identity.name());
  }

  public String getSerialNumber(Identity identity) {
    return serialNumbers.get(identity);
  }

  public Transport createTransport(Identity identity) {
    serialNumbers.put(
        identity, authority.writeCredentials(getDirectory(identity), identity.toSubject()));
    return closeAfterTest(new Transport(TlsCredentials.load(getDirectory(identity)), 1));
  }

  /** Blocks the I/O threads of {@code transport}, like SIGSTOP, until the result is completed. */
  public CompletableFuture<Void> pauseTransport(Transport transport) {
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    resources.push(() -> resumed.complete(null));
    for (Executor eventLoop : TransportThreads.listEventLoops(transport)) {
      CompletableFuture<Void> paused = new CompletableFuture<>();
      eventLoop.execute(
          () -> {
            paused.complete(null);
            resumed.join();
          });
      awaitResult(paused);
    }
    return resumed;
  }

  public <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }
}
