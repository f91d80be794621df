/** Commands, queries and results of a shard. */
package org.offpay.ledger.api;
