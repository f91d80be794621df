/** The figures of a run and their JSON form. */
package org.offpay.bench.report;
