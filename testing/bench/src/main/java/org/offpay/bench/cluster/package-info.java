/** The cluster under test: connections to it, its resource usage, and fault injection. */
package org.offpay.bench.cluster;
