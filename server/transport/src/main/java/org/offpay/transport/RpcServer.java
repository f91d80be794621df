package org.offpay.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;

/** A node's mutual TLS port. Services may be registered at any time. */
public final class RpcServer implements AutoCloseable {
  record Registration(Service service, ServiceHandler handler) {}

  private final Map<Integer, Registration> registrations = new ConcurrentHashMap<>();
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final List<Consumer<Identity>> disconnectListeners = new CopyOnWriteArrayList<>();
  private final Map<ServerConnection, Identity> callers = new ConcurrentHashMap<>();
  private final Transport transport;
  private final EventLoopWatchdog watchdog;
  private final Address address;
  private volatile IntFunction<Optional<Address>> relayTargets = nodeId -> Optional.empty();

  RpcServer(Transport transport, Address listenAddress) throws IOException {
    this.transport = transport;
    watchdog = new EventLoopWatchdog(transport.serverEventLoops);
    ChannelFuture binding =
        transport
            .bind(
                listenAddress,
                () ->
                    new ServerConnection(
                        transport.getCredentials(), this, transport.selectEventLoop()))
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

  /** Lets any authenticated caller connect through this server to the nodes in {@code links}. */
  public void enableRelay(NodeLinks links) {
    relayTargets = links::findAddress;
  }

  /**
   * Returns the share of the connected gateways that reach this server only through a relay. It is
   * 1 while a thread that serves them is blocked, because they cannot report that.
   */
  public double getRelayedGatewayShare() {
    if (watchdog.isStalled()) {
      return 1;
    }
    Map<Identity, Boolean> isRelayedByGateway = new HashMap<>();
    callers.forEach(
        (connection, caller) -> {
          if (caller.role().isGateway()) {
            isRelayedByGateway.merge(caller, connection.isRelayed(), Boolean::logicalOr);
          }
        });
    return (double) Collections.frequency(isRelayedByGateway.values(), true)
        / Math.max(1, isRelayedByGateway.size());
  }

  /** Returns a round trip that most reporting gateways reach or exceed, if any reports one. */
  public OptionalLong findGatewayRoundTripMillis() {
    Map<Identity, Long> millisByGateway = new HashMap<>();
    callers.forEach(
        (connection, caller) -> {
          if (caller.role().isGateway()) {
            connection
                .findRoundTripMillis()
                .ifPresent(millis -> millisByGateway.merge(caller, millis, Math::min));
          }
        });
    return millisByGateway.values().stream()
        .mapToLong(Long::longValue)
        .sorted()
        .skip(Math.max(0, millisByGateway.size() - 1) / 2)
        .findFirst();
  }

  @Nullable Registration findRegistration(int serviceNumber) {
    return registrations.get(serviceNumber);
  }

  void addChannel(Channel channel) {
    channels.add(channel);
  }

  void addCaller(ServerConnection connection, Identity caller) {
    callers.put(connection, caller);
  }

  void removeCaller(ServerConnection connection, Identity caller) {
    callers.remove(connection);
    disconnectListeners.forEach(listener -> listener.accept(caller));
  }

  /** Returns false unless {@code nodeId} is in the topology: a caller cannot name an address. */
  boolean startRelay(Channel channel, ServerConnection connection, long nodeId) {
    Optional<Address> target =
        nodeId == (int) nodeId ? relayTargets.apply((int) nodeId) : Optional.empty();
    if (target.isPresent()) {
      callers.remove(connection);
      transport.startRelay(channel, connection, target.get());
    }
    return target.isPresent();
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
