/** Crowd simulation on the phone libraries. */
package org.offpay.simulator;
