/**
 * Replaces replicas that stay down, and restores the spread over zones. Every node with a replica
 * of shard 0 observes the cluster, so that a change of leader does not restart the timers. Only
 * that shard's leader acts, and only by changing the topology, as the operator's commands do. Raft
 * makes each membership change safe, so a wrong observation costs a needless copy and no more.
 */
package org.offpay.node.healing;
