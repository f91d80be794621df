/** The commands that run a server in the foreground. */
package org.offpay.cli.server;
