package org.offpay.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;

/**
 * A phone's side of one {@link SyncClient#synchronize} call, whose thread calls every method. The
 * defaults are those of a relay, which only uploads.
 */
public interface SyncHandler {
  /** What the phone has yet to ask, beside verdicts. */
  enum Need {
    NONE,
    /** The answer to a section, on either transport. */
    SECTION,
    /** Data that only HTTPS carries. */
    UPDATES
  }

  /** Stores a response. {@code isDatagram} means that it cannot have updates. */
  void handleResponse(SyncResponse response, boolean isDatagram) throws IOException;

  /** The call sends further requests until this is {@code NONE}. */
  default Need getNeed() {
    return Need.NONE;
  }

  /** Returns the holdings of the next request over HTTPS. */
  default @Nullable SyncHoldings createHoldings(int maxStatementLimit) {
    return null;
  }

  /** Returns the section of the next request, or null if the phone has no question. */
  default @Nullable SyncSection signSection(
      @Nullable DatagramToken token, @Nullable SyncHoldings holdings) {
    return null;
  }

  /** Returns the extensions of the request over HTTPS that has the section. */
  default SyncExtensions createExtensions() {
    return SyncExtensions.EMPTY;
  }

  /** Returns how many allowances the phone expects in a status. */
  default int countAllowances() {
    return 0;
  }
}
