/** The seven correctness checks. They read only the recorded history. */
package org.offpay.bench.check;
