/** Wallets, deposits, allowances and packets, prepared through the public APIs. */
package org.offpay.bench.setup;
