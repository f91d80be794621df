/**
 * The HTTP side of the JSON APIs: routing, authentication, admission, error responses and the
 * OpenAPI document. The operations themselves are in {@code org.offpay.banking}.
 */
package org.offpay.gateway.routes;
