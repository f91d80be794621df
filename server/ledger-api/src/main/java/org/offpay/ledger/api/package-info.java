/**
 * What a shard can be asked and what it answers. Gateways, nodes and tools share these types; only
 * nodes see the state machine behind them. A request validates its arguments on construction, so an
 * invalid one never reaches the log.
 */
package org.offpay.ledger.api;
