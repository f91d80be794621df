/**
 * What the ledger needs from storage. Nothing here has to be durable by itself: a replica's durable
 * state is its last Raft snapshot plus the log. A storage failure is an unchecked exception, which
 * stops the replica.
 */
package org.offpay.ledger.store;
