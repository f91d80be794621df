/**
 * Request/response calls over mutual TLS. A node has one {@link org.offpay.transport.RpcServer}
 * with numbered services, which other processes call through a {@link
 * org.offpay.transport.NodeLink}.
 */
package org.offpay.transport;
