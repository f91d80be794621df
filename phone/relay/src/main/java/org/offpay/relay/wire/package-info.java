/** The messages of a contact between two relays, and the set reconciliation that they carry. */
package org.offpay.relay.wire;
