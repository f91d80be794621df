/**
 * Sealing tickets: one symmetric key for each serial of an allowance, so that a gateway opens a
 * packet without a key agreement and without stored state.
 */
package org.offpay.protocol.ticket;
