/** The gateway's one limit on memory for work in progress, and the classes of that work. */
package org.offpay.gateway.budget;
