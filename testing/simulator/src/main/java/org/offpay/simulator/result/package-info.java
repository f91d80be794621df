/** What a partition measures, in a compact form that merges, and the audit of the merged result. */
package org.offpay.simulator.result;
