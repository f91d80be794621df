/**
 * One replica: its life cycle from disk check through recovery to removal, and the path of
 * proposals, reads and messages into and out of the Raft library.
 */
package org.offpay.consensus.replica;
