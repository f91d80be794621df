/** Cluster configuration, mutual TLS transport and the shard client. */
package org.offpay.rpc;
