/**
 * The sync message. {@link org.offpay.gateway.sync.SyncService} answers it, whether it arrived over
 * HTTPS or in a datagram.
 */
package org.offpay.gateway.sync;
