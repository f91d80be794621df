package org.offpay.consensus;

/**
 * The identity of a {@link RaftHost}.
 *
 * @param clusterId differs between clusters that share a machine: letters, digits, '_' and '-'
 */
public record HostOptions(String clusterId, int nodeId) {}
