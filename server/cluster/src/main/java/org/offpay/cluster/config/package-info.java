/** The configuration files of a cluster and of its processes, and their strict JSON encoding. */
package org.offpay.cluster.config;
