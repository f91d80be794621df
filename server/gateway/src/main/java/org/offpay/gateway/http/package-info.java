/** The HTTPS listeners and {@code POST /v1/packets}. */
package org.offpay.gateway.http;
