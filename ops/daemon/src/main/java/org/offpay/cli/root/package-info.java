/** The options and error handling that every entry point of {@code offpay} shares. */
package org.offpay.cli.root;
