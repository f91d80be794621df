/** The operator's limits on allowances, retention and compensation. */
package org.offpay.api.policy;
