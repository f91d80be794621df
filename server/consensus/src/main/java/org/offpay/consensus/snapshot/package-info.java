/** Snapshots: directories of immutable, checksummed files, and their incremental transfer. */
package org.offpay.consensus.snapshot;
