/** The deterministic state machine of one shard. */
package org.offpay.ledger;
