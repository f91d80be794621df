/** Options and output formatting that several subcommands share. */
package org.offpay.cli.common;
