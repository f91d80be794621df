/** What the row store and the archive share: RocksDB, write generations and background threads. */
package org.offpay.storage.engine;
