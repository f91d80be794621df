/**
 * The {@code key-ring} cluster document: the bank's online keys, signed by the offline root key,
 * with each secret wrapped to each gateway. {@code KeyRingEditor} changes it offline and {@code
 * OnlineKeys} is its opened form on a gateway.
 */
package org.offpay.crypto.keyring;
