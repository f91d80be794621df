/**
 * What the public gateways know about each other, so that each can tell phones which to avoid.
 *
 * <p>{@link org.offpay.gateway.peers.PeerMonitor} sends every other gateway a datagram ten times a
 * second, on the phones' UDP port, and gets its {@link org.offpay.gateway.peers.PeerStatus}. {@link
 * org.offpay.gateway.peers.PeerTable} turns the answers into advice, which the listeners read from
 * {@link org.offpay.gateway.peers.GatewayAdvice}. No promise depends on any of it.
 */
package org.offpay.gateway.peers;
