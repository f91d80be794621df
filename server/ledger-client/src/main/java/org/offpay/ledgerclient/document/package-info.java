/** Versioned cluster documents on shard 0, which every process polls and caches on disk. */
package org.offpay.ledgerclient.document;
