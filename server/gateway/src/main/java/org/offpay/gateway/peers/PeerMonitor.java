package org.offpay.gateway.peers;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.wallet.GatewayList;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Zones;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.TokenKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes the other public gateways on a thread of its own, and publishes what it concludes. */
public final class PeerMonitor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long MIN_ROUND_MILLIS = 100;

  /** Beyond 25 peers, rounds get longer, so that a gateway's rate of probes does not grow. */
  private static final long ROUND_MILLIS_PER_PEER = 4;

  /** An answer to an older probe is ignored. */
  private static final int MAX_PROBE_COUNT = 20;

  private static final long LOOKUP_INTERVAL_SECONDS = 5;

  private record Probe(DatagramToken token, byte[] datagram, long sentAtNanos) {}

  private record Listing(Topology topology, long avoidedMask, ServerResponse response) {}

  private final int ownId;
  private final Supplier<Topology> topology;
  private final Supplier<TokenKeys> tokenKeys;
  private final GatewayAdvice advice;
  private final PeerTable table;
  private final DatagramSocket socket = new DatagramSocket();
  private final Cipher cipher = NativeCryptoProvider.INSTANCE.createAesGcmCipher();
  private final SecureRandom random = new SecureRandom();
  private final Deque<Probe> probes = new ArrayDeque<>();

  /** Filled by the second thread, because a name lookup can block for seconds. */
  private final Map<Address, InetSocketAddress> resolvedAddresses = new ConcurrentHashMap<>();

  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(2, new DefaultThreadFactory("peer-monitor", true));

  private volatile Listing listing;
  private volatile boolean isOutageGeneral;
  private volatile int silentCount;

  public PeerMonitor(
      int ownId, Supplier<Topology> topology, Supplier<TokenKeys> tokenKeys, GatewayAdvice advice)
      throws IOException {
    this.ownId = ownId;
    this.topology = topology;
    this.tokenKeys = tokenKeys;
    this.advice = advice;
    table = new PeerTable(ownId);
    listing = createListing(topology.get(), 0);
  }

  /** Starts the probes. {@code condition} is this gateway's. */
  public void start(Supplier<Condition> condition, MeterRegistry registry) {
    Gauge.builder("offpay.gateway.silent.peers", () -> silentCount)
        .description("Other public gateways that do not answer this one's probes")
        .register(registry);
    Gauge.builder("offpay.gateway.avoided.gateways", () -> Long.bitCount(advice.getAvoidedMask()))
        .description("Gateways that this one tells phones to avoid")
        .register(registry);
    threads.scheduleWithFixedDelay(
        this::resolveAddresses, 0, LOOKUP_INTERVAL_SECONDS, TimeUnit.SECONDS);
    threads.execute(
        () -> {
          while (!socket.isClosed()) {
            runRound(condition);
          }
        });
  }

  /** Returns whether most public gateways that have ever answered get an answer from no shard. */
  public boolean isOutageGeneral() {
    return isOutageGeneral;
  }

  /** Serves the list from memory, because phones ask for it when they are in trouble. */
  public Route createRoute() {
    return new Route(
        "GET",
        PublicEndpoints.LIST_GATEWAYS.path(),
        /* maxBodyBytes= */ 0,
        request -> request.sendResponse(listing.response()));
  }

  @Override
  public void close() {
    socket.close();
    threads.shutdownNow();
  }

  private void runRound(Supplier<Condition> condition) {
    Topology current = topology.get();
    List<Gateway> peers = listPeers(current);
    long roundMillis = Math.max(MIN_ROUND_MILLIS, ROUND_MILLIS_PER_PEER * peers.size());
    table.startRound(peers.stream().map(Gateway::id).toList());
    sendProbes(peers);
    receiveAnswers(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(roundMillis));

    PeerTable.Assessment result = table.finishRound(condition.get(), advice.takeServiceMillis());
    advice.publish(result.ownStatus(), result.avoidedMask());
    isOutageGeneral = result.isOutageGeneral();
    silentCount = (int) peers.stream().filter(peer -> !table.isAnswering(peer.id())).count();
    if (listing.avoidedMask() != result.avoidedMask() || !listing.topology().equals(current)) {
      listing = createListing(current, result.avoidedMask());
    }
  }

  private void sendProbes(List<Gateway> peers) {
    DatagramToken token = tokenKeys.get().issueToken(random);
    byte[] datagram = token.encryptRequest(cipher, random, new byte[PeerStatus.PROBE_LENGTH]);
    probes.addFirst(new Probe(token, datagram, System.nanoTime()));
    if (probes.size() > MAX_PROBE_COUNT) {
      probes.removeLast();
    }
    for (Gateway peer : peers) {
      InetSocketAddress address = resolvedAddresses.get(peer.publicAddress());
      try {
        if (address != null) {
          socket.send(new DatagramPacket(datagram, datagram.length, address));
        }
      } catch (IOException | UnsupportedOperationException | IllegalArgumentException e) {
        logger.debug("Cannot send a probe to {}", address, e);
      }
    }
  }

  private void receiveAnswers(long deadlineNanos) {
    byte[] buffer = new byte[DatagramToken.RESPONSE_OVERHEAD + PeerStatus.PROBE_LENGTH];
    for (long remainingNanos;
        (remainingNanos = deadlineNanos - System.nanoTime()) > 0 && !socket.isClosed(); ) {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      try {
        socket.setSoTimeout((int) TimeUnit.NANOSECONDS.toMillis(remainingNanos) + 1);
        socket.receive(packet);
        recordAnswer(Arrays.copyOf(buffer, packet.getLength()));
      } catch (SocketTimeoutException roundIsOver) {
        return;
      } catch (IOException | MalformedMessageException e) {
        logger.debug("Cannot read the answer to a probe", e);
      }
    }
  }

  private void recordAnswer(byte[] answer) {
    for (Probe probe : probes) {
      byte[] plaintext = probe.token().decryptResponse(cipher, probe.datagram(), answer);
      if (plaintext != null) {
        table.recordAnswer(
            PeerStatus.decode(plaintext), (System.nanoTime() - probe.sentAtNanos()) / 1e6);
        return;
      }
    }
  }

  private void resolveAddresses() {
    List<Address> addresses =
        listPeers(topology.get()).stream().map(Gateway::publicAddress).toList();
    resolvedAddresses.keySet().retainAll(addresses);
    for (Address address : addresses) {
      InetSocketAddress resolved = address.resolve();
      if (!resolved.isUnresolved()) {
        resolvedAddresses.put(address, resolved);
      }
    }
  }

  private List<Gateway> listPeers(Topology current) {
    return current.gateways().stream()
        .filter(gateway -> gateway.servesPublicApi() && gateway.id() != ownId)
        .toList();
  }

  private static Listing createListing(Topology topology, long avoidedMask) {
    List<GatewayList.Entry> entries =
        Zones.listPublicGateways(topology.gateways()).stream()
            .map(
                gateway ->
                    new GatewayList.Entry(
                        gateway.id(),
                        gateway.resolvePublicUrl().toString(),
                        gateway.resolveZone(),
                        (avoidedMask & GatewayList.computeMask(gateway.id())) != 0))
            .toList();
    return new Listing(topology, avoidedMask, ServerResponse.ofJson(new GatewayList(entries)));
  }
}
