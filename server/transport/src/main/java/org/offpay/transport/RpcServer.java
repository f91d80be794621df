package org.offpay.transport;

import io.netty.channel.ChannelFuture;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;

/** A node's mutual TLS port. Services may be registered at any time. */
public final class RpcServer implements AutoCloseable {
  record Registration(Service service, ServiceHandler handler) {}

  private final Map<Integer, Registration> registrations = new ConcurrentHashMap<>();
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final List<Consumer<Identity>> disconnectListeners = new CopyOnWriteArrayList<>();
  private final Address address;

  RpcServer(Transport transport, Address listenAddress) throws IOException {
    ChannelFuture binding =
        transport
            .bind(
                listenAddress,
                () ->
                    new ServerConnection(
                        transport.getCredentials(),
                        registrations,
                        caller -> disconnectListeners.forEach(listener -> listener.accept(caller)),
                        channels,
                        transport.selectEventLoop()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + listenAddress + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    channels.add(binding.channel());
    address =
        new Address(
            listenAddress.host(), ((InetSocketAddress) binding.channel().localAddress()).getPort());
  }

  public void register(Service service, ServiceHandler handler) {
    if (registrations.putIfAbsent(service.getNumber(), new Registration(service, handler))
        != null) {
      throw new IllegalStateException("service " + service + " is already registered");
    }
  }

  /** Calls {@code listener} on an I/O thread whenever an authenticated connection closes. */
  public void addDisconnectListener(Consumer<Identity> listener) {
    disconnectListeners.add(listener);
  }

  /** Returns the bound address, with the actual port if port 0 was requested. */
  public Address getAddress() {
    return address;
  }

  /** Closes the port and its connections. */
  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }
}
