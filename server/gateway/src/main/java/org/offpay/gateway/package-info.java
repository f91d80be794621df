/** The gateway process. */
package org.offpay.gateway;
