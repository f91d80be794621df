/** The HTTP/1.1 server on Netty: accepting, limiting and serving connections, and routing. */
package org.offpay.gateway.http;
