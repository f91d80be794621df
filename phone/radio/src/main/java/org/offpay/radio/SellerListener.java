package org.offpay.radio;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.SaleResult;

/** The seller's screen. It is called on the radio's thread. */
public interface SellerListener {
  /**
   * Reports a stored decision. Only {@link SaleResult#PAID}, once for a payment, is success. After
   * {@link SaleResult#OTHER_REQUEST}, stop selling and ask whether it is the same purchase: if so,
   * cancel the current request, and otherwise offer it again.
   */
  void onPayment(Acceptance acceptance, SaleResult result);

  /** Shows {@code comparisonCode} to a buyer without a camera, until {@link #onBuyerLeft}. */
  default void onComparison(String comparisonCode, RequestTerms terms) {}

  /** Reports the end of a buyer's connection, with the code that was shown for it, if any. */
  default void onBuyerLeft(@Nullable String comparisonCode) {}
}
