/** Payments that the bank owes because a restore from backup lost them. */
package org.offpay.api.claim;
