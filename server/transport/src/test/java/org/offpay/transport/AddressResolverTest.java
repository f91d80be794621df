package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Address;

class AddressResolverTest {
  @Test
  void resolveAddress_lookupFails_returnsTheLatestResult() {
    Address name = new Address("node.test", 7000);
    InetSocketAddress unresolved = InetSocketAddress.createUnresolved(name.host(), name.port());
    InetSocketAddress first = new Address("127.0.0.1", name.port()).resolve();
    InetSocketAddress second = new Address("127.0.0.2", name.port()).resolve();
    Iterator<InetSocketAddress> lookups = List.of(unresolved, first, second, unresolved).iterator();
    AddressResolver resolver = new AddressResolver(address -> lookups.next());

    assertThat(Stream.generate(() -> resolver.resolveAddress(name)).limit(4))
        .containsExactly(unresolved, first, second, second);
  }
}
