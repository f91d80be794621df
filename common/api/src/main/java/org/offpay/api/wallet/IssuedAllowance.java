package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.ticket.TicketBook;

/** A signed allowance, with its terms repeated in readable form. */
public record IssuedAllowance(
    AllowanceId allowanceId,
    long ceiling,
    long maxPaymentAmount,
    long firstSerial,
    int serialCount,
    long expiresAtMillis,
    long uploadDeadlineMillis,
    SignedAllowance signedAllowance,
    @JsonPropertyDescription(
            "The sealing tickets, in base64url. Absent in lists, and if the policy has none.")
        @Nullable TicketBook ticketBook) {
  public static IssuedAllowance of(SignedAllowance signed) {
    return of(signed, null);
  }

  public static IssuedAllowance of(SignedAllowance signed, @Nullable TicketBook ticketBook) {
    Allowance terms = signed.allowance();
    return new IssuedAllowance(
        terms.id(),
        terms.ceiling(),
        terms.maxPaymentAmount(),
        terms.firstSerial(),
        terms.serialCount(),
        terms.expiresAtMillis(),
        terms.uploadDeadlineMillis(),
        signed,
        ticketBook);
  }
}
