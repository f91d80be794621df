package org.offpay.consensus;

import java.time.InstantSource;

/**
 * The identity and the clock of a {@link RaftHost}.
 *
 * @param clusterId differs between clusters that share a machine: letters, digits, '_' and '-'
 * @param clock this node's contribution to the majority time of its groups
 */
public record HostOptions(String clusterId, int nodeId, InstantSource clock) {}
