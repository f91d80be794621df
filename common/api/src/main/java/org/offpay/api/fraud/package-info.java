/** Proofs of double spends and overspends, and the compensation of their payees. */
package org.offpay.api.fraud;
