/** The commands that create, inspect and change a cluster. */
package org.offpay.cli.cluster;
