/** An operator's view of a running cluster, and changes to its topology and certificates. */
package org.offpay.admin;
