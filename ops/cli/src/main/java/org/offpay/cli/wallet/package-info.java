/** {@code offpay wallet}: the wallet and relay libraries at a terminal. */
package org.offpay.cli.wallet;
