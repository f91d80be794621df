/** A simulated phone: the app around the wallet and relay libraries, and its faults. */
package org.offpay.simulator.phone;
