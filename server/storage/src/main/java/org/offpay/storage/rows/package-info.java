/** The ledger's sorted rows: in-memory generations over a RocksDB column family. */
package org.offpay.storage.rows;
