/** The loopback network of a local cluster: port allocation and partitions. */
package org.offpay.localcluster.network;
