package org.offpay.bench.history;

/** The totals of a snapshot, less those that the cluster held before set-up. */
public record SnapshotRead(long startMicros, long endMicros, long balanceTotal, long escrowTotal) {}
