package org.offpay.transport;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.offpay.cluster.config.Address;

/**
 * Falls back on a name's last address while it does not resolve, so that links can reconnect during
 * a DNS outage. An outdated address is harmless, because TLS authenticates the node. Thread-safe.
 */
final class AddressResolver {
  private final Function<Address, InetSocketAddress> lookup;
  private final Map<Address, InetSocketAddress> lastResults = new ConcurrentHashMap<>();

  AddressResolver(Function<Address, InetSocketAddress> lookup) {
    this.lookup = lookup;
  }

  /** Blocks. The result is unresolved only if no lookup of {@code address} has succeeded yet. */
  InetSocketAddress resolveAddress(Address address) {
    InetSocketAddress result = lookup.apply(address);
    if (result.isUnresolved()) {
      return lastResults.getOrDefault(address, result);
    }
    lastResults.put(address, result);
    return result;
  }
}
