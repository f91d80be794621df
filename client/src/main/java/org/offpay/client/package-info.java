/** Typed clients of the HTTPS APIs. */
package org.offpay.client;
