/**
 * Where replicas belong, and how they get there. The operator's commands and the nodes' healer
 * share it: {@link org.offpay.ledgerclient.placement.ShardPlacement} chooses a target, and {@link
 * org.offpay.ledgerclient.placement.ShardMove} turns that into successive topologies. Each shard's
 * leader makes its Raft group follow the topology, so an interrupted move needs no record.
 */
package org.offpay.ledgerclient.placement;
