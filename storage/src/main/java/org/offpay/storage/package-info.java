/** Ledger rows in RocksDB and the sequential archive. */
package org.offpay.storage;
