/**
 * The deterministic state machine of one shard. It has no threads, clocks, sockets or public-key
 * cryptography: the same log always produces the same rows, archive and answers. {@link
 * org.offpay.ledger.Ledger} is the entry point.
 */
package org.offpay.ledger;
