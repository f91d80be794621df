/** Which packets and verdicts a relay gives to which peers. */
package org.offpay.relay.routing;
