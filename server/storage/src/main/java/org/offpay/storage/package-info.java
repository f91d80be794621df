/**
 * A shard's state on disk. The apply thread writes only to memory; background threads write in bulk
 * and without a write-ahead log, because the Raft log is one. {@code docs/internals/storage.md}
 * describes the formats.
 */
package org.offpay.storage;
