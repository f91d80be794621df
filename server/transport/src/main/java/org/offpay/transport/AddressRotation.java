package org.offpay.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.offpay.cluster.config.Address;

/** Moves to a name's next address after each failure to connect. Thread-safe. */
final class AddressRotation {
  /** Returns all addresses of a name. */
  interface Lookup {
    InetAddress[] resolveName(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<Address, InetAddress> lastFailures = new ConcurrentHashMap<>();

  AddressRotation(Lookup lookup) {
    this.lookup = lookup;
  }

  /** Blocks. The result is unresolved if the lookup fails. */
  InetSocketAddress selectAddress(Address address) {
    try {
      List<InetAddress> candidates = Arrays.asList(lookup.resolveName(address.host()));
      int index = candidates.indexOf(lastFailures.get(address)) + 1;
      return new InetSocketAddress(candidates.get(index % candidates.size()), address.port());
    } catch (UnknownHostException e) {
      return InetSocketAddress.createUnresolved(address.host(), address.port());
    }
  }

  void recordFailure(Address address, InetSocketAddress failed) {
    if (!failed.isUnresolved()) {
      lastFailures.put(address, failed.getAddress());
    }
  }
}
