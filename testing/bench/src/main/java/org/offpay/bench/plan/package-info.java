/** Turns a workload into payments and a send schedule. Deterministic for a seed; no I/O. */
package org.offpay.bench.plan;
