package org.offpay.localcluster.network;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.offpay.cluster.config.Address;

/**
 * Allocates loopback ports that stay free while their server is down. They lie below the ephemeral
 * range, so no outgoing connection takes one. An allocator claims a block of ports by listening on
 * its first, which excludes other allocators, in any process, until it is closed.
 */
public final class PortAllocator implements Closeable {
  private static final int FIRST_PORT = 12_000;
  private static final int BLOCK_SIZE = 50;
  private static final int BLOCK_COUNT = 400;

  private final List<ServerSocket> blockClaims = new ArrayList<>();
  private int nextPort;
  private int blockEndPort;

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

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket claim : blockClaims) {
      claim.close();
    }
  }

  private void claimBlock() throws IOException {
    int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int attempt = 0; attempt < BLOCK_COUNT; attempt++) {
      int claimPort = FIRST_PORT + (firstBlock + attempt) % BLOCK_COUNT * BLOCK_SIZE;
      Optional<ServerSocket> claim = tryBind(claimPort);
      if (claim.isPresent()) {
        blockClaims.add(claim.get());
        nextPort = claimPort + 1;
        blockEndPort = claimPort + BLOCK_SIZE;
        return;
      }
    }
    throw new IOException(
        "no free port from " + FIRST_PORT + " to " + (FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE));
  }

  private static Optional<ServerSocket> tryBind(int port) throws IOException {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (BindException portInUse) {
      return Optional.empty();
    }
  }
}
