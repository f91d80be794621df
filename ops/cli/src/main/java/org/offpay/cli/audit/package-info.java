/** {@code offpay audit}. */
package org.offpay.cli.audit;
