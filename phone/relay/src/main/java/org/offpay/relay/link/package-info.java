/** The radio interface, its implementations on sockets and in memory, and fragmentation. */
package org.offpay.relay.link;
