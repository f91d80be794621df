package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
    AddressResolver resolver = new AddressResolver(address -> lookups.next(), Runnable::run);

    assertThat(Stream.generate(() -> resolver.resolveAddress(name)).limit(4))
        .containsExactly(unresolved, first, second, second);
  }

  @Test
  void resolveAddress_lookupBlocks_returnsTheLatestResultAndLaterTheNewOne() {
    Address name = new Address("node.test", 7000);
    InetSocketAddress first = new Address("127.0.0.1", name.port()).resolve();
    InetSocketAddress second = new Address("127.0.0.2", name.port()).resolve();
    CompletableFuture<InetSocketAddress> blockedLookup =
        new CompletableFuture<InetSocketAddress>().completeOnTimeout(second, 30, TimeUnit.SECONDS);
    AtomicInteger lookupCount = new AtomicInteger();
    AddressResolver resolver =
        new AddressResolver(
            address -> lookupCount.getAndIncrement() == 0 ? first : blockedLookup.join(),
            task -> new Thread(task, "lookup").start());

    assertThat(Stream.generate(() -> resolver.resolveAddress(name)).limit(3)).containsOnly(first);
    TestNetwork.waitUntil(() -> lookupCount.get() == 2);

    blockedLookup.complete(second);
    TestNetwork.waitUntil(() -> resolver.resolveAddress(name).equals(second));
  }
}
