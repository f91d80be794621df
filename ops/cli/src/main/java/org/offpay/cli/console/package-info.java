/** {@code offpay console}. */
package org.offpay.cli.console;
