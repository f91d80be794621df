package org.offpay.transport;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.offpay.cluster.config.Address;

/**
 * Falls back on a name's last address while it does not resolve, so that links can reconnect during
 * a DNS outage. An outdated address is harmless, because TLS authenticates the node. Thread-safe.
 */
final class AddressResolver {
  /** A lookup takes tens of seconds to fail if the DNS servers are silent. */
  private static final long LOOKUP_TIMEOUT_MILLIS = 250;

  private final Function<Address, InetSocketAddress> lookup;
  private final Executor executor;
  private final Map<Address, InetSocketAddress> lastResults = new ConcurrentHashMap<>();
  private final Map<Address, CompletableFuture<?>> refreshes = new ConcurrentHashMap<>();

  /** {@code executor} runs at most one lookup for each address at a time. */
  AddressResolver(Function<Address, InetSocketAddress> lookup, Executor executor) {
    this.lookup = lookup;
    this.executor = executor;
  }

  /** Blocks. The result is unresolved only if no lookup of {@code address} has succeeded yet. */
  InetSocketAddress resolveAddress(Address address) {
    InetSocketAddress lastResult = lastResults.get(address);
    if (lastResult == null) {
      return runLookup(address);
    }
    CompletableFuture<?> refresh;
    try {
      refresh =
          refreshes.compute(
              address,
              (unused, running) ->
                  running == null || running.isDone()
                      ? CompletableFuture.runAsync(() -> runLookup(address), executor)
                      : running);
    } catch (OutOfMemoryError e) {
      // The JVM's error at a limit on threads.
      return lastResult;
    }
    try {
      refresh.get(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      // A later connection uses the result.
      return lastResult;
    }
    return lastResults.getOrDefault(address, lastResult);
  }

  private InetSocketAddress runLookup(Address address) {
    InetSocketAddress result = lookup.apply(address);
    if (result.isUnresolved()) {
      return lastResults.getOrDefault(address, result);
    }
    lastResults.put(address, result);
    return result;
  }
}
