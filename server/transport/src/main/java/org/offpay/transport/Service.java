package org.offpay.transport;

import org.offpay.cluster.tls.Role;

/** The services on a node's port, with their wire numbers and the roles that may call them. */
public enum Service {
  /** Commands and queries. The shard server restricts the roles further for each request. */
  SHARD(1),
  PAYMENTS(2),
  STATUS(3),
  RAFT(4),
  RECOVERY(5),
  VERDICT_CACHE(6),
  /** Operator actions on one node. */
  ADMINISTRATION(7),
  /** A node's copy of the topology, for a process that cannot reach shard 0. */
  TOPOLOGY(8),
  /** {@link #BALANCES} for release 0.5.0, whose empty replies have no sequence. */
  LEGACY_BALANCES(9),
  /** The queries of balance reads, in batches. */
  BALANCES(10),
  /** The second copies of packets that gateways have answered with {@code pending}. */
  PACKET_COPIES(11),
  /** A newer topology for a node that has not reached shard 0 since its start. */
  TOPOLOGY_OFFER(12),
  /** Payments that the shard verifies, decides and signs. {@link #PAYMENTS} only decides. */
  VERDICTS(13),
  /** A node's resources, and what its replicas use of them. */
  NODE_LOAD(28),
  /** What healing is doing, from shard 0's leader. */
  HEALING(29),
  /** The bytes that a node has left for live allowances. */
  FREE_MEMORY(14);

  private final int number;

  Service(int number) {
    this.number = number;
  }

  int getNumber() {
    return number;
  }

  boolean allowsRole(Role role) {
    return switch (this) {
      case SHARD, STATUS, TOPOLOGY -> true;
      case PAYMENTS, VERDICTS, VERDICT_CACHE, PACKET_COPIES -> role.isGateway();
      case RAFT, RECOVERY, TOPOLOGY_OFFER, FREE_MEMORY -> role == Role.NODE;
      case BALANCES, LEGACY_BALANCES -> role != Role.NODE;
      case NODE_LOAD, HEALING -> !role.isGateway();
      case ADMINISTRATION -> role.mayAdministerCluster();
    };
  }
}
