/** The health, readiness and metrics endpoints of a server process. */
package org.offpay.cluster.monitoring;
