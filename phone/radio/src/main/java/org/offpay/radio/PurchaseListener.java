package org.offpay.radio;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.RequestTerms;

/** The buyer's screen. It is called on the radio's thread. */
public interface PurchaseListener {
  /** Shows the authentic name and amount. Nothing is paid before {@link Offer#confirm}. */
  void onOffer(Offer offer);

  /** Called exactly once. */
  void onResult(PurchaseResult result);

  /** A seller's verified offer. Any thread may answer it, once. */
  interface Offer {
    RequestTerms getTerms();

    /** Returns six digits that must equal those on the seller's screen, or null after a scan. */
    @Nullable String getComparisonCode();

    void confirm();

    /** Cancels the purchase or, in a comparison, tries the next seller in range. */
    void reject();
  }
}
