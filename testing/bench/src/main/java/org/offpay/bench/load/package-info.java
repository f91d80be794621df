/** Sends the timed load and reads the ledger afterwards. */
package org.offpay.bench.load;
