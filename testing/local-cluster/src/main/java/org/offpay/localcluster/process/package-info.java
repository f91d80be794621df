/** Operating system processes of a local cluster: start, signals, sizing and resource usage. */
package org.offpay.localcluster.process;
