/** Turns a leader's payments and commands into few, large log entries. */
package org.offpay.node.proposal;
