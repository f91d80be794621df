package org.offpay.bench.setup;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.bench.history.RecordArray;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.plan.Plan;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.ticket.TicketBook;

/**
 * The ticket of each planned payment. The tickets of unused serials, which are most of them, are
 * not kept. Threads may store distinct allowances concurrently.
 */
final class PlannedTickets {
  private static final int NO_PAYMENT = -1;

  private final PaymentTable payments;
  private final int[] firstPaymentByAllowance;
  private final int[] nextPayments;
  private final RecordArray tickets;

  /** 0, which no key has, for a payment without a ticket. */
  private final short[] sealingKeyIds;

  private final LongAdder issuedCount = new LongAdder();

  PlannedTickets(Plan plan) {
    payments = plan.payments();
    tickets = new RecordArray(payments.size(), Ticket.LENGTH);
    sealingKeyIds = new short[payments.size()];
    nextPayments = new int[payments.size()];
    firstPaymentByAllowance = new int[plan.allowances().size()];
    Arrays.fill(firstPaymentByAllowance, NO_PAYMENT);
    for (int payment = 0; payment < payments.size(); payment++) {
      if (payments.getKind(payment).isIntact()) {
        int allowance = payments.getAllowance(payment);
        nextPayments[payment] = firstPaymentByAllowance[allowance];
        firstPaymentByAllowance[allowance] = payment;
      }
    }
  }

  void storeTickets(IssuedAllowance issued, int allowance) {
    TicketBook book = issued.ticketBook();
    if (book == null) {
      return;
    }
    Allowance terms = issued.signedAllowance().allowance();
    issuedCount.add(terms.serialCount());
    for (int payment = firstPaymentByAllowance[allowance];
        payment != NO_PAYMENT;
        payment = nextPayments[payment]) {
      tickets.write(
          payment,
          book.getTicket(terms, terms.firstSerial() + payments.getSerialOffset(payment))
              .exposeBytes());
      sealingKeyIds[payment] = (short) book.getSealingKeyId();
    }
  }

  /** Returns null if the bank issued no tickets with the payment's allowance. */
  @Nullable Ticket findTicket(int payment) {
    return sealingKeyIds[payment] == 0
        ? null
        : new Ticket(sealingKeyIds[payment], tickets.read(payment, Ticket.LENGTH), 0);
  }

  long getIssuedCount() {
    return issuedCount.sum();
  }
}
