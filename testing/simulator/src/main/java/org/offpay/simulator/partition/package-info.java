/** The division of a crowd among processes, and the sockets between them. */
package org.offpay.simulator.partition;
