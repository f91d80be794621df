/** The {@code offpay bench} command. */
package org.offpay.cli.bench;
