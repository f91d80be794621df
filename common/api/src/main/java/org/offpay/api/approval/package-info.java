/** Transactions that need a second person. */
package org.offpay.api.approval;
