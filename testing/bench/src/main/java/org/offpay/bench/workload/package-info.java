/** The workload file: its fields, defaults and validation. */
package org.offpay.bench.workload;
