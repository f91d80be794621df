/** Uploads a relay's packets to the bank's gateways. */
package org.offpay.relay.upload;
