/** Checks the ledger from outside, through the bank API alone. */
package org.offpay.audit;
