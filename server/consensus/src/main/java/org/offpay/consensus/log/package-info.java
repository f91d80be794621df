/** The Raft log: checksummed records in segment files that are recycled after compaction. */
package org.offpay.consensus.log;
