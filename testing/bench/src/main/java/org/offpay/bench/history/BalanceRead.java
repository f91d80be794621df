package org.offpay.bench.history;

/** A successful balance read of the wallet with index {@code wallet}. */
public record BalanceRead(
    int wallet, int gateway, long startMicros, long endMicros, long balance, long escrow) {}
