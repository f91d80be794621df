/** Consistent snapshots of the whole ledger. */
package org.offpay.api.snapshot;
