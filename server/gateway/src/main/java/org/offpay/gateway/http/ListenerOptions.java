package org.offpay.gateway.http;

import io.netty.handler.ssl.SslContext;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;

/**
 * The settings of an {@link HttpListener}.
 *
 * @param name the value of the {@code listener} label of its metrics
 * @param tls supplies the current context for each connection; empty for plain HTTP
 */
record ListenerOptions(
    String name,
    Address address,
    Optional<Supplier<SslContext>> tls,
    int maxConnectionCount,
    ByteBudget budget,
    IntSupplier maxRequestLineBytes) {
  ListenerOptions(
      String name,
      Address address,
      Optional<Supplier<SslContext>> tls,
      int maxConnectionCount,
      ByteBudget budget) {
    this(
        name,
        address,
        tls,
        maxConnectionCount,
        budget,
        () -> SerialRequestDecoder.MAX_REQUEST_LINE_BYTES);
  }
}
