/** The figures of a whole run, and their presentation as a self-contained HTML page. */
package org.offpay.simulator.report;
