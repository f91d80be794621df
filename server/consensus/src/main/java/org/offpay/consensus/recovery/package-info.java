/**
 * Replica recovery. Raft assumes that a disk never forgets; this package detects a disk that may
 * have, and finds the floor below which the replica must not vote.
 */
package org.offpay.consensus.recovery;
