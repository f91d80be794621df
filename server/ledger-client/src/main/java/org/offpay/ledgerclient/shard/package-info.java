/** Calls to one shard: routing to its leader, batching and retries, and their server side. */
package org.offpay.ledgerclient.shard;
