package org.offpay.radio;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.StallCode;

/**
 * What a seller offers to the buyers who reach her.
 *
 * @param request the one sale on her screen, or null if each buyer gets a new request
 * @param amount in minor units, or {@link StallCode#NO_AMOUNT} if each buyer names one
 * @param comparesCodes whether buyers without a camera can find her
 */
public record SaleTerms(@Nullable PaymentRequest request, long amount, boolean comparesCodes) {
  /** Offers one sale, to a buyer who scans {@code request} or the stall code. */
  public static SaleTerms forRequest(PaymentRequest request) {
    return new SaleTerms(request, request.terms().amount(), false);
  }

  /** Charges each buyer {@code amount}, as a transit gate does. */
  public static SaleTerms forPrice(long amount) {
    Protocol.requirePositive("amount", amount);
    return new SaleTerms(null, amount, false);
  }

  /** Lets each buyer name the amount, which the seller must then read from her screen. */
  public static SaleTerms forAnyAmount() {
    return new SaleTerms(null, StallCode.NO_AMOUNT, false);
  }

  public SaleTerms withComparison() {
    return new SaleTerms(request, amount, true);
  }
}
