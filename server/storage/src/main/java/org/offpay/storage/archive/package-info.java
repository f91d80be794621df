/** The ledger's archive: fixed-size records in segment files, and their indexes in RocksDB. */
package org.offpay.storage.archive;
