/** What a replica measures of itself and the other members, for its timeouts and for handovers. */
package org.offpay.consensus.health;
