/** Cluster provisioning, local processes and fault injection. */
package org.offpay.localcluster;
