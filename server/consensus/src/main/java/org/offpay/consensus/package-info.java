/** Raft groups with a durable log and replica recovery. */
package org.offpay.consensus;
