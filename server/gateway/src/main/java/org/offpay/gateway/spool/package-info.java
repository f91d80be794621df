/** Durable storage and replay of delivered packets that have no verdict yet. */
package org.offpay.gateway.spool;
