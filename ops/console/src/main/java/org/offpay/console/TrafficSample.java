package org.offpay.console;

import java.util.Map;

/**
 * What happened between two polls.
 *
 * @param gatewayCount the gateways that reported their counters
 * @param shardCount the shards whose new payments are known
 * @param paymentCount payments that settled for the first time
 * @param latencyBuckets by upper bound in seconds, the upload requests that were answered within it
 * @param undecidedCount how many of those requests lacked a verdict in their answer
 */
record TrafficSample(
    long timeMillis,
    double durationSeconds,
    int gatewayCount,
    int shardCount,
    double uploadCount,
    long paymentCount,
    Map<String, Double> verdictCounts,
    Map<String, Double> latencyBuckets,
    double undecidedCount) {}
