/**
 * The contract of the HTTPS APIs, shared by gateways and clients: endpoints, JSON encoding and
 * error codes. Request records validate themselves on construction. Amounts are minor units, and
 * times are Unix milliseconds.
 */
package org.offpay.api;
