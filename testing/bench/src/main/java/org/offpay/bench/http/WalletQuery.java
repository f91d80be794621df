package org.offpay.bench.http;

import org.jspecify.annotations.Nullable;
import org.offpay.client.SyncHandler;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;

/**
 * What a phone asks about its wallet, as the shipped {@link SyncHandler} does. One I/O thread calls
 * it.
 */
public interface WalletQuery {
  SyncHandler.Need getNeed();

  /** Returns the holdings of a request over HTTPS, if the query depends on them. */
  @Nullable SyncHoldings createHoldings();

  SyncSection signSection(@Nullable DatagramToken token, @Nullable SyncHoldings holdings);

  /** Returns the extensions of the request over HTTPS that has the section. */
  default SyncExtensions createExtensions() {
    return SyncExtensions.EMPTY;
  }

  /** Stores a response, and returns whether it has answered all that its request asked. */
  boolean handleResponse(SyncResponse response, Attempt attempt);

  /** Ends the query without an answer. */
  void fail(String cause);
}
