/** {@code offpay audit}: checks the ledger from outside, through the bank API alone. */
package org.offpay.cli.audit;
