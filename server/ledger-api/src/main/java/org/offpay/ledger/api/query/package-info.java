/** Requests that read a shard without changing it. */
package org.offpay.ledger.api.query;
