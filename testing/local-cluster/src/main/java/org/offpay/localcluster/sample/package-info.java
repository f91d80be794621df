/**
 * In-memory customers for the demo and the system tests. They use only the public APIs and, unlike
 * the wallet library, can also overspend and reuse serials.
 */
package org.offpay.localcluster.sample;
