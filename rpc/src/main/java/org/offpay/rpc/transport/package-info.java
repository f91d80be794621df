/**
 * Request/response calls over mutual TLS. A node has one {@link org.offpay.rpc.transport.RpcServer}
 * with numbered services, which other processes call through a {@link
 * org.offpay.rpc.transport.NodeLink}.
 */
package org.offpay.rpc.transport;
