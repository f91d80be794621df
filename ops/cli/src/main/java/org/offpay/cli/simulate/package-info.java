/** {@code offpay simulate}: a crowd of simulated phones against a real cluster. */
package org.offpay.cli.simulate;
