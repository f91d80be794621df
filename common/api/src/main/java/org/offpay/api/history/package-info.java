/** Past money movements: the ledger feed, statements and single payments. */
package org.offpay.api.history;
