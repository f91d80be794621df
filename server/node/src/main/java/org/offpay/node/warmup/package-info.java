/** Exercises the settlement path at start, so that the first real payments run compiled code. */
package org.offpay.node.warmup;
