package org.offpay.gateway.http;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.offpay.gateway.http.ConnectionMetrics.DropReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one listener on one event loop. A connection is <em>busy</em> while the server
 * owes it a response, and otherwise <em>idle</em> since its last progress, also in the middle of a
 * handshake or a request. At the limit, a new connection replaces the one that is idle longest.
 * Confined to the event loop, except for {@link #getOpenCount}.
 */
final class ConnectionTable {
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  private static final Logger logger = LoggerFactory.getLogger(ConnectionTable.class);

  private final int maxOpenCount;
  private final ConnectionMetrics metrics;
  private final LongSupplier clockNanos;
  private final Set<AcceptedConnection> busyConnections = new HashSet<>();

  /** In access order, so the first entry has been idle longest. */
  private final Map<AcceptedConnection, Long> idleSinceNanos = new LinkedHashMap<>(16, 0.75f, true);

  private volatile int openCount;
  private int unloggedEvictionCount;

  ConnectionTable(int maxOpenCount, ConnectionMetrics metrics, LongSupplier clockNanos) {
    this.maxOpenCount = maxOpenCount;
    this.metrics = metrics;
    this.clockNanos = clockNanos;
  }

  ConnectionMetrics getMetrics() {
    return metrics;
  }

  int getOpenCount() {
    return openCount;
  }

  /** If all the others are busy at the limit, {@code connection} itself is dropped. */
  void addConnection(AcceptedConnection connection) {
    markIdle(connection);
    updateOpenCount();
    if (openCount > maxOpenCount) {
      unloggedEvictionCount++;
      dropLongestIdle(DropReason.CONNECTION_LIMIT);
    }
  }

  void markIdle(AcceptedConnection connection) {
    if (idleSinceNanos.put(connection, clockNanos.getAsLong()) == null) {
      busyConnections.remove(connection);
    }
  }

  void markBusy(AcceptedConnection connection) {
    idleSinceNanos.remove(connection);
    busyConnections.add(connection);
  }

  void removeConnection(AcceptedConnection connection) {
    if (idleSinceNanos.remove(connection) == null) {
      busyConnections.remove(connection);
    }
    updateOpenCount();
  }

  /** Applies {@link #IDLE_TIMEOUT} and logs evictions. One periodic call replaces all timers. */
  void sweepConnections() {
    long cutoffNanos = clockNanos.getAsLong() - IDLE_TIMEOUT.toNanos();
    while (!idleSinceNanos.isEmpty()
        && idleSinceNanos.values().iterator().next() - cutoffNanos <= 0) {
      dropLongestIdle(DropReason.IDLE_TIMEOUT);
    }
    if (unloggedEvictionCount > 0) {
      logger.warn(
          "Closed the {} longest idle connections at this event loop's limit of {}",
          unloggedEvictionCount,
          maxOpenCount);
      unloggedEvictionCount = 0;
    }
  }

  List<AcceptedConnection> listConnections() {
    return Stream.concat(idleSinceNanos.keySet().stream(), busyConnections.stream()).toList();
  }

  private void dropLongestIdle(DropReason reason) {
    AcceptedConnection connection = idleSinceNanos.keySet().iterator().next();
    removeConnection(connection);
    connection.drop(reason);
  }

  private void updateOpenCount() {
    openCount = idleSinceNanos.size() + busyConnections.size();
  }
}
