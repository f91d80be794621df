package org.offpay.localcluster.network;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.offpay.cluster.config.Address;

/**
 * Allocates loopback ports that stay free while their server is down. They lie outside the
 * ephemeral range, so no outgoing connection takes one. An allocator claims a block of ports by
 * listening on its first, which excludes other allocators, in any process, until it is closed.
 */
public final class PortAllocator implements Closeable {
  private static final int BLOCK_SIZE = 50;
  private static final int LOWEST_PORT = 1_050;
  private static final int END_PORT = 65_500;

  /** Lower ports are often those of services that may start later. */
  private static final int LOWEST_PREFERRED_PORT = 12_000;

  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** Inclusive bounds. */
  record PortRange(int first, int last) {
    boolean overlapsBlock(int firstPort) {
      return firstPort <= last && firstPort + BLOCK_SIZE > first;
    }
  }

  /** The first port of each block, the most suitable first. */
  private final List<Integer> blockPorts = new ArrayList<>();

  private final List<ServerSocket> blockClaims = new ArrayList<>();
  private int nextPort;
  private int blockEndPort;

  public PortAllocator() {
    this(readEphemeralRange());
  }

  /** Uses {@code ephemeralRange} only if no block outside it is free. */
  PortAllocator(PortRange ephemeralRange) {
    for (int port = LOWEST_PORT; port < END_PORT; port += BLOCK_SIZE) {
      blockPorts.add(port);
    }
    // A stopped cluster claims nothing, so a random order makes reuse of its ports unlikely.
    Collections.shuffle(blockPorts);
    blockPorts.sort(
        Comparator.comparing(ephemeralRange::overlapsBlock)
            .thenComparing(port -> port < LOWEST_PREFERRED_PORT));
  }

  /** Returns the address of the first of {@code portCount} consecutive free ports. */
  public synchronized Address allocatePorts(int portCount) throws IOException {
    int freeCount = 0;
    while (freeCount < portCount) {
      if (nextPort == blockEndPort) {
        claimBlock();
        freeCount = 0;
      }
      Optional<ServerSocket> probe = tryBind(nextPort++);
      freeCount = probe.isPresent() ? freeCount + 1 : 0;
      if (probe.isPresent()) {
        probe.get().close();
      }
    }
    return new Address(InetAddress.getLoopbackAddress().getHostAddress(), nextPort - portCount);
  }

  /** Keeps other allocators from the block of {@code port}, whose own allocator has been closed. */
  public synchronized void claimBlockOf(int port) throws IOException {
    tryBind(port - (port - LOWEST_PORT) % BLOCK_SIZE).ifPresent(blockClaims::add);
  }

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket claim : blockClaims) {
      claim.close();
    }
  }

  private void claimBlock() throws IOException {
    for (int claimPort : blockPorts) {
      Optional<ServerSocket> claim = tryBind(claimPort);
      if (claim.isPresent()) {
        blockClaims.add(claim.get());
        nextPort = claimPort + 1;
        blockEndPort = claimPort + BLOCK_SIZE;
        return;
      }
    }
    throw new IOException("no free port from " + LOWEST_PORT + " to " + END_PORT);
  }

  /** Without the Linux setting, returns a range that covers the defaults of the other systems. */
  private static PortRange readEphemeralRange() {
    try {
      String[] bounds = Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).split("\\s+", -1);
      return new PortRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
    } catch (IOException notLinux) {
      return new PortRange(32_768, 65_535);
    }
  }

  private static Optional<ServerSocket> tryBind(int port) throws IOException {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (BindException portInUse) {
      return Optional.empty();
    }
  }
}
