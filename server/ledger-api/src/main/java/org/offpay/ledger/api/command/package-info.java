/** Requests that change a shard through its log. Each is idempotent, so a retry is always safe. */
package org.offpay.ledger.api.command;
