package org.offpay.protocol.request;

/**
 * The parts of an HTTP request that a wallet signs.
 *
 * @param method in upper case
 * @param target the path and, if there is one, "?" and the query, exactly as in the request line
 * @param body empty if there is none
 */
public record HttpCall(String method, String target, byte[] body) {}
