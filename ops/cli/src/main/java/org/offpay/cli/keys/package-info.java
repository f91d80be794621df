/** {@code offpay keys}. */
package org.offpay.cli.keys;
