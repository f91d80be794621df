/** Synthetic traffic that has the JIT compiler compile the hot paths before a gateway is ready. */
package org.offpay.gateway.warmup;
