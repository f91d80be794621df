/** The records of a shard's archive, which is also its ledger feed. */
package org.offpay.ledger.api.feed;
