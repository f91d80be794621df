/** Sequential file writes and file checksums, which the Raft log and the archive share. */
package org.offpay.io;
