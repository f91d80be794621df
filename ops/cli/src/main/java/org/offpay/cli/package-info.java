/** The offpay command. */
package org.offpay.cli;
