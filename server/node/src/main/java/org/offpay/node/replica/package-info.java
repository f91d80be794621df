/**
 * One replica of one shard: its ledger under Raft, its reads, and its transfers to other shards.
 */
package org.offpay.node.replica;
