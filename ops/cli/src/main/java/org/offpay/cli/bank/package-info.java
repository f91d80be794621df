/** {@code offpay bank}: the bank API from a terminal. Amounts are typed in major units. */
package org.offpay.cli.bank;
