/** An asynchronous HTTPS client that behaves like a crowd of phones. */
package org.offpay.bench.http;
