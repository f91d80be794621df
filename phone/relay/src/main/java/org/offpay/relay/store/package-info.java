/** The records that a relay persists, the storage interface, and its implementation in a file. */
package org.offpay.relay.store;
