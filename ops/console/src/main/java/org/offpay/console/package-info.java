/** The operator's read-only web console. Its page is in the resource directory {@code console}. */
package org.offpay.console;
