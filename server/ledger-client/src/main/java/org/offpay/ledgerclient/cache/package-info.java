/**
 * Signed verdicts by packet digest: the table that gateways and nodes both keep, and the service
 * through which gateways share theirs. All of it may be lost at any time.
 */
package org.offpay.ledgerclient.cache;
