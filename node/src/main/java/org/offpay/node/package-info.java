/** The settlement node process. */
package org.offpay.node;
