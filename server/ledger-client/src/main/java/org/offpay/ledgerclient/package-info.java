/** Ledger operations that span several shards: balances, debits, registration and snapshots. */
package org.offpay.ledgerclient;
