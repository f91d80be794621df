/** Business days, and the totals of merchants. */
package org.offpay.api.day;
