/** Thread pools and pacing. */
package org.offpay.simulator.concurrent;
