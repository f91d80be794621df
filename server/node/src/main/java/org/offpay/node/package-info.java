/** The node process: it hosts one replica of each shard that the topology places on it. */
package org.offpay.node;
