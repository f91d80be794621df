/** Logging of every offpay process: one JSON object per line on standard error. */
package org.offpay.cli.logging;
