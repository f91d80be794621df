package org.offpay.bench.report;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

/**
 * The least CPU time of each unit of work on this machine, in microseconds.
 *
 * @param payment opening a ticket's packet, verifying it in a batch, and signing its receipt
 * @param hpkeExtra what opening takes more without a ticket
 * @param copy hashing a packet, to recognize it
 * @param request verifying a wallet's signature in a batch
 * @param allowance signing one, and issuing its tickets
 * @param handshake the key agreement and the signature of a TLS server
 */
public record WorkCosts(
    double payment,
    double hpkeExtra,
    double copy,
    double request,
    double allowance,
    double handshake) {
  /** Counts only cryptography: nothing for replication, storage or the network. */
  double computeLimitSeconds(TrafficFigures traffic, long handshakeCount) {
    long allowanceCount = traffic.allowanceLatencyMs().count();
    double micros =
        traffic.newPaymentCount() * (payment + traffic.hpkeShare() * hpkeExtra)
            + Math.max(0, traffic.uploadCount() - traffic.newPaymentCount()) * copy
            + (traffic.readLatencyMs().count() + allowanceCount) * request
            + allowanceCount * allowance
            + handshakeCount * handshake;
    return micros / MICROS_PER_SECOND;
  }
}
