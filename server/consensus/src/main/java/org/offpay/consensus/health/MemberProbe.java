package org.offpay.consensus.health;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.transport.RpcException;

/**
 * Asks one other member for its {@link Delays}, and times the round trip. The probes also keep the
 * connection open, without which an election would start with TLS handshakes. Thread-safe.
 */
final class MemberProbe {
  private static final long INTERVAL_MILLIS = 300;
  private static final long TIMEOUT_MILLIS = 3_000;

  /** A member that has not answered a probe within this time counts as absent. */
  private static final long MAX_WAIT_MILLIS = 1_500;

  /**
   * The response to a probe.
   *
   * @param reachesRequester whether the member's own probes of the requester are answered
   */
  record Report(Delays delays, boolean reachesRequester) {
    static Report readFrom(DataInput input) throws IOException {
      Delays delays = Delays.readFrom(input);
      boolean reachesRequester = input.readBoolean();
      try {
        return new Report(delays.withGatewayMillis(input.readLong()), reachesRequester);
      } catch (EOFException e) {
        // The member does not know the gateways' round trip, or runs release 0.6.0.
        return new Report(delays, reachesRequester);
      }
    }

    void writeTo(DataOutput output) throws IOException {
      delays.writeTo(output);
      output.writeBoolean(reachesRequester);
      if (delays.gatewayMillis().isPresent()) {
        output.writeLong(delays.gatewayMillis().getAsLong());
      }
    }
  }

  /** The latest report, with its round trip or the age of the running probe if that is longer. */
  record Observation(Report report, long roundTripMillis) {}

  private final GroupChannel channel;
  private final int nodeId;
  private long startMillis = PauseDetector.getMonotonicMillis() - INTERVAL_MILLIS;
  private boolean isRunning;
  private boolean isConnected;
  private @Nullable Observation latest;

  MemberProbe(GroupChannel channel, int nodeId) {
    this.channel = channel;
    this.nodeId = nodeId;
  }

  /** Does not block. */
  void probeIfDue() {
    if (startProbe()) {
      channel
          .sendRequest(nodeId, MessageType.REPORT_DELAYS, output -> {}, TIMEOUT_MILLIS)
          .thenApply(body -> Encoding.decode(body, Report::readFrom))
          .whenComplete(this::finishProbe);
    }
  }

  /** Is also true for a member of release 0.5.0, which refuses the probe. */
  synchronized boolean isConnected() {
    return isConnected;
  }

  synchronized Optional<Observation> findObservation() {
    long waitMillis = isRunning ? PauseDetector.getMonotonicMillis() - startMillis : 0;
    return latest == null || waitMillis > MAX_WAIT_MILLIS
        ? Optional.empty()
        : Optional.of(
            new Observation(latest.report(), Math.max(latest.roundTripMillis(), waitMillis)));
  }

  private synchronized boolean startProbe() {
    long nowMillis = PauseDetector.getMonotonicMillis();
    // At multiples of the interval, so that the probes of all groups share socket writes.
    if (isRunning
        || Math.floorDiv(nowMillis, INTERVAL_MILLIS)
            == Math.floorDiv(startMillis, INTERVAL_MILLIS)) {
      return false;
    }
    isRunning = true;
    startMillis = nowMillis;
    return true;
  }

  private synchronized void finishProbe(Report report, @Nullable Throwable error) {
    isRunning = false;
    isConnected =
        error == null || RpcException.from(error).getReason() != RpcException.Reason.UNREACHABLE;
    latest =
        error == null
            ? new Observation(report, PauseDetector.getMonotonicMillis() - startMillis)
            : null;
  }
}
