/** The read-only web console. Its page is in the resource directory {@code web-console}. */
package org.offpay.console;
