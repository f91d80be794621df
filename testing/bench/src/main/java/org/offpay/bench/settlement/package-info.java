/** The settlement tier alone: verified payments sent straight to the nodes. */
package org.offpay.bench.settlement;
