/**
 * Typed clients of the HTTPS APIs. {@code PublicCalls}, {@code WalletCalls} and {@code BankCalls}
 * build requests without doing I/O; {@code ApiClient} sends them with failover between gateways.
 */
package org.offpay.client;
